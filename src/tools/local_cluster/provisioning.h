#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinblock {

constexpr uint32_t kMaxLocalTargetCount = 4096;
constexpr uint32_t kMaxLocalManagerCount = 7;

// These apply to the processes that are created. An existing process keeps its config.toml.
struct LocalClusterOptions {
  uint32_t target_count = 4;
  uint32_t drive_count = 1;
  uint64_t drive_size_bytes = uint64_t{4} << 30;
  uint32_t manager_count = 1;
  double overcommit_ratio = 1;
  uint32_t shard_count = 0;  // 0 selects choose_shard_count().
  uint32_t rack_count = 0;   // Target N is in rack (N - 1) % rack_count + 1. 0 leaves targets without a rack.
  uint32_t groups_per_volume = 0;
  std::optional<bool>
      is_encrypted;  // By default, true for a new cluster, and as its client.toml says otherwise.
  bool is_buffered = false;
  bool model_nvme_timing = false;
  uint64_t log_size_bytes = 0;
  uint64_t cache_size_bytes = 0;
  uint32_t scrub_period_seconds = 0;
};

// Creates authority.pem, authority.crt, administrator.pem and client.toml. Fails with kAlreadyExists rather
// than replace one of them.
Status initialize_cluster_directory(const std::filesystem::path& directory,
                                    const std::vector<std::string>& manager_addresses, bool is_encrypted);

// Creates a cluster in an empty directory.
Status create_local_cluster(const std::filesystem::path& directory, const LocalClusterOptions& options);
// Creates those of the targets 1 to options.target_count that do not exist.
Status add_local_targets(const std::filesystem::path& directory, const LocalClusterOptions& options);

// Creates a sparse file of mode 0600. Fails with kAlreadyExists if the path exists.
Status create_drive_file(const std::filesystem::path& path, uint64_t size_bytes);

}  // namespace twinblock
