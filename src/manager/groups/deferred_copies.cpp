#include "manager/groups/deferred_copies.h"

#include <algorithm>

namespace twinblock::manager {
namespace {

constexpr Duration kShardRegistrationTimeout = 10s;

// Whether each acknowledged write is on two members, or on one member and `original`.
bool are_writes_mirrored(const Group& group, const ReplicaAssignment& original) {
  const auto has_later_writes = [&](const pb::Replica& replica) {
    return is_in_sync(replica) || replica.join_epoch() <= original.stored->complete_through_epoch() + 1;
  };
  return std::ranges::count_if(group.get_active().replicas(), has_later_writes) >= 2;
}

int count_absent_originals(const Group& group, const auto& is_expected) {
  return static_cast<int>(std::ranges::count_if(group.assignments, [&](const ReplicaAssignment& assignment) {
    return assignment.replica == nullptr && assignment.stored->was_in_sync() &&
           is_expected(*assignment.drive) && are_writes_mirrored(group, assignment);
  }));
}

}  // namespace

bool is_expected_back(const Drive& drive) {
  if (drive.stored->is_draining() || drive.report.health() == pb::DRIVE_HEALTH_FAILED) return false;
  return drive.stored->is_stopping() && std::ranges::all_of(drive.target->shards, [&](const auto& entry) {
           return entry.second->incarnation == drive.stored->incarnation();
         });
}

int count_deferred_copies(const Group& group) { return count_absent_originals(group, is_expected_back); }

int count_copies_awaiting_shards(const Group& group, TimePoint now) {
  return count_absent_originals(group, [&](const Drive& drive) {
    const Target& target = *drive.target;
    return drive.shard == nullptr && now < target.restart_time + kShardRegistrationTimeout &&
           std::ranges::any_of(
               target.shards,
               [&](const auto& entry) { return entry.second->shard_count > target.shards.size(); });
  });
}

}  // namespace twinblock::manager
