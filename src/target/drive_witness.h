// E6: the evidence with which a restarted drive shows the manager that it has lost no commit.
//
// The host's counter gives the last commit of each earlier incarnation. The drive's history gives the commit
// at which the next incarnation found it. The manager compares the two.
#pragma once

#include <functional>
#include <memory>

#include "io/commit_counters.h"
#include "io/drive.h"
#include "target/shard_context.h"

namespace twinblock {

struct DriveRecords;

// E7. A value that `id` lacks is adopted: an earlier release has not stored it, which is no sign of a clone.
void update_hardware_id(pb::HardwareId& id, uint32_t value, std::optional<uint32_t> backing_value,
                        uint64_t opened_commit_sequence);

// Consecutive incarnations that committed only the history share one entry, with incarnation 0, so that a
// crash loop does not displace the incarnation that served.
void append_start(pb::IncarnationHistory& history, uint64_t incarnation, uint64_t opened_commit_sequence);

class DriveWitness {
 public:
  // Stores the history, rolls back the torn blocks that a counter proves unacknowledged, and then counts the
  // commits of `store`, which must not outlive this object. `on_no_space` runs once if the history must wait.
  // Precondition: this incarnation has not changed `store`.
  Task<Status> start(ShardContext& shard, BlockStore& store, const Drive& drive,
                     std::function<void(const Status&)> on_no_space);

  // R7, after start(). Applies a commit that an earlier start could not read, and then records that the drive
  // has retained it, so that its witness proves the replicas again. Precondition: the store keeps such a
  // commit.
  Task<Status> restore_unknown_tail(BlockStore& store, const DriveRecords& records);
  void add_to_inventory(pb::DriveInventory& inventory) const;

 private:
  pb::IncarnationHistory history_;
  std::map<uint64_t, uint64_t> final_sequences_;  // By incarnation.
  std::unique_ptr<CommitCounter> counter_;
};

}  // namespace twinblock
