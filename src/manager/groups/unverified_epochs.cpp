#include "manager/groups/unverified_epochs.h"

#include <algorithm>

#include "manager/groups/replica_trust.h"
#include "manager/health/diverged_replicas.h"
#include "manager/health/drive_witnesses.h"
#include "protocol/group_lineage.h"

namespace twinblock::manager {
namespace {

constexpr int kMaxUnverifiedIntervalCount = 8;

bool is_absent_member(const ReplicaAssignment& assignment, const pb::GroupRecord& next) {
  return assignment.is_member() && find_replica(next, assignment.drive->get_uuid()) == nullptr;
}

bool is_only_confirmed(const Drive& drive, uint64_t incarnation) {
  return is_confirmed(drive, incarnation) && !is_witnessed(drive, incarnation);
}

bool relies_on_confirmation(const Group& group, const pb::GroupRecord& next) {
  bool has_confirmed_source = false;
  for (const pb::Replica& replica : next.replicas()) {
    const ReplicaAssignment& source = *group.find_assignment(replica.drive_uuid());
    if (source.is_merge_source()) {
      const uint64_t incarnation = get_serving_incarnation(group, source);
      // Every member has received every write of the epoch.
      if (is_witnessed(*source.drive, incarnation) && !source.stored->is_damaged()) return false;
      has_confirmed_source |= is_only_confirmed(*source.drive, incarnation);
    }
  }
  return has_confirmed_source;
}

// R5: a salvage also relies on the earlier epochs of its sources. Returns the lowest epoch in which a replica
// may have left with a write that a source has only by confirmation.
std::optional<uint32_t> find_confirmed_history(const Group& group, const pb::GroupRecord& next) {
  if (next.phase() != pb::GROUP_PHASE_SALVAGING) return std::nullopt;
  const bool is_repeated = group.get_active().phase() == pb::GROUP_PHASE_SALVAGING;
  std::optional<uint32_t> first_epoch;
  for (const pb::Replica& replica : next.replicas()) {
    const ReplicaAssignment& source = *group.find_assignment(replica.drive_uuid());
    if (group.is_eligible(source) || (is_repeated && source.replica != nullptr)) continue;
    const auto add_epoch = [&](uint32_t epoch, uint64_t incarnation) {
      if (epoch != 0 && is_only_confirmed(*source.drive, incarnation))
        first_epoch = std::min(first_epoch.value_or(epoch), epoch);
    };
    add_epoch(source.stored->complete_through_epoch(), source.stored->complete_incarnation());
    for (const pb::ReceivedInterval* interval : list_bridging_intervals(group, source))
      add_epoch(interval->epochs().first_epoch(), interval->incarnation());
  }
  return first_epoch;
}

}  // namespace

void add_unverified_epochs(const Group& group, pb::GroupRecord& next) {
  auto& intervals = *next.mutable_unverified_epochs() = group.get_active().unverified_epochs();
  if (!group.has_data()) return;
  const std::optional<uint32_t> first_epoch = find_confirmed_history(group, next);
  if (!first_epoch && (group.is_served_alone() || !relies_on_confirmation(group, next))) return;
  if (intervals.size() >= kMaxUnverifiedIntervalCount) {
    // A wider interval only keeps more replicas.
    intervals[1].set_first_epoch(std::min(intervals[0].first_epoch(), intervals[1].first_epoch()));
    intervals.erase(intervals.begin());
  }
  pb::EpochInterval& interval = *intervals.Add();
  interval.set_first_epoch(std::min(first_epoch.value_or(UINT32_MAX), group.get_active().epoch()));
  interval.set_last_epoch(next.epoch() - 1);
}

void mark_absent_members_diverged(ClusterState& state, Group& group, const pb::GroupRecord& next) {
  const pb::GroupRecord& active = group.get_active();
  if (!is_unverified_epoch(next, active.epoch())) return;
  for (const ReplicaAssignment& assignment : group.assignments) {
    const Drive& drive = *assignment.drive;
    const bool has_install_record = assignment.installed_epoch >= active.epoch() ||
                                    assignment.progress.install_confirmed >= group.get_active_epoch();
    if (!is_absent_member(assignment, next) || drive.shard == nullptr || !has_install_record) continue;
    add_diverged_replica(state, *drive.shard,
                         {.group_id = group.get_id(),
                          .drive_uuid = drive.get_uuid(),
                          .drive_path = drive.report.path(),
                          .installed_epoch = next.epoch() - 1,
                          .checksum = compute_replica_checksum(drive.get_uuid(), active)});
    mark_diverged_drives(state, *drive.shard);
  }
}

}  // namespace twinblock::manager
