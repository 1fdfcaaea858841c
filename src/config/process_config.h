// The configuration files of managers and targets. docs/guide/deployment.md describes every key.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "config/cluster_config.h"

namespace twinblock {

constexpr uint32_t kMaxShardCount = 64;
constexpr uint32_t kMaxScrubPeriodSeconds = 365 * 24 * 3600;
constexpr double kMaxOvercommitRatio = 1e9;
constexpr uint32_t kMaxGroupsPerVolume = 64;

struct EtcdConfig {
  std::vector<std::string> endpoints;  // "https://HOST:PORT" or "http://HOST:PORT".
  std::string key_prefix = "/twinblock/";
  std::string authority_path;
  std::string certificate_path;
  std::string key_path;
  std::string source_host;
};

struct ManagerConfig {
  Credential credential;
  std::string listen_address;
  std::string metrics_address;
  std::string api_address;
  std::string api_certificate_path;
  std::string audit_log_path;
  double overcommit_ratio = 1;
  uint32_t target_silence_timeout_ms = 0;  // 0 selects the default of ManagerOptions, here and below.
  uint32_t min_slow_delay_ms = 0;
  uint32_t groups_per_volume = 0;
  uint32_t mirror_target_limit = 0;
  bool requires_reboot_confirmation = false;
  std::string database_path;  // Empty if etcd is used.
  EtcdConfig etcd;
};

struct TargetConfig {
  ClusterConfig cluster;
  std::string credential_path;
  HostAndPort listen_address;  // Shard i listens on port + i.
  std::string advertised_host;
  std::string metrics_address;
  std::string rack;
  bool starts_drained = false;
  std::vector<std::string> drive_paths;
  uint32_t shard_count = 0;  // At most the number of drives.
  bool is_buffered = false;
  bool format_blank_drives = false;
  // Lets a benchmark on tmpfs show the queueing of a real drive. It is off because it only adds delay; turn
  // it on to measure without NVMe drives (journal/decisions/full-size-benchmarks.md).
  bool model_nvme_timing = false;
  uint64_t log_size_bytes = 0;
  uint64_t cache_size_bytes = 0;
  uint32_t scrub_period_seconds = 7 * 24 * 3600;
  uint32_t max_recovery_mib_per_second = 4096;  // Per drive.
};

// Both load the credential and check its role.
Result<ManagerConfig> load_manager_config(const std::string& path);
Result<TargetConfig> load_target_config(const std::string& path);

Status validate_etcd_url(const std::string& endpoint);

// One shard per drive, up to four, and up to half of this machine's cores for all `target_count` targets on
// it.
uint32_t choose_shard_count(size_t drive_count, size_t target_count);

}  // namespace twinblock
