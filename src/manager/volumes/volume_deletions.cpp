#include "manager/volumes/volume_deletions.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinblock::manager {
namespace {

constexpr size_t kMaxListedCount = 20;
// A list of this length stands for every volume.
constexpr int kMaxRecordedUnknownCount = 1024;

template <typename Value>
std::string format_first_values(const std::set<Value>& values, std::string_view separator) {
  const auto end = std::next(values.begin(), std::min(values.size(), kMaxListedCount));
  return fmt::to_string(fmt::join(values.begin(), end, separator));
}

}  // namespace

void record_volume_deletion(ClusterState& state, Outbox& outbox, VolumeId id) {
  state.edit_deleted_volume_ids().add_id(id);
  for (auto& [session_id, shard] : state.shards)
    outbox.get_update(shard).add_recorded_deletion_ids(to_integer(id));
}

void register_absent_volume(ClusterState& state, Outbox& outbox, Shard& shard, VolumeId id) {
  if (state.deleted_volume_ids->contains(id))
    return outbox.get_update(shard).add_deleted_volume_ids(to_integer(id));
  spdlog::warn("target {} holds volume {}, which the metadata neither lists nor records as deleted",
               shard.target->get_name(), to_integer(id));
  shard.unknown_volume_ids.insert(to_integer(id));
  outbox.get_update(shard).add_unknown_volume_ids(to_integer(id));
  if (may_have_been_unknown(*state.cluster, id)) return;
  record_unknown_volume(state.edit_cluster(), id);
  ++state.drive_set_version;
}

bool may_have_been_unknown(const pb::StoredCluster& cluster, VolumeId id) {
  return cluster.unknown_volume_ids_size() >= kMaxRecordedUnknownCount ||
         std::ranges::count(cluster.unknown_volume_ids(), to_integer(id)) > 0;
}

void record_unknown_volume(pb::StoredCluster& cluster, VolumeId id) {
  if (!may_have_been_unknown(cluster, id)) cluster.add_unknown_volume_ids(to_integer(id));
}

bool has_unknown_volumes(const ClusterState& state) {
  return std::ranges::any_of(state.shards,
                             [](const auto& entry) { return !entry.second.unknown_volume_ids.empty(); });
}

std::optional<pb::Problem> find_unknown_volume_problem(const ClusterState& state) {
  std::set<uint64_t> volume_ids;
  std::set<std::string_view> target_names;
  for (const auto& [id, shard] : state.shards) {
    volume_ids.insert(shard.unknown_volume_ids.begin(), shard.unknown_volume_ids.end());
    if (!shard.unknown_volume_ids.empty()) target_names.insert(shard.target->get_name());
  }
  if (volume_ids.empty()) return std::nullopt;
  pb::Problem problem;
  problem.set_cause(pb::PROBLEM_CAUSE_UNKNOWN_VOLUMES);
  problem.set_description(fmt::format(
      "{} volumes on {} are unknown to the metadata; their data and those targets' former replicas are kept, "
      "and their groups complete no rebuild, merge or salvage",
      volume_ids.size(), format_first_values(target_names, ", ")));
  problem.set_action(fmt::format(
      "restore them with `twinblock cluster recover-metadata`, or free their space with `twinblock "
      "cluster delete-unknown-volumes {}`",
      format_first_values(volume_ids, " ")));
  return problem;
}

Result<pb::AdminReply> delete_unknown_volumes(ClusterState& state, Outbox& outbox,
                                              const pb::DeleteUnknownVolumes& request) {
  for (const uint64_t id : request.volume_ids()) {
    const auto holds_volume = [id](const auto& entry) {
      return entry.second.unknown_volume_ids.contains(id);
    };
    if (state.deleted_volume_ids->contains(VolumeId{id}) || std::ranges::any_of(state.shards, holds_volume))
      continue;
    return make_error(
        ErrorCode::kNotFound,
        "no running target holds an unknown volume with id {}; `twinblock cluster status` lists them", id);
  }
  for (const uint64_t id : request.volume_ids()) {
    record_volume_deletion(state, outbox, VolumeId{id});
    for (auto& [session_id, shard] : state.shards) {
      if (shard.unknown_volume_ids.erase(id) == 0) continue;
      outbox.get_update(shard).add_deleted_volume_ids(id);
      // Their former replicas can go now.
      for (const Drive* drive : shard.drives) {
        for (const auto& [group_id, group] : drive->groups) state.wake_group(*group);
      }
    }
  }
  pb::AdminReply reply;
  reply.set_message(fmt::format("deleted {} unknown volumes", request.volume_ids_size()));
  return reply;
}

}  // namespace twinblock::manager
