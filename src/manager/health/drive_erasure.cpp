#include "manager/health/drive_erasure.h"

#include <ranges>

#include "manager/groups/needed_drives.h"
#include "manager/health/diverged_replicas.h"
#include "protocol/erasure_messages.h"

namespace twinblock::manager {
namespace {

// The deletion of the last former replicas can follow the end of a drain by a moment.
constexpr Duration kErasureStartTimeout = 20s;
constexpr Duration kErasureRequestInterval = 50ms;

Status check_erasable_cluster(ClusterState& state) {
  const auto is_unavailable = [&](GroupId id) {
    const Group& group = state.groups.at(id);
    return !group.volumes.empty() && group.health == Health::kUnavailable;
  };
  if (std::ranges::any_of(state.incomplete_groups, is_unavailable))
    return {ErrorCode::kBusy, "the cluster is unavailable"};
  return check_drive_content(state, {});
}

// Returns why `drive` must keep its content, or an empty string.
std::string_view find_erasure_obstacle(const Drive& drive, const DriveList& erased_drives) {
  if (drive.stored->has_diverged_replicas()) return "it has diverged replicas";
  if (!drive.stored->luks_uuid().empty()) return "it is encrypted, so the destruction of its key erases it";
  if (drive.shard == nullptr || drive.shard->is_unresponsive) return "no running target has it open";
  if (drive.is_stopped()) return "it is sealed";
  if (drive.report.health() != pb::DRIVE_HEALTH_OK) return "it has failed or is hung";
  if (!drive.stored->is_draining() || is_needed(&drive)) return "it is not drained";
  const auto can_store_votes = [&](const Drive* other) {
    return other->is_reachable() && std::ranges::count(erased_drives, other) == 0;
  };
  // M1: a planned stop hands over the vote of the target, if the majority depends on it.
  if (!drive.stored->is_stopping() &&
      std::ranges::none_of(drive.target->drives | std::views::values, can_store_votes))
    return "its target would have no working drive for its vote, and is not in a planned stop";
  return {};
}

Status make_erasure_error(ErrorCode code, const Drive& drive, std::string_view cause) {
  return {code, describe_omitted_erasure(drive.stored->path(), drive.target->get_name(), cause)};
}

Status check_erasure(ClusterState& state, const DriveList& drives) {
  for (const Drive* drive : drives) {
    if (const std::string_view cause = find_erasure_obstacle(*drive, drives); !cause.empty())
      return make_erasure_error(ErrorCode::kBusy, *drive, cause);
    if (!drive->shard->supports_erasure)
      return make_erasure_error(ErrorCode::kUnsupportedVersion, *drive,
                                "its target runs a release before 1.4.0");
    if (const Status status = check_erasable_cluster(state); !status.is_ok())
      return make_erasure_error(ErrorCode::kBusy, *drive, status.get_message());
  }
  return {};
}

bool has_kept_replica(const Drive* drive) {
  return std::ranges::any_of(drive->groups, [](const auto& entry) { return !entry.second->volumes.empty(); });
}

}  // namespace

Task<Result<std::string>> erase_drives(ClusterState& state, Outbox& outbox, DriveList drives,
                                       bool is_assumed_lost) {
  if (is_assumed_lost && !drives.empty())
    co_return make_erasure_error(ErrorCode::kBusy, *drives.front(), "it was only assumed lost");
  // A removal can free a drive during the wait.
  std::vector<std::string> uuids;
  for (const Drive* drive : drives) uuids.push_back(drive->get_uuid());
  bool is_requested = false;
  for (const TimePoint deadline = state.get_time() + kErasureStartTimeout;;) {
    DriveList waiting_drives;
    for (const std::string& uuid : uuids) {
      Drive* drive = state.find_drive(uuid);
      if (drive != nullptr && !find_erasure(*drive)) waiting_drives.push_back(drive);
    }
    if (waiting_drives.empty()) co_return fmt::format("{} drives are being erased", uuids.size());
    const Status status = check_erasure(state, waiting_drives);
    // The registration without a drive precedes the report of its erasure.
    if (!status.is_ok() && !is_requested) co_return status;
    if (state.get_time() >= deadline) {
      co_return status.is_ok()
          ? make_erasure_error(ErrorCode::kBusy, *waiting_drives.front(),
                               "it still holds a former replica, which the cluster may need")
          : status;
    }
    if (status.is_ok() && std::ranges::none_of(waiting_drives, has_kept_replica)) {
      for (Drive* drive : waiting_drives)
        outbox.get_update(*drive->shard).add_erasure_drive_uuids(drive->get_uuid());
      is_requested = true;
    }
    co_await sleep_for(state.environment, kErasureRequestInterval);
  }
}

void record_complete_erasures(ClusterState& state, const Shard& shard) {
  for (const pb::DriveErasure& erasure : shard.heartbeat.erasures()) {
    Drive* drive = state.find_drive(erasure.drive_uuid());
    // With a shard, the erased medium is a copy of the registered one.
    if (erasure.is_complete() && drive != nullptr && drive->target == shard.target &&
        drive->shard == nullptr && !drive->stored->is_erased())
      state.edit_drive(*drive).set_is_erased(true);
  }
}

std::optional<pb::DriveErasure> find_erasure(const Drive& drive) {
  if (drive.shard != nullptr) return std::nullopt;
  for (const auto& [index, shard] : drive.target->shards) {
    const auto& erasures = shard->heartbeat.erasures();
    const auto erasure = std::ranges::find(erasures, drive.get_uuid(), &pb::DriveErasure::drive_uuid);
    if (erasure != erasures.end() && !shard->is_unresponsive) return *erasure;
  }
  if (!drive.stored->is_erased()) return std::nullopt;
  pb::DriveErasure erasure;
  erasure.set_drive_uuid(drive.get_uuid());
  erasure.set_is_complete(true);
  return erasure;
}

}  // namespace twinblock::manager
