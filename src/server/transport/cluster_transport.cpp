#include "server/transport/cluster_transport.h"

#include "server/transport/revocation_list.h"

namespace twinblock {

Result<std::unique_ptr<ClusterTransport>> ClusterTransport::create(UringEnvironment& environment,
                                                                   const ClusterConfig& config) {
  auto transport = std::make_unique<ClusterTransport>();
  transport->bound_network_ = environment.create_network(config.source_host);
  Network& network = *transport->bound_network_;
  auto control = create_tls_network(environment, network, config.credential, Encryption::kAlways);
  if (!control.is_ok()) return control.get_status();
  auto data = create_tls_network(environment, network, config.credential, config.data_encryption);
  if (!data.is_ok()) return data.get_status();
  transport->control_ = add_revocation_list(environment, std::move(*control), config.revocation_directories);
  transport->data_ = std::move(*data);
  return transport;
}

}  // namespace twinblock
