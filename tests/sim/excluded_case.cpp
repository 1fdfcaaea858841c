// Decides from the damage log whether the injected faults amount to the one excluded case.
#include <ranges>

#include "protocol/group_record.h"
#include "sim/damage_log.h"

namespace twinblock::sim {
namespace {

bool shows_older_epoch(const DriveImage& image, const DriveImage& previous_image, GroupId group_id) {
  return image.installed_epochs.contains(group_id) && previous_image.installed_epochs.contains(group_id) &&
         image.installed_epochs.at(group_id) < previous_image.installed_epochs.at(group_id);
}

}  // namespace

// An unsynced write hides the damage of the acknowledged version only until a power loss.
bool DamageLog::is_durable_version_damaged(const Disk& disk, const BlockRange& block) {
  if (!has_damage(get_drive_uuid(disk))) return false;
  const std::optional<Version> newest_version = get_image(disk).find_version(block);
  std::optional<DriveImage>& image = images_.at(disk.shared_from_this()).durable_image;
  if (!image) image = read_drive_image(disk, working_set_, Disk::PowerLoss::kLoseAll);
  const std::optional<Version> version = image->find_version(block);
  return version && version < newest_version && !image->is_intact(block);
}

DamageLog::CopyState DamageLog::get_disk_state(const Disk& disk, const BlockRange& block) {
  const DriveImage& image = get_image(disk);
  const GroupId group_id = block.segment.group_id;
  const std::string& drive_uuid = get_drive_uuid(disk);
  // A damaged map shows no version. If the last epoch is lost too, an evicted mirror supplies an old one.
  const auto hides_epoch = [&](const Event* event) {
    return event->kind == DamageKind::kRestore && !event->image.find_version(block) &&
           shows_older_epoch(event->image, event->previous_image, group_id);
  };
  if (!has_lost_version(disk, block) &&
      !(is_metadata_replaced() && std::ranges::any_of(list_open_events(group_id, drive_uuid), hides_epoch)))
    return image.can_open && image.is_intact(block) && !is_durable_version_damaged(disk, block)
               ? CopyState::kCurrent
               : CopyState::kDamaged;
  bool has_reverted = false;
  bool is_witnessed = false;
  bool has_earlier_loss = false;
  for (const Event* event : list_open_events(group_id, drive_uuid)) {
    if (!event->has_lost_commits) continue;
    has_reverted |= can_revert(event->kind);
    // A running target has rewritten its damaged log from memory, so that witness exposes no earlier loss.
    if (has_earlier_loss && event->kind != DamageKind::kErasure && !event->image.can_open && image.can_open)
      continue;
    has_earlier_loss = true;
    is_witnessed = has_witness(*event, group_id);
  }
  if (is_witnessed) return CopyState::kLostWithWitness;
  if (has_reverted) return CopyState::kReverted;
  return image.can_open && !image.find_version(block) ? CopyState::kDamagedMap : CopyState::kDamaged;
}

// A clone is a copy only while the manager uses it. One that lacks the write hides nothing (E7).
DamageLog::CopyState DamageLog::get_copy_state(const std::string& drive_uuid, const BlockRange& block) {
  CopyState state = CopyState::kDamaged;
  for (const auto& [target, disk] : find_disks(drive_uuid)) {
    if (disk != target->extra_disk.get()) {
      state = get_disk_state(*disk, block);
    } else if (get_stored_drive(drive_uuid).target_name() == target->get_name() &&
               get_disk_state(*disk, block) == CopyState::kCurrent) {
      return CopyState::kCurrent;
    }
  }
  return state;
}

// Its data may be damaged, but a witness or the log shows that no power loss has torn it.
bool DamageLog::has_witnessed_version(const std::string& drive_uuid, const BlockRange& block) {
  const GroupId group_id = block.segment.group_id;
  const std::vector<AttachedDisk> disks = find_disks(drive_uuid);
  // No event shows the damage of a map page whose checkpoint was still being written.
  return disks.size() == 1 && get_image(*disks.front().disk).find_version(block) &&
         !was_map_corrupted(drive_uuid, block) && !has_lost_commits(group_id, drive_uuid) &&
         (has_witness(group_id, drive_uuid) || get_image(*disks.front().disk).detects_interrupted_commits);
}

// A syncing replica may not have received `block` yet.
bool DamageLog::has_newest_version(const pb::Replica& replica, const BlockRange& block) {
  if (is_in_sync(replica)) return true;
  const DriveImage& image = get_image(*find_disks(replica.drive_uuid()).front().disk);
  const GroupId group_id = block.segment.group_id;
  for (const pb::Replica& other : records_.at(group_id).rbegin()->second.replicas()) {
    if (!is_in_sync(other)) continue;
    for (const Event* event : list_open_events(group_id, other.drive_uuid())) {
      if (shows_older_version(image, event->previous_image, block)) return false;
    }
    for (const auto& [target, disk] : find_disks(other.drive_uuid())) {
      if (image.find_version(block) < get_image(*disk).find_version(block)) return false;
    }
  }
  return true;
}

// The drive's version of `block` is unsettled, and an in_sync replica of `record` has installed a later epoch
// without it. So the epoch of `record` did not acknowledge that version, and E5 drops it at a rejoin.
bool DamageLog::has_unacknowledged_version(const pb::GroupRecord& record, const std::string& drive_uuid,
                                           const BlockRange& block) {
  const DriveImage& image = get_image(*find_disks(drive_uuid).front().disk);
  if (!image.is_intact(block) || !image.runs.at(block).has_flag(kRunUnsettled)) return false;
  const auto lacks_version = [&](const AttachedDisk& attached_disk) {
    const DriveImage& other_image = get_image(*attached_disk.disk);
    const auto installed_epoch = other_image.installed_epochs.find(block.segment.group_id);
    return installed_epoch != other_image.installed_epochs.end() &&
           installed_epoch->second > Epoch{record.epoch()} && shows_older_version(other_image, image, block);
  };
  return std::ranges::any_of(record.replicas(), [&](const pb::Replica& replica) {
    return is_in_sync(replica) && std::ranges::any_of(find_disks(replica.drive_uuid()), lacks_version);
  });
}

// Searches the epochs since the group was last whole, because the manager deletes the replicas of earlier
// ones.
bool DamageLog::has_former_copy(const BlockRange& block) {
  for (const auto& [epoch, record] : records_.at(block.segment.group_id) | std::views::reverse) {
    for (pb::Replica replica : record.replicas()) {
      replica.set_state(pb::REPLICA_STATE_SYNCING);  // It has missed the later writes.
      if (!get_target(replica).is_destroyed &&
          get_copy_state(replica.drive_uuid(), block) == CopyState::kCurrent &&
          has_newest_version(replica, block) &&
          !has_unacknowledged_version(record, replica.drive_uuid(), block))
        return true;
    }
    if (std::ranges::count_if(record.replicas(), is_in_sync) >= record.copy_count()) break;
  }
  return false;
}

bool DamageLog::is_excluded_case(const BlockRange& block, const std::set<std::string>& reverted_uuids,
                                 bool is_operator_deciding) {
  const auto hides_version = [&](const std::string& drive_uuid) {
    return get_copy_state(drive_uuid, block) == CopyState::kReverted;
  };
  const auto has_copy_or_witness = [&](const pb::Replica& replica) {
    if (is_operator_deciding && get_target(replica).is_destroyed) return false;
    const CopyState state = get_copy_state(replica.drive_uuid(), block);
    // The witness of another drive only makes the group wait, and the operator's command ends that wait.
    if (is_operator_deciding && state != CopyState::kCurrent) return false;
    // E6: no power loss explains it, so the other members need a proof.
    if (state == CopyState::kDamagedMap && is_in_sync(replica)) return true;
    const bool has_version =
        state == CopyState::kCurrent ||
        (state == CopyState::kDamaged && has_witnessed_version(replica.drive_uuid(), block));
    return state == CopyState::kLostWithWitness || (has_version && has_newest_version(replica, block));
  };
  const auto records = records_.find(block.segment.group_id);
  return records != records_.end() && std::ranges::any_of(reverted_uuids, hides_version) &&
         std::ranges::none_of(records->second.rbegin()->second.replicas(), has_copy_or_witness) &&
         !has_former_copy(block);
}

std::set<std::string> DamageLog::list_undetectable_drives() {
  std::set<std::string> drive_uuids;
  for (const Event& event : events_) {
    if (!event.has_lost_commits || !can_revert(event.kind) || event.drive_uuid.empty()) continue;
    if (std::ranges::any_of(get_working_set(), [&](const BlockRange& block) {
          return is_excluded_case(block, {event.drive_uuid}, true);
        }))
      drive_uuids.insert(event.drive_uuid);
  }
  return drive_uuids;
}

bool DamageLog::has_kept_counter(const Event& event) const {
  return std::ranges::any_of(cluster_.targets, [&](const TargetNode& target) {
    const auto power_loss = power_loss_start_counts_.find(&target);
    return has_disk(target, event.disk) && (power_loss == power_loss_start_counts_.end() ||
                                            power_loss->second < event.get_start_count(target));
  });
}

// A change of the metadata is a write too. Its copies are the record in the store and the revision on the
// drives. An erased store, like a blank drive, is damaged but does not show earlier content.
bool DamageLog::is_metadata_change_lost() {
  if (events_.empty() || !is_metadata_replaced()) return false;
  const uint64_t revision = get_stored_revision();
  bool has_damaged_copy = false;
  bool has_reverted_copy = is_metadata_restored_;
  for (const Event& event : events_) {
    if (event.previous_image.metadata_revision <= revision) continue;
    if (has_kept_counter(event)) return false;
    has_damaged_copy = true;
    has_reverted_copy |= can_revert(event.kind) && event.image.can_open &&
                         event.image.metadata_revision < event.previous_image.metadata_revision;
  }
  return has_damaged_copy && has_reverted_copy &&
         std::ranges::none_of(cluster_.targets, [&](const TargetNode& target) {
           return std::ranges::any_of(target.disks, [&](const std::shared_ptr<Disk>& disk) {
             return get_image(*disk).can_open && get_image(*disk).metadata_revision > revision;
           });
         });
}

bool DamageLog::is_excluded_case() {
  if (is_metadata_change_lost()) return true;
  std::set<std::string> reverted_uuids;
  for (const Event& event : events_) {
    if (event.has_lost_commits && can_revert(event.kind)) reverted_uuids.insert(event.drive_uuid);
  }
  reverted_uuids.erase("");
  return !reverted_uuids.empty() && std::ranges::any_of(get_working_set(), [&](const BlockRange& block) {
    return is_excluded_case(block, reverted_uuids);
  });
}

}  // namespace twinblock::sim
