#include "manager/volumes/late_write_decision.h"

#include <fmt/format.h>

#include "manager/groups/late_writes.h"

namespace twinblock::manager {
namespace {

constexpr Duration kLateWriteRestoreTimeout = 20s;

struct LateSourceEntry {
  Group* group;
  size_t index;  // In its late_sources.

  const pb::LateSource& get_source() const { return group->stored->late_sources[index]; }
};

std::vector<LateSourceEntry> list_late_sources(const Volume& volume) {
  std::vector<LateSourceEntry> entries;
  for (Group* group : volume.groups) {
    for (size_t index = 0; index < group->stored->late_sources.size(); ++index) {
      if (list_late_volumes(*group, group->stored->late_sources[index]).contains(volume.get_id()))
        entries.push_back({group, index});
    }
  }
  return entries;
}

// The rejoin decides the late writes of all volumes of the replica.
Status check_late_write_restore(ClusterState& state, const LateSourceEntry& entry) {
  const Drive* drive = state.find_drive(entry.get_source().drive_uuid());
  if (drive == nullptr || !drive->is_reachable()) {
    return make_error(ErrorCode::kBusy, "drive {} has the late writes, and is not up",
                      entry.get_source().drive_uuid());
  }
  for (const VolumeId id : list_late_volumes(*entry.group, entry.get_source())) {
    const Volume& volume = *entry.group->volumes.at(id);
    if (std::ranges::all_of(volume.attachments, [](const Attachment* attachment) {
          return attachment->mode == pb::ATTACHMENT_MODE_READ_ONLY;
        }))
      continue;
    return make_error(
        ErrorCode::kBusy,
        "the restore changes volume {}, which has a writable attachment; detach or fence it, or "
        "discard its late writes",
        volume.get_name());
  }
  return {};
}

// A new leader knows the late writes of a drive only once that is up.
Status check_late_sources_compared(ClusterState& state, const Volume& volume) {
  for (const Group* group : volume.groups) {
    for (const pb::LateSource& source : group->stored->late_sources) {
      if (group->late_writes.contains(source.drive_uuid()) || !source.restored_volume_ids().empty() ||
          state.find_drive(source.drive_uuid()) == nullptr)
        continue;
      return make_error(ErrorCode::kBusy, "drive {} may have late writes; start its target, or remove it",
                        source.drive_uuid());
    }
  }
  return {};
}

Result<std::string> discard_late_writes(ClusterState& state, const Volume& volume) {
  const std::vector<LateSourceEntry> entries = list_late_sources(volume);
  for (const auto& [group, index] : entries) {
    pb::LateSource& source = state.edit_group(*group).late_sources[index];
    source.add_discarded_volume_ids(to_integer(volume.get_id()));
    auto& restored_ids = *source.mutable_restored_volume_ids();
    restored_ids.erase(std::remove(restored_ids.begin(), restored_ids.end(), to_integer(volume.get_id())),
                       restored_ids.end());
    group->late_query_times.clear();
    state.wake_group(*group);
  }
  return fmt::format("discarded the late writes of volume {}", volume.get_name());
}

// Returns the names of the volumes that it changes.
Result<std::set<std::string>> start_late_write_restore(ClusterState& state, const Volume& volume) {
  const std::vector<LateSourceEntry> entries = list_late_sources(volume);
  for (const LateSourceEntry& entry : entries)
    TWINBLOCK_RETURN_IF_ERROR(check_late_write_restore(state, entry));
  std::set<std::string> volume_names;
  for (const auto& [group, index] : entries) {
    pb::LateSource& source = state.edit_group(*group).late_sources[index];
    const std::set<VolumeId> volume_ids = list_late_volumes(*group, source);
    source.clear_restored_volume_ids();
    for (const VolumeId id : volume_ids) {
      source.add_restored_volume_ids(to_integer(id));
      volume_names.insert(group->volumes.at(id)->get_name());
    }
    // A proposed epoch may name the replica without them.
    group->is_epoch_requested = true;
    state.wake_group(*group);
  }
  return volume_names;
}

}  // namespace

Task<Result<std::string>> decide_late_writes(ClusterState& state, std::shared_ptr<Volume> volume,
                                             pb::SalvageVolume request) {
  if (request.restore_late_writes() == request.discard_late_writes() || request.accept_unproven_blocks() ||
      request.accept_total_loss() || !request.assumed_lost().empty()) {
    co_return Status(ErrorCode::kInvalidArgument,
                     "--restore-late-writes and --discard-late-writes each exclude all other options");
  }
  if (request.restore_late_writes())
    TWINBLOCK_CO_RETURN_IF_ERROR(check_late_sources_compared(state, *volume));
  if (list_late_sources(*volume).empty())
    co_return fmt::format("volume {} has no known late writes", volume->get_name());
  if (request.discard_late_writes()) co_return discard_late_writes(state, *volume);
  const Result<std::set<std::string>> volume_names = start_late_write_restore(state, *volume);
  if (!volume_names.is_ok()) co_return volume_names.get_status();
  const TimePoint deadline = state.get_time() + kLateWriteRestoreTimeout;
  while (!volume->is_deleted && !list_late_sources(*volume).empty()) {
    if (state.get_time() >= deadline) {
      co_return Status(ErrorCode::kTimeout,
                       "the restore continues; attach no writer while `twinblock cluster status` lists "
                       "late_writes");
    }
    co_await state.group_changes.wait(deadline);
  }
  co_return fmt::format("restored the late writes of {}", fmt::join(*volume_names, ", "));
}

}  // namespace twinblock::manager
