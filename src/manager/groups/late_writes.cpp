#include "manager/groups/late_writes.h"

#include <spdlog/spdlog.h>

namespace twinblock::manager {
namespace {

constexpr Duration kComparisonRetryInterval = 1s;
// Finds the late writes that have been overwritten since.
constexpr Duration kComparisonInterval = 30s;

void erase_late_source(ClusterState& state, Group& group, const std::string& drive_uuid) {
  group.late_writes.erase(drive_uuid);
  group.late_query_times.erase(drive_uuid);
  std::erase_if(state.edit_group(group).late_sources,
                [&](const pb::LateSource& source) { return source.drive_uuid() == drive_uuid; });
  state.wake_group(group);
}

bool starts_without_witness(const Group& group, const pb::GroupRecord& next) {
  return group.get_active().phase() == pb::GROUP_PHASE_SERVING && next.phase() != pb::GROUP_PHASE_SALVAGING &&
         std::ranges::none_of(next.replicas(), [&](const pb::Replica& replica) {
           return is_in_sync(replica) && (replica.witnessed_incarnation() != 0 ||
                                          group.find_assignment(replica.drive_uuid())->is_running());
         });
}

// Returns null if the message is obsolete.
Group* find_compared_group(ClusterState& state, const pb::Handover& comparison) {
  Group* group = state.find_group(comparison.group_id());
  if (!comparison.is_comparison() || group == nullptr || comparison.epoch() != group->get_active().epoch() ||
      !group->is_serving())
    return nullptr;
  const ReplicaAssignment* source = group->find_assignment(comparison.evicted_drive_uuid());
  const bool is_current = source != nullptr && find_late_source(*group, *source->drive) != nullptr &&
                          find_replica(group->get_active(), comparison.successor_drive_uuid()) != nullptr;
  return is_current ? group : nullptr;
}

void record_comparison(ClusterState& state, Group& group, const pb::Handover& comparison) {
  const Drive& drive = *state.find_drive(comparison.evicted_drive_uuid());
  const bool is_first = group.late_writes.insert_or_assign(drive.get_uuid(), comparison.ranges()).second;
  if (list_late_volumes(group, *find_late_source(group, drive)).empty())
    return erase_late_source(state, group, drive.get_uuid());
  if (is_first) {
    spdlog::warn("group {}: its former replica on {} has writes that the members lack, and is kept",
                 comparison.group_id(), drive.target->get_name());
  }
}

}  // namespace

const pb::LateSource* find_late_source(const Group& group, const Drive& drive) {
  const std::vector<pb::LateSource>& sources = group.stored->late_sources;
  const auto source = std::ranges::find(sources, drive.get_uuid(), &pb::LateSource::drive_uuid);
  return source == sources.end() ? nullptr : &*source;
}

bool is_late_source(const Drive& drive, GroupId group_id) {
  const auto entry = drive.groups.find(group_id);
  return entry != drive.groups.end() && find_late_source(*entry->second, drive) != nullptr;
}

bool is_restoring_late_writes(const Group& group, const Drive& drive) {
  const pb::LateSource* source = find_late_source(group, drive);
  return source != nullptr && !source->restored_volume_ids().empty();
}

std::set<VolumeId> list_late_volumes(const Group& group, const pb::LateSource& source) {
  std::set<VolumeId> volume_ids;
  for (const uint64_t id : source.restored_volume_ids()) volume_ids.insert(VolumeId{id});
  if (const auto writes = group.late_writes.find(source.drive_uuid()); writes != group.late_writes.end()) {
    for (const pb::VersionedRange& range : writes->second) {
      volume_ids.insert(VolumeId{range.volume_id()});
      if (range.volume_id() != 0) continue;
      for (const auto& [id, volume] : group.volumes) volume_ids.insert(id);
    }
  }
  std::erase_if(volume_ids, [&](VolumeId id) {
    return !group.volumes.contains(id) ||
           std::ranges::count(source.discarded_volume_ids(), to_integer(id)) > 0;
  });
  return volume_ids;
}

bool has_known_late_writes(const ClusterState& state, const Drive& drive) {
  return std::ranges::any_of(state.groups, [&](const auto& entry) {
    const pb::LateSource* source = find_late_source(entry.second, drive);
    return source != nullptr && !list_late_volumes(entry.second, *source).empty();
  });
}

void update_late_sources(ClusterState& state, Group& group, const pb::GroupRecord& next) {
  if (state.get_feature_level() >= FeatureLevel::kLevel5 && starts_without_witness(group, next)) {
    for (const std::string& uuid : group.stored->resend_sources.drive_uuids()) {
      const Drive* drive = state.find_drive(uuid);
      if (drive != nullptr && find_late_source(group, *drive) == nullptr)
        state.edit_group(group).late_sources.emplace_back().set_drive_uuid(uuid);
    }
  }
  for (const ReplicaAssignment& assignment : group.assignments) {
    const Drive& drive = *assignment.drive;
    if (find_late_source(group, drive) == nullptr || next.phase() != pb::GROUP_PHASE_SERVING) continue;
    if (is_restoring_late_writes(group, drive)) {
      // Its copy begins with their repair.
      if (assignment.stored->is_copy_complete()) erase_late_source(state, group, drive.get_uuid());
    } else if (find_replica(next, drive.get_uuid()) != nullptr) {
      spdlog::warn("group {} needs its former replica on {}, whose rejoin drops any late writes",
                   next.group_id(), drive.target->get_name());
      erase_late_source(state, group, drive.get_uuid());
    }
  }
}

void add_restored_writes(const Group& group, const Drive& drive, pb::Replica& replica) {
  const pb::LateSource* source = find_late_source(group, drive);
  if (source == nullptr || is_in_sync(replica)) return;
  for (const uint64_t id : source->restored_volume_ids()) replica.add_restored_writes()->set_volume_id(id);
}

void compare_late_sources(ClusterState& state, Outbox& outbox, Group& group) {
  if (group.stored->late_sources.empty() || !group.is_serving() || !group.acknowledges_writes()) return;
  const TimePoint now = state.get_time();
  for (const pb::LateSource& source : std::vector(group.stored->late_sources)) {
    const Drive* drive = state.find_drive(source.drive_uuid());
    if (drive != nullptr && !drive->is_reachable()) continue;
    const ReplicaAssignment* assignment = group.find_assignment(source.drive_uuid());
    if (assignment == nullptr || drive->has_diverged_replica(group.get_id())) {
      erase_late_source(state, group, source.drive_uuid());
      continue;
    }
    if (assignment->replica != nullptr || is_restoring_late_writes(group, *drive)) continue;
    const Duration interval =
        group.late_writes.contains(source.drive_uuid()) ? kComparisonInterval : kComparisonRetryInterval;
    TimePoint& query_time = group.late_query_times[source.drive_uuid()];
    if (query_time == TimePoint() || now >= query_time + interval) {
      query_time = now;
      pb::Handover& query = *outbox.get_update(*drive->shard).add_handover_queries();
      query.set_is_comparison(true);
      query.set_group_id(group.get_active().group_id());
      query.set_epoch(group.get_active().epoch());
      query.set_evicted_drive_uuid(source.drive_uuid());
      query.set_successor_drive_uuid(
          group.get_active().replicas(*find_lock_owner(group.get_active())).drive_uuid());
    }
    state.wake_group_at(group, query_time + interval);
  }
}

void handle_comparison_results(ClusterState& state, Outbox& outbox, const Shard& shard,
                               const pb::TargetUpdateResult& result) {
  for (const pb::Handover& list : result.handover_lists()) {
    if (find_compared_group(state, list) != nullptr &&
        state.find_drive(list.evicted_drive_uuid())->shard == &shard)
      *outbox.get_update(*state.find_drive(list.successor_drive_uuid())->shard).add_handovers() = list;
  }
  for (const pb::Handover& comparison : result.completed_handovers()) {
    Group* group = find_compared_group(state, comparison);
    if (group != nullptr && state.find_drive(comparison.successor_drive_uuid())->shard == &shard)
      record_comparison(state, *group, comparison);
  }
}

}  // namespace twinblock::manager
