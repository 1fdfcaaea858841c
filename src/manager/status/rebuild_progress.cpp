#include "manager/status/rebuild_progress.h"

#include <cmath>

#include "manager/groups/replica_mover.h"

namespace twinblock::manager {
namespace {

constexpr Duration kRateWindow = 10s;
constexpr Duration kSampleInterval = 500ms;
// Stands for the fixed cost of a copy, so that empty groups count.
constexpr double kCopyOverheadBytes = 1 << 20;
constexpr double kMaxUnfinishedFraction = 0.99;

double get_copy_bytes(const Group& group) {
  return static_cast<double>(group.used_bytes) + kCopyOverheadBytes;
}

bool is_permitted(const Group& group, const ReplicaAssignment& assignment) {
  return assignment.progress.copy_permitted == group.get_active_epoch();
}

// Prefers one that may copy.
const ReplicaAssignment* find_syncing_replica(const Group& group) {
  const ReplicaAssignment* result = nullptr;
  for (const ReplicaAssignment& assignment : group.assignments) {
    if (!assignment.is_running() || is_in_sync(*assignment.replica)) continue;
    if (result == nullptr || is_permitted(group, assignment)) result = &assignment;
  }
  return result;
}

// A returning replica mostly compares. A new one copies everything, and skips the holes at no cost.
double estimate_fraction(const Group& group, const ReplicaAssignment& assignment) {
  const pb::CopyProgress& copy = assignment.copy;
  const auto copied_bytes = static_cast<double>(copy.copied_bytes());
  if (!assignment.stored->was_in_sync()) return copied_bytes / get_copy_bytes(group);
  if (copy.total_bytes() == 0) return 0;
  return std::min(
      static_cast<double>(copy.compared_bytes()) / static_cast<double>(copy.total_bytes()),
      (copied_bytes + 1) / (copied_bytes + 1 + static_cast<double>(copy.estimated_remaining_bytes())));
}

}  // namespace

bool has_permitted_copy(const Group& group) {
  const ReplicaAssignment* assignment = find_syncing_replica(group);
  return assignment != nullptr && is_permitted(group, *assignment);
}

double RebuildProgress::estimate_queued_bytes(uint32_t move_count) const {
  if (move_count == 0) return 0;
  double queued_bytes = 0;
  double used_bytes = 0;
  double replica_count = 1;
  for (const auto& [uuid, drive] : state_.drives) {
    used_bytes += static_cast<double>(drive.allocated_used_bytes);
    replica_count += drive.replica_count;
    if (!drive.stored->is_draining()) continue;
    for (const auto& [id, group] : drive.groups) {
      if (move_count == 0 || groups_.contains(id) || group->volumes.empty() || !is_named(*group, drive))
        continue;
      queued_bytes += get_copy_bytes(*group);
      --move_count;
    }
  }
  // A rebalance has not chosen its groups yet.
  return queued_bytes + move_count * (used_bytes / replica_count + kCopyOverheadBytes);
}

void RebuildProgress::update_progress(uint32_t pending_move_count) {
  const TimePoint now = state_.get_time();
  std::map<GroupId, GroupProgress> previous_groups = std::exchange(groups_, {});
  bool has_permission = false;
  remaining_bytes_ = 0;
  for (const GroupId id : state_.incomplete_groups) {
    const Group& group = state_.groups.at(id);
    const ReplicaAssignment* assignment = find_syncing_replica(group);
    // A copy that has lost its destination is not finished.
    if (assignment == nullptr && (group.health == Health::kOk || !previous_groups.contains(id))) continue;
    groups_.insert(previous_groups.extract(id));
    GroupProgress& progress = groups_[id];
    progress.size_bytes = std::max(progress.size_bytes, get_copy_bytes(group));
    if (assignment != nullptr) {
      const pb::CopyProgress& copy = assignment->copy;
      has_permission |= is_permitted(group, *assignment);
      if (copy.compared_bytes() > progress.compared_bytes || copy.copied_bytes() > progress.copied_bytes)
        last_advance_time_ = now;
      copied_bytes_ += copy.copied_bytes() - std::min(copy.copied_bytes(), progress.copied_bytes);
      const double fraction = std::min(estimate_fraction(group, *assignment), kMaxUnfinishedFraction);
      const double added_bytes = std::max(0.0, fraction * progress.size_bytes - progress.completed_bytes);
      completed_bytes_ += added_bytes;
      progress = {progress.size_bytes, progress.completed_bytes + added_bytes, copy.compared_bytes(),
                  copy.copied_bytes()};
    }
    remaining_bytes_ += progress.size_bytes - progress.completed_bytes;
    if (group.stored->move_source != nullptr && pending_move_count > 0) --pending_move_count;
  }
  for (const auto& [id, progress] : previous_groups)
    completed_bytes_ += progress.size_bytes - progress.completed_bytes;
  if (!has_permission || !previous_groups.empty()) last_advance_time_ = now;
  remaining_bytes_ += estimate_queued_bytes(pending_move_count);
  if (remaining_bytes_ == 0) {
    completed_bytes_ = completed_fraction_ = 0;
    copied_bytes_ = 0;
    samples_.clear();
    return;
  }
  completed_fraction_ =
      std::max(completed_fraction_, completed_bytes_ / (completed_bytes_ + remaining_bytes_));
  if (samples_.empty() || now - samples_.back().time >= kSampleInterval)
    samples_.push_back({now, completed_bytes_});
  while (now - samples_.front().time > kRateWindow) samples_.pop_front();
}

pb::RebuildStatus RebuildProgress::get_status() const {
  pb::RebuildStatus status;
  status.set_group_count(std::ranges::count_if(state_.incomplete_groups, [&](GroupId id) {
    return find_syncing_replica(state_.groups.at(id)) != nullptr;
  }));
  status.set_completed_fraction(std::min(completed_fraction_, kMaxUnfinishedFraction));
  status.set_copied_bytes(copied_bytes_);
  if (samples_.empty()) return status;
  for (const auto& [id, shard] : state_.shards) {
    if (!shard.is_unresponsive)
      status.set_bytes_per_second(status.bytes_per_second() + shard.copied_bytes_per_second);
  }
  const std::chrono::duration<double> window = state_.get_time() - samples_.front().time;
  const double window_bytes = completed_bytes_ - samples_.front().completed_bytes;
  if (window >= kSampleInterval && window_bytes >= 1)
    status.set_remaining_seconds(
        static_cast<uint64_t>(std::ceil(remaining_bytes_ / window_bytes * window.count())));
  return status;
}

}  // namespace twinblock::manager
