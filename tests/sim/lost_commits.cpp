#include "sim/lost_commits.h"

#include "manager/metadata.pb.h"
#include "protocol/group_record.h"
#include "protocol/volume_layout.h"

namespace twinblock::sim {

void LostCommits::apply_fault(Cause cause, const TargetNode& target, Disk& disk,
                              const std::function<void()>& change) {
  Fault fault{cause, &target, target.get_start_count(), disk.clone(), nullptr, cluster_.metadata.content};
  change();
  fault.changed_disk = disk.clone();
  fault.disk = disk.shared_from_this();
  fault.write_sequence = disk.get_write_sequence();
  faults_.push_back(std::move(fault));
}

Task<LostCommits::DriveImage> LostCommits::read_image(Disk& disk) {
  DriveImage image;
  const std::unique_ptr<Drive> drive = disk.open(cluster_.get_administrator());
  const auto store = co_await open_block_store(cluster_.get_administrator(), *drive, {});
  if (!store.is_ok()) co_return image;
  image.drive_uuid = (*store)->get_identity().drive_uuid;
  image.commit_sequence = (*store)->get_statistics().commit_sequence;
  for (const auto& [name, volume] : cluster_.volumes) {
    const VolumeLayout layout(volume);
    const uint64_t block_count = std::min(context_.scenario.workload.block_count, layout.get_block_count());
    for (uint64_t index = 0; index < block_count; ++index) {
      const BlockRange block = layout.locate_blocks(index, 1);
      RunBuffer metadata;
      const Status status = co_await (*store)->read(block, ReadMode::kMetadata, metadata);
      if (status.is_ok() && !metadata.runs.empty() && !metadata.runs.front().has_flag(kRunSuspect))
        image.versions[block] = metadata.runs.front().version;
    }
  }
  co_return image;
}

void LostCommits::inspect_fault(Fault& fault) {
  // A power loss before the next write can take the unsynced successor of a record with a corrupted block.
  if (fault.cause == Cause::kBitRot && fault.disk->has_lost_power_at(fault.write_sequence)) {
    fault.previous_disk->lose_power(Disk::PowerLoss::kLoseAll);
    fault.changed_disk->lose_power(Disk::PowerLoss::kLoseAll);
  }
  DriveImage previous = context_.simulation.run_task(read_image(*fault.previous_disk));
  DriveImage changed = context_.simulation.run_task(read_image(*fault.changed_disk));
  if (changed.drive_uuid.empty()) {
    // A later power loss can take the unsynced successor of a corrupted record, which is then the last.
    fault.changed_disk->lose_power(Disk::PowerLoss::kLoseAll);
    changed = context_.simulation.run_task(read_image(*fault.changed_disk));
  }
  // Opening drops a damaged last record. After another crash at once, a corrupted predecessor is the last.
  for (uint64_t sequence = UINT64_MAX;
       std::exchange(sequence, changed.commit_sequence) > changed.commit_sequence;)
    changed = context_.simulation.run_task(read_image(*fault.changed_disk));
  fault.drive_uuid = changed.drive_uuid;
  for (const auto& [name, volume] : cluster_.volumes) {
    const VolumeLayout layout(volume);
    const uint64_t block_count = std::min(context_.scenario.workload.block_count, layout.get_block_count());
    for (uint64_t index = 0; index < block_count; ++index) {
      const BlockRange block = layout.locate_blocks(index, 1);
      // Earlier bit rot can hide what the drive held.
      if (previous.versions[block] != changed.versions[block] || previous.drive_uuid.empty())
        fault.lost_blocks.insert(block);
    }
  }
  // A rollback also erases the evidence of an earlier corruption.
  for (const Fault& earlier : std::span(faults_.data(), &fault)) {
    if (fault.cause != Cause::kRollback || earlier.drive_uuid != fault.drive_uuid) continue;
    for (const auto& [block, version] : earlier.previous_versions) {
      if (changed.versions[block] < version) fault.lost_blocks.insert(block);
    }
  }
  fault.previous_versions = std::move(previous.versions);
  pb::StoredDrive stored;
  TWINBLOCK_CHECK(stored.ParseFromString(fault.metadata["drive/" + fault.drive_uuid]));
  fault.is_detectable = changed.commit_sequence < stored.commit_sequence();
}

bool LostCommits::has_lost_block(const pb::Replica& replica, const BlockRange& block) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.drive_uuid == replica.drive_uuid() && fault.lost_blocks.contains(block) &&
           fault.target->has_started_since(fault.start_count, replica.incarnation());
  });
}

bool LostCommits::is_exempt(const Fault& fault, const BlockRange& block,
                            const std::map<Epoch, pb::GroupRecord>& records) const {
  const pb::GroupRecord* previous = nullptr;
  bool has_rejoined = false;
  for (const auto& [epoch, record] : records) {
    const pb::GroupRecord* const source_record = std::exchange(previous, &record);
    const pb::Replica* replica = find_replica(record, fault.drive_uuid);
    if (replica == nullptr || !fault.target->has_started_since(fault.start_count, replica->incarnation()) ||
        record.phase() == pb::GROUP_PHASE_MERGING) {
      continue;
    }
    if (record.phase() == pb::GROUP_PHASE_SALVAGING) return true;
    has_rejoined |= !is_in_sync(*replica);
    if (!is_in_sync(*replica)) continue;
    if (has_rejoined || source_record == nullptr) return false;
    if (fault.cause == Cause::kRollback && source_record->phase() != pb::GROUP_PHASE_MERGING) return true;
    return std::ranges::all_of(source_record->replicas(), [&](const pb::Replica& other) {
      // A replica that fails during the merge is absent too.
      const pb::Replica* survivor = find_replica(record, other.drive_uuid());
      const bool is_absent = survivor == nullptr || survivor->incarnation() != other.incarnation();
      return other.drive_uuid() == fault.drive_uuid || has_lost_block(other, block) ||
             (is_absent && fault.cause == Cause::kRollback);
    });
  }
  return false;
}

std::set<LostCommits::VolumeBlock> LostCommits::list_exempt_blocks(const ActiveRecords& records) {
  for (Fault& fault : faults_) inspect_fault(fault);
  std::set<VolumeBlock> blocks;
  for (const auto& [name, volume] : cluster_.volumes) {
    const VolumeLayout layout(volume);
    for (const Fault& fault : faults_) {
      for (const BlockRange& block : fault.lost_blocks) {
        if (fault.is_detectable || to_integer(block.segment.volume_id) != volume.volume_id() ||
            !is_exempt(fault, block, records.at(block.segment.group_id))) {
          continue;
        }
        blocks.emplace(volume.volume_id(), layout.get_volume_block(block.segment, block.first_block));
      }
    }
  }
  return blocks;
}

}  // namespace twinblock::sim
