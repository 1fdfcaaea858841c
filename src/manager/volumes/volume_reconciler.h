// Sends volume states to the replicas and completes fences (F1). In each group of the volume:
//
//   every replica of the active epoch confirms the revocation -> each repairs its unsettled blocks
//
// and both steps start again if the epoch changes first. An unreachable replica blocks the group until
// GroupReconciler has removed it. Revocations that arrive during a fence share the next one.
#pragma once

#include <memory>

#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

class VolumeReconciler {
 public:
  VolumeReconciler(ClusterState& state, Outbox& outbox);

  void handle_update_result(const Shard& shard, const pb::TargetUpdateResult& result);
  // A shard forgets its repairs when it registers.
  void restart_repairs(SessionId id);
  void retry_failed_repairs();
  void reconcile_dirty_volumes();
  // Call before the volume is removed.
  void cancel_fence(Volume& volume);

  // Publishes the changed state of the volume, and starts a fence for it.
  void start_fence(Volume& volume, FenceKind kind = FenceKind::kRevocation);
  // These fail with kTimeout, or with kNotFound if the volume is deleted.
  // Waits for the fences that have been started so far, and until all groups have served in this term.
  Task<Status> wait_for_fence(std::shared_ptr<Volume> volume, TimePoint deadline);
  // The same, but not for the fences that only resume an attachment, which change nobody's access.
  Task<Status> wait_for_access_changes(std::shared_ptr<Volume> volume, TimePoint deadline);
  // As wait_for_fence(), which yields no groups. If that takes long, it yields the groups that have completed
  // those fences, once `known` lacks one. They need no vote: each of their replicas has stored the revision.
  Task<Result<pb::FencedGroups>> wait_for_fenced_groups(std::shared_ptr<Volume> volume,
                                                        pb::FencedGroups known, TimePoint deadline);
  // Waits until all groups have had an epoch and the running replicas have confirmed the current state.
  Task<Status> wait_for_distribution(std::shared_ptr<Volume> volume, TimePoint deadline);
  // As the previous two, and then until all replicas of one group have stored the state. A metadata recovery
  // that lacks it then cannot prove that group (M5). If a group is down, a majority of the targets stores it
  // too.
  Task<Status> wait_for_stored_fence(std::shared_ptr<Volume> volume, TimePoint deadline);
  Task<Status> wait_until_stored(std::shared_ptr<Volume> volume, TimePoint deadline);
  // Waits until a majority of the targets (M1) and all replicas of all groups have stored the current state.
  Task<Status> wait_until_stored_everywhere(std::shared_ptr<Volume> volume, TimePoint deadline);

 private:
  void reconcile(Volume& volume);
  // Returns the lowest version that the running replicas of the group have confirmed.
  uint64_t distribute_state(Volume& volume, const Group& group);
  void advance_fence(Volume& volume, size_t group_index, uint64_t confirmed_version);
  void finish_repairs(Volume& volume, size_t group_index);
  void delegate_repairs();
  void reset_group_fence(GroupFence& fence);
  Task<Status> wait_for_version(std::shared_ptr<Volume> volume, uint64_t Volume::* field, uint64_t version,
                                TimePoint deadline);

  ClusterState& state_;
  Outbox& outbox_;
  uint64_t last_repair_id_;
  boost::unordered_map<uint64_t, std::pair<Volume*, size_t>> repairs_;  // The volume and its group index.
  std::set<VolumeId> retried_volumes_;
  TimePoint next_delegation_time_;
  size_t delegation_count_ = 0;
};

inline Status check_not_deleted(const Volume& volume) {
  if (!volume.is_deleted) return {};
  return make_error(ErrorCode::kNotFound, "volume {} has been deleted", volume.get_name());
}

// M5. An absent drive may have a record with a higher content version, because this one precedes the last
// metadata recovery or has none. A command that changes no value must then outrank that record too.
// Until the volume has served again, no such command succeeds, so it must not hide what those drives have.
inline bool may_have_outdated_content(const ClusterState& state, const Volume& volume) {
  return volume.get_record().content_version() <= state.cluster->recovery_base_id() &&
         volume.stored->recovered_version() == 0;
}

}  // namespace twinblock::manager
