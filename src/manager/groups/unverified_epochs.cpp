#include "manager/groups/unverified_epochs.h"

#include <algorithm>

#include "manager/groups/replica_trust.h"
#include "manager/health/diverged_replicas.h"
#include "manager/health/drive_witnesses.h"
#include "protocol/group_lineage.h"

namespace twinblock::manager {
namespace {

constexpr int kMaxIntervalCount = 8;

bool is_absent_member(const ReplicaAssignment& assignment, const pb::GroupRecord& next) {
  return assignment.is_member() && find_replica(next, assignment.drive->get_uuid()) == nullptr;
}

bool relies_on_confirmation(const Group& group, const pb::GroupRecord& next) {
  bool has_confirmed_source = false;
  for (const pb::Replica& replica : next.replicas()) {
    const ReplicaAssignment& source = *group.find_assignment(replica.drive_uuid());
    const auto is_only_confirmed = [&](uint64_t incarnation) {
      return is_confirmed(*source.drive, incarnation) && !is_witnessed(*source.drive, incarnation);
    };
    if (source.is_merge_source()) {
      const uint64_t incarnation = get_serving_incarnation(group, source);
      // Every member has received every write of the epoch.
      if (is_witnessed(*source.drive, incarnation) && !source.stored->is_damaged()) return false;
      has_confirmed_source |= is_only_confirmed(incarnation);
    }
  }
  return has_confirmed_source;
}

}  // namespace

void add_unverified_epochs(const Group& group, pb::GroupRecord& next) {
  auto& intervals = *next.mutable_unverified_epochs() = group.get_active().unverified_epochs();
  if (!group.has_data() || group.is_served_alone() || !relies_on_confirmation(group, next)) return;
  if (intervals.size() >= kMaxIntervalCount) {
    // A wider interval only keeps more replicas.
    intervals[1].set_first_epoch(intervals[0].first_epoch());
    intervals.erase(intervals.begin());
  }
  pb::EpochInterval& interval = *intervals.Add();
  interval.set_first_epoch(group.get_active().epoch());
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
