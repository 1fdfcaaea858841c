// Measures a rebuild, drain or rebalance from its first copy until none is left. Finished and queued copies
// count too, so the fraction does not fall when one copy ends or the next starts.
#pragma once

#include <deque>
#include <map>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

constexpr Duration kCopyStallTime = 15s;

// Whether a replica of the group has the permission to copy.
bool has_permitted_copy(const Group& group);

class RebuildProgress {
 public:
  explicit RebuildProgress(const ClusterState& state) : state_(state) {}

  // Call at least every second.
  void update_progress(uint32_t pending_move_count);
  // Whether copies are permitted, and none has advanced for kCopyStallTime.
  bool is_stalled() const { return state_.get_time() - last_advance_time_ >= kCopyStallTime; }
  // Leaves the state and its reason unset.
  pb::RebuildStatus get_status() const;

 private:
  struct GroupProgress {
    double size_bytes = 0;
    double completed_bytes = 0;   // Never decreases, even if the copy restarts.
    uint64_t compared_bytes = 0;  // These two are from the last report.
    uint64_t copied_bytes = 0;
  };
  struct Sample {
    TimePoint time;
    double completed_bytes = 0;
  };

  double estimate_queued_bytes(uint32_t move_count) const;

  const ClusterState& state_;
  std::map<GroupId, GroupProgress> groups_;
  std::deque<Sample> samples_;
  double completed_bytes_ = 0;
  double remaining_bytes_ = 0;
  double completed_fraction_ = 0;
  uint64_t copied_bytes_ = 0;
  TimePoint last_advance_time_ = state_.get_time();
};

}  // namespace twinblock::manager
