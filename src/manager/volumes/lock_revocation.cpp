#include "manager/volumes/lock_revocation.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"

namespace twinblock::manager {
namespace {

constexpr Duration kHolderSilenceLimit = 1100ms;  // A node sends a ping every second.

// A revocation can fail the update of a running holder, so the manager must have lost contact too.
bool has_holder_stopped(const ClusterState& state, const Attachment& holder, bool is_disconnected) {
  if (is_disconnected && holder.was_disconnected) return true;
  // Other writers time out within a suspicion, so the silence only counts from its start.
  return state.get_time() - std::max(get_last_session_contact(holder), state.last_suspicion_time) >=
         kHolderSilenceLimit;
}

}  // namespace

void revoke_stalled_locks(ClusterState& state, const Shard& shard, const pb::ShardHeartbeat& heartbeat) {
  if (state.get_feature_level() < FeatureLevel::kLevel3) return;
  for (const pb::StalledLockHolder& report : heartbeat.stalled_lock_holders()) {
    Attachment* holder = state.find_attachment(report.attachment_id());
    Group* group = state.find_group(report.group_id());
    if (holder == nullptr || group == nullptr || !has_running_replica(*group, shard) || group->pending ||
        report.epoch() != group->get_active().epoch() ||
        std::ranges::count(group->revoked_lock_holder_ids, report.attachment_id()) > 0 ||
        !has_holder_stopped(state, *holder, report.is_disconnected()))
      continue;
    // A node that reaches only some replicas would take the lock again after each revocation. F2 fences it.
    const auto previous = holder->lock_revocation_times.find(group->get_id());
    if (previous != holder->lock_revocation_times.end() &&
        previous->second >= get_last_session_contact(*holder))
      continue;
    spdlog::info("revoking the block locks of attachment {} of node {} on volume {} in group {}",
                 report.attachment_id(), holder->volume->get_attachment_record(*holder).node_name(),
                 holder->volume->get_name(), report.group_id());
    holder->lock_revocation_times[group->get_id()] = state.get_time();
    group->revoked_lock_holder_ids.push_back(report.attachment_id());
    group->is_epoch_requested = true;
    state.wake_group(*group);
  }
}

void revoke_reported_locks(ClusterState& state, const Attachment& attachment) {
  if (attachment.mode != pb::ATTACHMENT_MODE_SHARED) return;
  for (const Group* group : attachment.volume->groups) {
    for (const ReplicaAssignment& assignment : group->assignments) {
      if (assignment.is_running())
        revoke_stalled_locks(state, *assignment.drive->shard, assignment.drive->shard->heartbeat);
    }
  }
}

bool has_lock_revocation_since(const Attachment& attachment, TimePoint time) {
  return std::ranges::any_of(attachment.lock_revocation_times,
                             [&](const auto& entry) { return entry.second >= time; });
}

bool has_running_replica(const Group& group, const Shard& shard) {
  return std::ranges::any_of(group.assignments, [&](const ReplicaAssignment& assignment) {
    return assignment.is_running() && assignment.drive->shard == &shard;
  });
}

}  // namespace twinblock::manager
