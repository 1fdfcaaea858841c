#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "platform/security/tls_network.h"

namespace twinblock {

class TomlReader;

constexpr const char* kAllowUnencryptedDataKey = "allow_unencrypted_data";

// How a process reaches a cluster.
struct ClusterConfig {
  std::vector<std::string> manager_addresses;
  // In a local cluster, the administrator's, which may attach under any node name.
  Credential credential;
  Encryption data_encryption = Encryption::kAlways;
  std::string source_host;  // The local IP address of outgoing connections. Empty leaves it to the kernel.
  std::string local_directory;  // Empty unless the cluster is local. See config/local_cluster.h.
  std::vector<std::filesystem::path> revocation_directories;  // See server/transport/revocation_list.h.
};

// `path` is a local cluster directory or a client TOML file; if it is empty, TWINBLOCK_CLUSTER is used, and
// then /etc/twinblock/client.toml. TWINBLOCK_SOURCE_ADDRESS overrides source_host.
Result<ClusterConfig> load_cluster_config(const std::string& path);

struct NodeConfig {
  std::string node_name;
  ClusterConfig cluster;
};

// As load_cluster_config, for one client node. In a local cluster it issues a client credential for the node.
// An empty `node_name` selects the name in a client credential, or else the host name.
Result<NodeConfig> load_node_config(const std::string& path, const std::string& node_name);

// Reads the keys that client and target files share. Returns the path of the credential.
std::string read_cluster_keys(TomlReader& reader, ClusterConfig& config);
std::string get_host_name();

}  // namespace twinblock
