#include "manager/health/diverged_shards.h"

#include <spdlog/spdlog.h>

#include "manager/groups/group_branches.h"
#include "manager/metadata/history_id.h"

namespace twinblock::manager {

bool detect_diverged_shard(ClusterState& state, SessionId id, const std::string& target_name,
                           const pb::RegisterShard& registration, bool proves_stale_metadata) {
  state.diverged_shards.erase(id);
  DivergedShard shard{.target_name = target_name,
                      .index = registration.shard_index(),
                      .incarnation = registration.incarnation()};
  std::vector<Group*> outdated_groups;
  // A shard that proves the metadata stale may hold the only copy of a group, so a recovery must use it.
  const bool checks_margins = state.cluster->recovery_base_id() != 0 && !proves_stale_metadata;
  for (const pb::DriveInventory& drive : registration.drives()) {
    // The group ids of another history are unrelated.
    if (is_other_history(drive.replica_term_id(), state.cluster->history_id())) continue;
    const bool is_listed = state.find_drive(drive.report().drive_uuid()) != nullptr;
    for (const pb::ReplicaReport& replica : drive.replicas()) {
      Group* group = state.find_group(replica.group_id());
      if (group == nullptr) continue;
      const pb::GroupRecord& record = replica.active_record();
      const bool has_unknown_branch = has_diverging_branch(record, group->get_active());
      const bool is_given_up = has_diverging_branch(group->get_active(), record);
      if (has_unknown_branch || (!is_given_up && record.epoch() > group->get_active().epoch()))
        outdated_groups.push_back(group);
      // M2. The drive may have been added after the backup from which this metadata descends.
      const bool may_be_newer =
          !is_listed && (may_have_used_dropped_gap(group->get_active(), record) ||
                         (checks_margins && may_have_used_unlisted_margin(group->get_active(), record)));
      if (!has_unknown_branch && !is_given_up && !may_be_newer) continue;
      shard.drive_paths.insert(drive.report().path());
      shard.group_ids.insert(replica.group_id());
    }
  }
  if (shard.group_ids.empty()) return false;
  spdlog::error("target {} shard {} is not used, because it has diverged from the metadata in group {}",
                target_name, registration.shard_index(), *shard.group_ids.begin());
  for (Group* group : outdated_groups) {
    if (!group->stored->has_unknown_branch) state.edit_group(*group).has_unknown_branch = true;
  }
  state.diverged_shards[id] = std::move(shard);
  return true;
}

Status check_no_unknown_branch(const Volume& volume) {
  for (const Group* group : volume.groups) {
    if (!group->stored->has_unknown_branch) continue;
    return make_error(
        ErrorCode::kUnavailable,
        "group {} of volume {} may have later writes on diverged drives; see `twinblock cluster "
        "status`",
        to_integer(group->get_id()), volume.get_name());
  }
  return {};
}

void discard_unknown_branches(ClusterState& state) {
  for (auto& [id, group] : state.groups) {
    if (group.stored->has_unknown_branch) state.edit_group(group).has_unknown_branch = false;
  }
}

}  // namespace twinblock::manager
