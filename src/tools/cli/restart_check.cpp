#include "tools/cli/restart_check.h"

#include <unistd.h>

#include "base/address.h"
#include "client/control/client_node.h"
#include "server/transport/cluster_transport.h"

namespace twinblock {
namespace {

constexpr Duration kManagerTimeout = 10s;  // That of a connection attempt.

Status check_identity(const NodeConfig& current, const NodeConfig& next) {
  const Credential& credential = next.cluster.credential;
  const Credential& expected = current.cluster.credential;
  if (credential.identity.role != expected.identity.role ||
      credential.identity.name != expected.identity.name || credential.cluster_id != expected.cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the credential has another role, name or cluster than at the start; install one for "
                      "node {} of cluster {}",
                      current.node_name, expected.cluster_id);
  }
  if (next.node_name == current.node_name) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the node name is the host name, which has changed from {} to {}", current.node_name,
                    next.node_name);
}

Status check_socket_path(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.has_parent_path() ? path.parent_path() : ".";
  if (access(directory.c_str(), W_OK | X_OK) != 0)
    return make_system_error(errno, "cannot create the socket " + path.string());
  std::error_code ignored_error;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, ignored_error);
  if (!exists(status) || is_socket(status)) return {};
  return make_error(ErrorCode::kAlreadyExists, "{} exists and is not a socket", path.string());
}

// This process holds the port, but the machine may have lost the address.
Status check_listen_address(Network& network, const std::string& address) {
  const Result<HostAndPort> parsed = parse_address(address);
  if (!parsed.is_ok()) return parsed.get_status();
  return network.listen(format_address({parsed->host, 0}), {}).get_status();
}

// It has its own event loop, because the daemon's IO would delay each step of the handshake.
Status call_manager(const NodeConfig& config) {
  const Result<ClusterRuntime> runtime = create_cluster_runtime(config.cluster);
  if (!runtime.is_ok()) return runtime.get_status();
  const std::unique_ptr<ClientNode> node = create_client_node(
      *runtime->environment, runtime->transport->get_networks(),
      {.node_name = config.node_name, .manager_addresses = config.cluster.manager_addresses});
  return run_task(*runtime->environment, node->check_manager(kManagerTimeout));
}

}  // namespace

Task<Status> RestartCheck::check_next_process(UringEnvironment& environment) const {
  if (access(executable.c_str(), X_OK) != 0)
    co_return make_system_error(errno, "execute " + executable.string());
  const Result<NodeConfig> next = load_node_config(cluster_path, requested_node_name);
  if (!next.is_ok()) co_return next.get_status();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_identity(current_config, *next));
  if (!nbd_socket_path.empty()) TWINBLOCK_CO_RETURN_IF_ERROR(check_socket_path(nbd_socket_path));
  for (const std::string& address : listen_addresses) {
    if (!address.empty())
      TWINBLOCK_CO_RETURN_IF_ERROR(check_listen_address(environment.get_network(), address));
  }
  Status status;
  co_await environment.run_blocking([&] { status = call_manager(*next); });
  if (status.is_ok()) co_return {};
  co_return make_error(status.get_code(), "no manager accepts the configuration and the credential: {}",
                       status);
}

}  // namespace twinblock
