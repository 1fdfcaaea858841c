#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/metrics_sink.h"
#include "io/commit_counters.h"
#include "io/drive.h"
#include "io/environment.h"
#include "io/network.h"
#include "store/block_store.h"

namespace twinblock {

class MediumClaims;

struct TargetShardOptions {
  std::string target_name;
  std::string cluster_id;
  std::string rack;
  bool starts_drained = false;  // See pb::RegisterShard.
  uint64_t incarnation = 0;     // Random, and the same for all shards of one process.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  std::string listen_address;
  std::string advertised_host;  // Replaces the host of the bound address, if set.
  std::vector<std::string> manager_addresses;
  StoreOptions store;
  // Must outlive the shard. Without them, a crash leaves no witness (E6).
  CommitCounters* commit_counters = nullptr;
  // Must outlive the shard. May be null if no medium has two paths.
  MediumClaims* medium_claims = nullptr;
  // Formats a blank drive, under a new UUID, instead of reporting it as failed. For local clusters.
  bool format_blank_drives = false;
  Duration scrub_period = 168h;
  uint32_t max_recovery_mib_per_second = 4096;  // Per drive.
  // Drives that could not be opened, so that the cluster status names them: path and error message.
  std::vector<std::pair<std::string, std::string>> missing_drives;
};

using DriveOpener = std::function<Result<std::unique_ptr<Drive>>(const std::string& path)>;

// One event loop's share of a target: its drives, data port, manager session and recovery agent. Shards share
// nothing. Destroying a shard is equivalent to a crash.
class TargetShard {
 public:
  virtual ~TargetShard() = default;

  // Whether the drives are open and a leader has the registration.
  virtual bool is_registered() const = 0;
  virtual void collect_metrics(MetricsSink& sink) const = 0;

  // Opens the newly formatted drives at `paths`, which then register like drives that open late. Every drive
  // that is no longer at one of `paths` is released as soon as it has failed or is in no group.
  // `open_path` must fail for a medium that the shard holds.
  virtual Status reload_drives(const std::vector<std::string>& paths, const DriveOpener& open_path) = 0;
  // Opens a drive that could not be opened at the start. Returns whether a later attempt may succeed.
  virtual bool retry_missing_drive(const std::string& path, const DriveOpener& open_path) = 0;

  // A clean stop calls prepare_stop() on one shard of the target, and then seal() on all.
  // Moves the target's epochs away. Fails with kBusy if it holds a last in_sync copy for 10 s.
  virtual Task<Status> prepare_stop() = 0;
  // Stops serving permanently, and waits up to 2 s until the manager has the final commit sequences (E6).
  virtual Task<Status> seal() = 0;
  // The last step of a clean stop: no drive completes a write afterwards.
  virtual Task<> release_leases() = 0;
};

// Listens, then opens the drives and registers in the background. A bad drive is reported, not fatal.
Result<std::unique_ptr<TargetShard>> start_target_shard(Environment& environment, ClusterNetworks networks,
                                                        std::vector<std::unique_ptr<Drive>> drives,
                                                        TargetShardOptions options);

}  // namespace twinblock
