#include "target/deletion_records.h"

#include <spdlog/spdlog.h>

#include "target/drive_records.h"
#include "target/target_drive.h"

namespace twinblock {

VolumeIdSet& DeletionRecords::load_copy(TargetDrive& drive) {
  const auto [entry, is_new] = copies_.try_emplace(drive.get_index());
  if (!is_new) return entry->second;
  if (const Status status = entry->second.load_records(drive.get_store().get_records()); !status.is_ok())
    spdlog::warn("drive {}: {}", drive.get_path(), status);
  return entry->second;
}

void DeletionRecords::apply_update(const pb::TargetUpdate& update) {
  if (!update.has_recorded_deletions() && update.recorded_deletion_ids().empty()) return;
  VolumeIdSet all_ids;
  all_ids.add_ranges(update.recorded_deletions());
  for (const auto& drive : drives_) {
    if (!drive->is_open() || drive->is_failed()) continue;
    VolumeIdSet& copy = load_copy(*drive);
    if (update.has_recorded_deletions()) copy.assign_ids(all_ids);
    for (const uint64_t id : update.recorded_deletion_ids()) copy.add_id(VolumeId{id});
    for (VolumeIdSet::RecordChange& change : copy.take_changes())
      tasks_.spawn(write_record(*drive, std::move(change)));
  }
}

// After a failure the copy is read again, so that the next registration repairs it.
Task<> DeletionRecords::write_record(TargetDrive& drive, VolumeIdSet::RecordChange change) {
  if (!drive.check_result(
          co_await drive.get_store().put_record(std::move(change.first), std::move(change.second))))
    copies_.erase(drive.get_index());
}

pb::VolumeIdRanges DeletionRecords::encode_newest_copy() {
  pb::VolumeIdRanges ranges;
  uint64_t highest_revision = 0;
  for (const auto& drive : drives_) {
    if (!drive->is_open()) continue;
    const Result<DriveRecords> records = decode_records(drive->get_store().get_records());
    if (!records.is_ok() || records->highest_metadata_revision.number <= highest_revision) continue;
    highest_revision = records->highest_metadata_revision.number;
    load_copy(*drive).encode_ranges(ranges);
  }
  return ranges;
}

}  // namespace twinblock
