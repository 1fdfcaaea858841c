// R4: reads all data and metadata of one drive from its medium, once in each period.
#pragma once

#include <functional>

#include "io/task_scope.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

class DriveScrub {
 public:
  // Starts at the position that is stored on the drive. `report_damage` receives the runs of each read that
  // found damage.
  DriveScrub(RecoveryAgent& agent, BlockStore& store, RecoveryThrottle& throttle, Duration period,
             std::function<std::vector<GroupId>()> list_serving_groups,
             std::function<void(const SegmentId&, RunSpan)> report_damage);

  // Whether many blocks may be damaged, or are known to be.
  bool has_mass_corruption() const;
  // Whether the pass after a complete repair has found many new failures.
  bool has_recurring_corruption() const;
  // Call periodically.
  void check_failure_count();
  // Ends the scrub, and stores its position.
  Task<> stop();

 private:
  // As it is stored.
  struct Position {
    SegmentId segment;
    uint32_t next_block = 0;
    uint32_t urgent_pass_count = 0;  // Consecutive ones, including the current pass.

    bool operator==(const Position&) const = default;
  };

  static Position load_position(const BlockStore& store);
  Task<> save_position();
  // Many checksum failures suggest more in the data that nobody reads. Passes then run without pauses, until
  // one finds few.
  bool is_urgent() const { return position_.urgent_pass_count != 0; }
  bool has_many_failures() const;
  void start_pass();
  Task<> scrub_blocks();
  // Returns the size of the data that it has read.
  Task<size_t> scrub_slice();
  Task<> wait_for_repair(BlockRange range);
  Task<> scrub_recovery_metadata();
  Task<> repeat_damage_reports();

  RecoveryAgent& agent_;
  BlockStore& store_;
  RecoveryThrottle& throttle_;
  const Duration period_;
  const std::function<std::vector<GroupId>()> list_serving_groups_;
  const std::function<void(const SegmentId&, RunSpan)> report_damage_;
  Position position_;
  TimePoint save_time_;
  uint64_t initial_failure_count_ = 0;  // Of the store, at the start of the pass.
  bool is_repeating_reports_ = false;
  WaitQueue corruption_events_;
  WaitQueue report_requests_;
  TaskScope block_scan_;
  TaskScope tasks_;
};

}  // namespace twinblock
