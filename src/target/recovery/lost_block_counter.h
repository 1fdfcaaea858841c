// R5: counts the blocks of one drive that are marked as lost, for the cluster status.
#pragma once

#include <map>

#include "io/task_scope.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

class LostBlockCounter {
 public:
  LostBlockCounter(RecoveryAgent& agent, BlockStore& store)
      : agent_(agent), store_(store), tasks_(agent.environment) {}

  // Call periodically. Counts the segments again that have changed, in the background.
  void update_counts();
  // Call when a copy may have added marks. The report has has_uncounted_marks until they are counted.
  void invalidate_counts(GroupId group_id);
  // M6. The marks of a segment that `is_retained` count as uncounted, so that their replica is kept.
  void add_to_report(pb::DriveReport& report, const std::function<bool(const SegmentId&)>& is_retained) const;

 private:
  struct SegmentCount {
    std::optional<uint64_t> change_count;  // Empty until a scan has completed.
    uint64_t volume_size_bytes = 0;
    uint64_t block_count = 0;
    pb::LostRange first_range;
    bool has_retained_data = false;
  };

  std::map<SegmentId, uint64_t> list_hints() const;
  Task<> count_segments(std::map<SegmentId, uint64_t> hints);
  Task<> count_segment(SegmentId segment, SegmentCount count);

  RecoveryAgent& agent_;
  BlockStore& store_;
  std::map<SegmentId, SegmentCount> counts_;
  TaskScope tasks_;
};

}  // namespace twinblock
