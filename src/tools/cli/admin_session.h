#pragma once

#include <functional>

#include "config/cluster_config.h"
#include "protocol/manager_connection.h"
#include "server/transport/cluster_transport.h"
#include "tools/cli/command.h"

namespace twinblock {

// Longer than a manager failover.
constexpr Duration kAdminTimeout = 15s;
// For requests that wait for the targets.
constexpr Duration kLongAdminTimeout = 120s;

// Fails if an operator's credential has expired. The managers would only close a new connection.
Status check_expiry(const Credential& credential);

// A blocking connection to the managers.
class AdminSession {
 public:
  static Result<std::unique_ptr<AdminSession>> open(const std::string& cluster_path);

  Result<pb::AdminReply> send_request(pb::AdminRequest request, Duration timeout = kAdminTimeout);
  Result<pb::ClusterStatus> fetch_status(Duration timeout = kAdminTimeout);
  // Fails during an outage in which the targets have not proved the metadata current.
  Result<pb::ClusterStatus> fetch_verified_status();
  Result<pb::AdminReply> revoke_credential(uint64_t serial);
  // Runs the event loop, which keeps the connections alive.
  void sleep_for(Duration duration);

  const ClusterConfig& get_config() const { return config_; }
  UringEnvironment& get_environment() { return *environment_; }
  ClusterNetworks get_networks() const { return transport_->get_networks(); }
  ManagerConnection& get_connection() { return *connection_; }

 private:
  Result<pb::AdminReply> fetch_volume_pages(pb::AdminRequest request, Duration timeout);

  ClusterConfig config_;
  std::unique_ptr<UringEnvironment> environment_;
  std::unique_ptr<ClusterTransport> transport_;
  std::unique_ptr<ManagerConnection> connection_;
};

struct TargetConfig;
Status check_same_cluster(const AdminSession& session, const TargetConfig& config);

using AdminAction = std::function<Status(AdminSession&, const GlobalOptions&)>;

// Adds a command that runs with a session to the cluster named by --cluster.
CLI::App& add_admin_command(CommandLine& command_line, const std::string& path,
                            const std::string& description, AdminAction action);

// Prints `text`, or with --json an object that has it as "message".
void print_message(const GlobalOptions& global, const std::string& text);

}  // namespace twinblock
