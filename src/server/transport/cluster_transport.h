#pragma once

#include <functional>
#include <memory>

#include "config/cluster_config.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

using NetworkWrapper = std::function<std::unique_ptr<Network>(Network&)>;

// Owns the authenticating networks of one event loop. Any number of client nodes may share it.
class ClusterTransport {
 public:
  static Result<std::unique_ptr<ClusterTransport>> create(UringEnvironment& environment,
                                                          const ClusterConfig& config,
                                                          const NetworkWrapper& wrap_control_sockets = {});

  ClusterNetworks get_networks() const { return {*control_, *data_}; }

 private:
  std::unique_ptr<Network> bound_network_;
  std::unique_ptr<Network> control_sockets_;
  std::unique_ptr<Network> control_;
  std::unique_ptr<Network> data_;
};

// An event loop for the calling thread, with its transport.
struct ClusterRuntime {
  std::unique_ptr<UringEnvironment> environment;
  std::unique_ptr<ClusterTransport> transport;
};

Result<ClusterRuntime> create_cluster_runtime(const ClusterConfig& config,
                                              const NetworkWrapper& wrap_control_sockets = {});

}  // namespace twinblock
