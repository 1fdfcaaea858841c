#pragma once

#include "config/cluster_config.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

// What the next process of `twinblock serve` needs in order to continue the exports.
struct RestartCheck {
  std::filesystem::path executable;
  std::string cluster_path;
  std::string requested_node_name;
  NodeConfig current_config;
  // These are empty if their option is absent.
  std::filesystem::path nbd_socket_path;
  std::vector<std::string> listen_addresses;

  // Loads the configuration again, and calls a manager with it.
  Task<Status> check_next_process(UringEnvironment& environment) const;
};

}  // namespace twinblock
