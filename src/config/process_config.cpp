#include "config/process_config.h"

#include <sched.h>

#include <algorithm>
#include <cstdlib>

#include "base/quoted_text.h"
#include "config/host_validation.h"
#include "config/toml_reader.h"
#include "protocol/control_channel.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

constexpr size_t kMaxDefaultShardCount = 4;

Status load_role_credential(const std::string& path, Role role, Credential& credential) {
  Result<Credential> loaded = load_credential(path);
  if (!loaded.is_ok()) return loaded.get_status();
  if (loaded->identity.role != role) {
    return make_error(ErrorCode::kPermissionDenied, "credential {} belongs to {}; expected the role {}", path,
                      format_principal(loaded->identity), get_role_name(role));
  }
  credential = std::move(*loaded);
  return {};
}

void read_etcd_keys(TomlReader& reader, EtcdConfig& config) {
  reader.require_keys({reader.has_key("etcd") ? "etcd.endpoints" : "database"});
  if (reader.has_key("etcd")) reader.reject_key("database", "cannot be combined with the table [etcd]");
  if (reader.has_key("etcd.certificate")) reader.require_keys({"etcd.key"});
  if (reader.has_key("etcd.key")) reader.require_keys({"etcd.certificate"});
  reader.read_strings("etcd.endpoints", config.endpoints, validate_etcd_url);
  reader.read_string("etcd.prefix", config.key_prefix);
  reader.read_path("etcd.authority", config.authority_path);
  reader.read_path("etcd.certificate", config.certificate_path);
  reader.read_path("etcd.key", config.key_path);
  reader.read_string("etcd.source_address", config.source_host, validate_ip_address);
}

Status validate_advertised_host(const std::string& host) {
  if (is_wildcard_address(host))
    return make_error(ErrorCode::kInvalidArgument, "clients cannot dial the wildcard address {}",
                      quote_text(host));
  if (!parse_address(host).is_ok()) return validate_host(host);
  return make_error(ErrorCode::kInvalidArgument, "{} has a port; omit it, as clients dial that of \"listen\"",
                    quote_text(host));
}

void read_target_addresses(TomlReader& reader, TargetConfig& config) {
  std::string address;
  reader.read_string("listen", address, validate_address);
  reader.read_string("advertised_host", config.advertised_host, validate_advertised_host);
  // The target appends a port, so an IPv6 address needs brackets.
  if (config.advertised_host.find(':') != std::string::npos && !config.advertised_host.starts_with('['))
    config.advertised_host = fmt::format("[{}]", config.advertised_host);
  reader.read_string("metrics_listen", config.metrics_address, validate_address);
  const Result<HostAndPort> parsed = parse_address(address);
  if (!parsed.is_ok()) return;
  config.listen_address = *parsed;
  if (is_wildcard_address(parsed->host) && config.advertised_host.empty())
    reader.reject_key("listen", "a wildcard address requires the key \"advertised_host\"");
  if (parsed->port + config.shard_count - 1 > UINT16_MAX)
    reader.reject_key("listen", fmt::format("{} shards need as many consecutive ports", config.shard_count));
}

// The other value could return old data after faults that the default survives.
void read_retired_option(TomlReader& reader, const std::string& key, bool default_value) {
  bool value = default_value;
  reader.read_boolean(key, value);
  if (value != default_value)
    reader.warn_about_key(key, fmt::format("{} has no effect since release 1.3.0; remove the line", value));
}

}  // namespace

Status validate_etcd_url(const std::string& endpoint) {
  for (const std::string_view scheme : {"https://", "http://"}) {
    if (endpoint.starts_with(scheme)) return validate_address(endpoint.substr(scheme.size()));
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid endpoint {}: expected https://HOST:PORT",
                    quote_text(endpoint));
}

uint32_t choose_shard_count(size_t drive_count, size_t target_count) {
  cpu_set_t cores;
  const size_t core_count =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return std::max<size_t>(1, std::min({drive_count, kMaxDefaultShardCount, core_count / 2 / target_count}));
}

Result<ManagerConfig> load_manager_config(const std::string& path) {
  TomlReader reader(path);
  ManagerConfig config;
  std::string credential_path;
  reader.require_keys({"credential", "listen", "audit_log"});
  reader.read_path("credential", credential_path);
  reader.read_string("listen", config.listen_address, validate_address);
  reader.read_string("metrics_listen", config.metrics_address, validate_address);
  reader.read_string("api_listen", config.api_address, validate_address);
  reader.read_path("api_certificate", config.api_certificate_path);
  reader.read_path("audit_log", config.audit_log_path);
  reader.read_number("overcommit", config.overcommit_ratio, 1, kMaxOvercommitRatio);
  reader.read_integer("target_silence_timeout_ms", config.target_silence_timeout_ms, 500, 8000);
  reader.read_integer("min_slow_delay_ms", config.min_slow_delay_ms, 1, 10000);
  reader.read_integer("groups_per_volume", config.groups_per_volume, 1, kMaxGroupsPerVolume);
  reader.read_integer("mirror_target_limit", config.mirror_target_limit, 4, 65536);
  reader.read_boolean("confirm_site_reboot", config.requires_reboot_confirmation);
  reader.read_path("database", config.database_path);
  read_etcd_keys(reader, config.etcd);
  TWINBLOCK_RETURN_IF_ERROR(reader.finish());
  TWINBLOCK_RETURN_IF_ERROR(load_role_credential(credential_path, Role::kManager, config.credential));
  return config;
}

Result<TargetConfig> load_target_config(const std::string& path) {
  TomlReader reader(path);
  TargetConfig config;
  config.credential_path = read_cluster_keys(reader, config.cluster);
  // systemd sets this, and makes /etc read-only for the target.
  if (const char* directory = std::getenv("STATE_DIRECTORY"))
    config.cluster.revocation_directories.emplace_back(directory);
  reader.require_keys({"listen", "drives"});
  reader.read_string("rack", config.rack, std::bind_front(validate_name, "rack"));
  reader.read_boolean("start_drained", config.starts_drained);
  reader.read_paths("drives", config.drive_paths);
  config.shard_count = choose_shard_count(config.drive_paths.size(), 1);
  reader.read_integer("shards", config.shard_count, 1, kMaxShardCount);
  config.shard_count = std::min<size_t>(config.shard_count, config.drive_paths.size());
  read_target_addresses(reader, config);
  reader.read_boolean("buffered_io", config.is_buffered);
  reader.read_boolean("format_blank_drives", config.format_blank_drives);
  reader.read_boolean("model_nvme_timing", config.model_nvme_timing);
  reader.read_size("log_size", config.log_size_bytes);
  reader.read_size("cache_size", config.cache_size_bytes);
  read_retired_option(reader, "single_unit_records", false);
  read_retired_option(reader, "ordered_commits", true);
  reader.read_integer("scrub_period_seconds", config.scrub_period_seconds, 1, kMaxScrubPeriodSeconds);
  reader.read_integer("max_recovery_mib_per_second", config.max_recovery_mib_per_second, 1, 1 << 16);
  TWINBLOCK_RETURN_IF_ERROR(reader.finish());
  TWINBLOCK_RETURN_IF_ERROR(
      load_role_credential(config.credential_path, Role::kTarget, config.cluster.credential));
  return config;
}

}  // namespace twinblock
