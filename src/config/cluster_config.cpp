#include "config/cluster_config.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/files.h"
#include "config/host_validation.h"
#include "config/local_cluster.h"
#include "config/toml_reader.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

constexpr const char* kDefaultClientConfigPath = "/etc/twinblock/client.toml";

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// Release 1.0.0 wrote `encrypt_data = false` into the files that it generated, so that line is no opt-out.
Encryption read_data_encryption(TomlReader& reader) {
  bool allows_unencrypted_data = false;
  reader.read_boolean(kAllowUnencryptedDataKey, allows_unencrypted_data);
  bool encrypts_data = !allows_unencrypted_data;
  reader.read_boolean("encrypt_data", encrypts_data);
  if (encrypts_data && allows_unencrypted_data) {
    reader.reject_key(kAllowUnencryptedDataKey, "contradicts encrypt_data = true; remove one of them");
  } else if (!encrypts_data && !allows_unencrypted_data) {
    reader.warn_about_key("encrypt_data",
                          fmt::format("false has no effect, and block data is encrypted; remove the line, or "
                                      "replace it with {} = true on a trusted fabric",
                                      kAllowUnencryptedDataKey));
  }
  return allows_unencrypted_data ? Encryption::kHandshakeOnly : Encryption::kAlways;
}

}  // namespace

std::string get_host_name() {
  char name[256] = {};
  gethostname(name, sizeof(name) - 1);
  return name;
}

std::string read_cluster_keys(TomlReader& reader, ClusterConfig& config) {
  reader.require_keys({"managers", "credential"});
  reader.read_strings("managers", config.manager_addresses, validate_address);
  reader.read_string("source_address", config.source_host, validate_ip_address);
  config.data_encryption = read_data_encryption(reader);
  std::string credential_path;
  reader.read_path("credential", credential_path);
  config.revocation_directories = {std::filesystem::path(credential_path).parent_path()};
  return credential_path;
}

Result<ClusterConfig> load_cluster_config(const std::string& path) {
  std::filesystem::path file_path = path.empty() ? get_environment_variable("TWINBLOCK_CLUSTER") : path;
  if (file_path.empty() && is_existing_path(kDefaultClientConfigPath)) file_path = kDefaultClientConfigPath;
  if (file_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no cluster is named: pass --cluster PATH, set TWINBLOCK_CLUSTER or create {}",
                      kDefaultClientConfigPath);
  }
  ClusterConfig config;
  if (std::error_code error; std::filesystem::is_directory(file_path, error)) {
    config.local_directory = std::filesystem::canonical(file_path, error);
    file_path /= kClientConfigFileName;
  }
  TomlReader reader(file_path);
  const std::string credential_path = read_cluster_keys(reader, config);
  TWINBLOCK_RETURN_IF_ERROR(reader.finish());
  if (std::string host = get_environment_variable("TWINBLOCK_SOURCE_ADDRESS"); !host.empty()) {
    if (const Status status = validate_ip_address(host); !status.is_ok())
      return make_error(status.get_code(), "TWINBLOCK_SOURCE_ADDRESS: {}", status);
    config.source_host = std::move(host);
  }
  Result<Credential> credential = load_credential(credential_path);
  if (!credential.is_ok()) return credential.get_status();
  config.credential = std::move(*credential);
  return config;
}

Result<NodeConfig> load_node_config(const std::string& path, const std::string& node_name) {
  Result<ClusterConfig> cluster = load_cluster_config(path);
  if (!cluster.is_ok()) return cluster.get_status();
  NodeConfig config{node_name, std::move(*cluster)};
  const PeerIdentity& identity = config.cluster.credential.identity;
  if (node_name.empty()) config.node_name = is_node_role(identity.role) ? identity.name : get_host_name();
  TWINBLOCK_RETURN_IF_ERROR(validate_name("node", config.node_name));

  const auto authority_path = std::filesystem::path(config.cluster.local_directory) / kAuthorityFileName;
  if (config.cluster.local_directory.empty() || !is_existing_path(authority_path)) return config;
  const Result<Credential> authority = load_credential(authority_path);
  if (!authority.is_ok()) return authority.get_status();
  Result<Credential> credential = issue_credential(*authority, Role::kClient, config.node_name);
  if (!credential.is_ok()) return credential.get_status();
  config.cluster.credential = std::move(*credential);
  return config;
}

}  // namespace twinblock
