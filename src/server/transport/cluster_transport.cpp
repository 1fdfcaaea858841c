#include "server/transport/cluster_transport.h"

#include "server/transport/revocation_list.h"

namespace twinblock {

Result<std::unique_ptr<ClusterTransport>> ClusterTransport::create(
    UringEnvironment& environment, const ClusterConfig& config, const NetworkWrapper& wrap_control_sockets) {
  auto transport = std::make_unique<ClusterTransport>();
  transport->bound_network_ = environment.create_network(config.source_host);
  Network& network = *transport->bound_network_;
  if (wrap_control_sockets) transport->control_sockets_ = wrap_control_sockets(network);
  auto control =
      create_tls_network(environment, wrap_control_sockets ? *transport->control_sockets_ : network,
                         config.credential, Encryption::kAlways);
  if (!control.is_ok()) return control.get_status();
  auto data = create_tls_network(environment, network, config.credential, config.data_encryption);
  if (!data.is_ok()) return data.get_status();
  transport->control_ = add_revocation_list(environment, std::move(*control), config.revocation_directories,
                                            config.credential.cluster_id);
  transport->data_ = std::move(*data);
  return transport;
}

Result<ClusterRuntime> create_cluster_runtime(const ClusterConfig& config,
                                              const NetworkWrapper& wrap_control_sockets) {
  auto environment = create_uring_environment();
  if (!environment.is_ok()) return environment.get_status();
  auto transport = ClusterTransport::create(**environment, config, wrap_control_sockets);
  if (!transport.is_ok()) return transport.get_status();
  return ClusterRuntime{std::move(*environment), std::move(*transport)};
}

}  // namespace twinblock
