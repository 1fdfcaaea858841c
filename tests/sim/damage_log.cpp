#include "sim/damage_log.h"

#include <ranges>

#include "protocol/group_record.h"
#include "protocol/volume_layout.h"

namespace twinblock::sim {
namespace {

bool can_revert(DamageKind kind) { return kind == DamageKind::kZeroing || kind == DamageKind::kRestore; }

// An unreadable `previous_image` may have had any version.
bool shows_older_version(const DriveImage& image, const DriveImage& previous_image, const BlockRange& block) {
  const std::optional<Version> version = image.find_version(block);
  const std::optional<Version> previous_version = previous_image.find_version(block);
  return version && (!previous_version || *version < *previous_version);
}

bool shows_older_epoch(const DriveImage& image, const DriveImage& previous_image, GroupId group_id) {
  return image.installed_epochs.contains(group_id) && previous_image.installed_epochs.contains(group_id) &&
         image.installed_epochs.at(group_id) < previous_image.installed_epochs.at(group_id);
}

// An absent key yields an empty record.
template <typename Record>
Record parse_record(const MetadataContent& content, const std::string& key) {
  const auto entry = content.find(key);
  Record record;
  TWINBLOCK_CHECK(entry == content.end() || record.ParseFromString(entry->second));
  return record;
}

bool has_disk(const TargetNode& target, const Disk* disk) {
  return std::ranges::any_of(target.disks,
                             [&](const std::shared_ptr<Disk>& other) { return other.get() == disk; });
}

}  // namespace

void DamageLog::add_to_working_set(const pb::VolumeRecord& volume) {
  std::vector<BlockRange>& blocks = volume_blocks_[volume.volume_id()];
  const uint64_t block_count =
      std::min(context_.scenario.workload.block_count, volume.size_bytes() / kBlockSize);
  if (blocks.size() >= block_count) return;
  const VolumeLayout layout(volume);
  while (blocks.size() < block_count) {
    const BlockRange block = working_set_.emplace_back(layout.locate_blocks(blocks.size(), 1));
    blocks.push_back(block);
    for (Event& event : events_) {
      for (DriveImage* image : {&event.previous_image, &event.image})
        image->runs[block] = {.flags = kRunZero};
    }
  }
  std::ranges::sort(working_set_);
  images_.clear();
}

void DamageLog::update_working_set() {
  for (const VolumeScenario& scenario : context_.scenario.volumes) {
    const auto volume = cluster_.volumes.find(scenario.name);
    if (volume == cluster_.volumes.end()) continue;
    const uint64_t volume_id = volume->second.volume_id();
    if (volume_blocks_[volume_id].size() == context_.scenario.workload.block_count) continue;
    const auto stored =
        parse_record<pb::StoredVolume>(cluster_.metadata.content, fmt::format("volume/{}", volume_id));
    if (stored.state().volume().uuid() == volume->second.uuid()) add_to_working_set(stored.state().volume());
  }
}

const BlockRange* DamageLog::find_block(const history::Operation& operation) const {
  const auto blocks = volume_blocks_.find(operation.volume_id);
  return blocks == volume_blocks_.end() || operation.block_index >= blocks->second.size()
             ? nullptr
             : &blocks->second[operation.block_index];
}

std::vector<BlockRange> DamageLog::list_blocks(GroupId group_id) {
  std::vector<BlockRange> blocks = get_working_set();
  std::erase_if(blocks, [&](const BlockRange& block) { return block.segment.group_id != group_id; });
  return blocks;
}

const std::string& DamageLog::get_drive_uuid(const Disk& disk) {
  std::string& drive_uuid = drive_uuids_[disk.shared_from_this()];
  // A target formats a drive again if zeroing has made it look blank.
  if (drive_uuid.empty() || unidentified_disks_.contains(&disk)) {
    if (std::string stored_uuid = read_drive_uuid(disk); !stored_uuid.empty()) {
      drive_uuid = std::move(stored_uuid);
      // A power loss can undo an interrupted formatting, and the next one assigns another UUID.
      unidentified_disks_.insert(&disk);
      if (read_drive_uuid(disk, Disk::PowerLoss::kLoseAll) == drive_uuid) unidentified_disks_.erase(&disk);
    }
  }
  return drive_uuid;
}

const DriveImage& DamageLog::get_image(const Disk& disk) {
  CachedImage& entry = images_[disk.shared_from_this()];
  if (std::exchange(entry.change_count, disk.get_change_count()) == disk.get_change_count())
    return entry.image;
  entry.durable_image.reset();
  entry.image = read_drive_image(disk, get_working_set());
  if (!entry.image.can_open) {
    // A power loss can still take the unsynced successor of a damaged log record, and the store then opens.
    entry.image = read_drive_image(disk, get_working_set(), Disk::PowerLoss::kLoseAll);
    entry.image.can_open = false;
  }
  return entry.image;
}

std::vector<DamageLog::AttachedDisk> DamageLog::find_disks(const std::string& drive_uuid) {
  std::vector<AttachedDisk> disks;
  for (const TargetNode& target : cluster_.targets) {
    const auto add_disk = [&](const std::shared_ptr<Disk>& disk) {
      if (disk && get_drive_uuid(*disk) == drive_uuid) disks.push_back({&target, disk.get()});
    };
    std::ranges::for_each(target.disks, add_disk);
    add_disk(target.extra_disk);
  }
  return disks;
}

const TargetNode& DamageLog::get_target(const pb::Replica& replica) const {
  return *std::ranges::find(cluster_.targets, replica.target_name(), &Node::get_name);
}

pb::StoredDrive DamageLog::get_stored_drive(const std::string& drive_uuid) const {
  return parse_record<pb::StoredDrive>(cluster_.metadata.content, "drive/" + drive_uuid);
}

pb::StoredGroup DamageLog::get_stored_group(GroupId group_id) const {
  return parse_record<pb::StoredGroup>(cluster_.metadata.content,
                                       fmt::format("group/{}", to_integer(group_id)));
}

pb::StoredVoters DamageLog::get_stored_voters() const {
  return parse_record<pb::StoredVoters>(cluster_.metadata.content, "voters");
}

uint64_t DamageLog::get_stored_revision() const {
  // A commit writes this key last.
  return parse_record<pb::StoredRevision>(cluster_.metadata.content, "revision").revision();
}

std::optional<uint64_t> DamageLog::find_witnessed_incarnation(const Event& event) const {
  const pb::StoredDrive stored = get_stored_drive(event.drive_uuid);
  if (!event.image.can_open || event.image.commit_sequence >= stored.commit_sequence() ||
      get_stored_revision() < replaced_revision_)
    return std::nullopt;
  return stored.incarnation();
}

void DamageLog::record_damage(DamageKind kind, const Disk& previous_disk, const Disk& disk,
                              const TargetNode* clone_target) {
  Event event{kind, get_drive_uuid(previous_disk), get_image(previous_disk)};
  event.disk = &disk;
  event.clone_target = clone_target;
  for (const auto& [group_id, records] : records_) event.epochs[group_id] = records.rbegin()->first;
  for (const auto& [key, value] : cluster_.metadata.content) {
    if (!key.starts_with("group/")) continue;
    const auto group = parse_record<pb::StoredGroup>(cluster_.metadata.content, key);
    Epoch& epoch = event.epochs[GroupId{group.active().group_id()}];
    epoch = std::max(epoch, Epoch{group.last_epoch()});
  }
  for (const TargetNode& target : cluster_.targets) event.start_counts[&target] = target.get_start_count();
  const DriveImage& image = event.image = get_image(disk);
  // A zeroed header can hide the unknown tail that an earlier fault has left.
  const bool hides_unknown_tail = kind == DamageKind::kZeroing && has_damage(event.drive_uuid) &&
                                  image.discarded_record_count < event.previous_image.discarded_record_count;
  event.has_lost_commits = kind == DamageKind::kRestore || hides_unknown_tail ||
                           !event.previous_image.can_open ||
                           image.commit_sequence < event.previous_image.commit_sequence;
  // A checkpoint that is not yet durable can hide a zeroed log header.
  if (kind == DamageKind::kZeroing && !event.has_lost_commits) {
    event.has_lost_commits = read_drive_image(disk, {}, Disk::PowerLoss::kLoseAll).commit_sequence <
                             read_drive_image(previous_disk, {}, Disk::PowerLoss::kLoseAll).commit_sequence;
  }
  event.witnessed_incarnation = find_witnessed_incarnation(event);
  spdlog::info("the commit sequence of {} ({}) changes from {} to {}{}", disk.get_path(), event.drive_uuid,
               event.previous_image.commit_sequence, image.commit_sequence,
               image.can_open ? "" : ", and its store does not open");
  events_.push_back(event);
  // The image may be that of a drive which was erased earlier.
  if (kind != DamageKind::kRestore || get_drive_uuid(disk) == event.drive_uuid) return;
  event.drive_uuid = get_drive_uuid(disk);
  event.previous_image = {};
  event.witnessed_incarnation = find_witnessed_incarnation(event);
  events_.push_back(std::move(event));
}

bool DamageLog::try_change(const std::function<void()>& change, const std::function<void()>& undo) {
  change();
  if (!is_excluded_case()) return true;
  spdlog::info("the fault is withdrawn: it would produce the excluded case");
  context_.count_event("total.withdrawn_faults");
  undo();
  return false;
}

std::shared_ptr<Disk> DamageLog::damage_disk(DamageKind kind, Disk& disk,
                                             const std::function<void()>& change) {
  std::shared_ptr<Disk> previous_disk = copy_disk(disk);
  drive_uuids_[previous_disk] = get_drive_uuid(disk);
  change();
  // A running target keeps the identity of a drive whose superblocks are corrupted.
  if (kind == DamageKind::kRestore || kind == DamageKind::kErasure)
    drive_uuids_.erase(disk.shared_from_this());
  unidentified_disks_.insert(&disk);
  record_damage(kind, *previous_disk, disk);
  return previous_disk;
}

bool DamageLog::try_damage_disk(DamageKind kind, Disk& disk, const std::function<void()>& change) {
  std::shared_ptr<Disk> previous_disk;
  return try_change([&] { previous_disk = damage_disk(kind, disk, change); },
                    [&, event_count = events_.size()] {
                      events_.resize(event_count);
                      disk.restore(*previous_disk);
                      drive_uuids_[disk.shared_from_this()] = drive_uuids_.at(previous_disk);
                      unidentified_disks_.insert(&disk);
                    });
}

bool DamageLog::try_record_power_loss(const TargetNode& target) {
  uint64_t& start_count = power_loss_start_counts_[&target];
  return try_change([&] { start_count = target.get_start_count(); },
                    [&, previous_count = start_count] { start_count = previous_count; });
}

void DamageLog::replace_metadata(MetadataContent content) {
  replaced_revision_ = std::max(replaced_revision_.value_or(0), get_stored_revision());
  is_metadata_restored_ = !content.empty();
  cluster_.metadata.content = std::move(content);
  for (Event& event : events_) event.witnessed_incarnation.reset();
  sealed_start_counts_.clear();
}

bool DamageLog::try_replace_metadata(MetadataContent content) {
  auto state = std::tie(replaced_revision_, is_metadata_restored_, cluster_.metadata.content, events_,
                        sealed_start_counts_);
  const auto previous_state = std::apply([](const auto&... values) { return std::tuple(values...); }, state);
  return try_change([&] { replace_metadata(std::move(content)); }, [&] { state = previous_state; });
}

void DamageLog::record_seal(const TargetNode& target) {
  const auto is_seal = [&](const pb::CommitWitness& witness) {
    return witness.is_final() &&
           target.has_started_since(target.get_start_count() - 1, witness.incarnation());
  };
  const auto is_sealed = [&](const std::shared_ptr<Disk>& disk) {
    const pb::StoredDrive stored = get_stored_drive(get_drive_uuid(*disk));
    return std::ranges::any_of(stored.witnesses(), is_seal);
  };
  if (std::ranges::all_of(target.disks, is_sealed)) sealed_start_counts_[&target] = target.get_start_count();
}

bool DamageLog::has_damage(const std::string& drive_uuid) const {
  return std::ranges::count(events_, drive_uuid, &Event::drive_uuid) > 0;
}

bool DamageLog::was_log_truncated(const std::string& drive_uuid, uint64_t commit_sequence) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return event.drive_uuid == drive_uuid && event.kind == DamageKind::kZeroing && event.has_lost_commits &&
           event.image.commit_sequence == commit_sequence;
  });
}

bool DamageLog::has_lost_drive(const TargetNode& target) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return (event.has_lost_commits || event.kind == DamageKind::kErasure) && has_disk(target, event.disk);
  });
}

const pb::Replica* DamageLog::find_serving_replica(GroupId group_id, const std::string& drive_uuid) const {
  const pb::Replica* last_replica = nullptr;
  if (!records_.contains(group_id)) return nullptr;
  for (const auto& [epoch, record] : records_.at(group_id)) {
    const pb::Replica* replica = find_replica(record, drive_uuid);
    if (replica != nullptr && record.phase() == pb::GROUP_PHASE_SERVING) last_replica = replica;
  }
  return last_replica;
}

bool DamageLog::has_witness(GroupId group_id, const std::string& drive_uuid) const {
  const pb::Replica* replica = find_serving_replica(group_id, drive_uuid);
  return replica != nullptr && has_witness(*replica);
}

bool DamageLog::has_witness(const pb::Replica& replica) const {
  const TargetNode& target = get_target(replica);
  const auto has_started_since = [&](uint64_t start_count) {
    return target.has_started_since(start_count, replica.incarnation());
  };
  const auto power_loss = power_loss_start_counts_.find(&target);
  const auto seal = sealed_start_counts_.find(&target);
  return power_loss == power_loss_start_counts_.end() || has_started_since(power_loss->second) ||
         (seal != sealed_start_counts_.end() && has_started_since(seal->second - 1) &&
          !has_started_since(seal->second));
}

// An incarnation that has rejoined after `event` never had the lost commits, so its witness does not count.
bool DamageLog::has_witness(const Event& event, GroupId group_id) const {
  if (!records_.contains(group_id)) return false;
  for (const auto& [epoch, record] : records_.at(group_id) | std::views::reverse) {
    const pb::Replica* replica = find_replica(record, event.drive_uuid);
    if (replica == nullptr || record.phase() != pb::GROUP_PHASE_SERVING) continue;
    const TargetNode& target = get_target(*replica);
    if (!target.has_started_since(event.get_start_count(target), replica->incarnation()))
      return event.witnessed_incarnation == replica->incarnation() || has_witness(*replica);
  }
  return has_witness(group_id, event.drive_uuid);
}

// The drive has been in_sync in a later incarnation, or the group has been whole without it.
bool DamageLog::has_caught_up(const Event& event, GroupId group_id) const {
  if (!event.epochs.contains(group_id)) return true;
  if (!records_.contains(group_id)) return false;
  const auto& records = records_.at(group_id);
  return std::any_of(records.lower_bound(event.epochs.at(group_id)), records.end(), [&](const auto& entry) {
    const pb::GroupRecord& record = entry.second;
    if (record.phase() != pb::GROUP_PHASE_SERVING) return false;
    const pb::Replica* replica = find_replica(record, event.drive_uuid);
    if (replica == nullptr)
      return std::ranges::count_if(record.replicas(), is_in_sync) >= record.copy_count();
    const TargetNode& target = get_target(*replica);
    return is_in_sync(*replica) &&
           target.has_started_since(event.get_start_count(target), replica->incarnation());
  });
}

std::vector<const DamageLog::Event*> DamageLog::list_open_events(GroupId group_id,
                                                                 const std::string& drive_uuid) const {
  std::vector<const Event*> events;
  for (const Event& event : events_) {
    if (event.drive_uuid == drive_uuid && !has_caught_up(event, group_id)) events.push_back(&event);
  }
  return events;
}

bool DamageLog::has_lost_commits(GroupId group_id, const std::string& drive_uuid) const {
  return std::ranges::any_of(list_open_events(group_id, drive_uuid), &Event::has_lost_commits);
}

bool DamageLog::has_ever_lost_commits(GroupId group_id) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return event.has_lost_commits && event.kind != DamageKind::kErasure &&
           find_serving_replica(group_id, event.drive_uuid) != nullptr;
  });
}

bool DamageLog::is_restored(GroupId group_id, const std::string& drive_uuid) const {
  return std::ranges::count(list_open_events(group_id, drive_uuid), DamageKind::kRestore, &Event::kind) > 0;
}

bool DamageLog::is_reverted(GroupId group_id, const std::string& drive_uuid) const {
  return std::ranges::any_of(list_open_events(group_id, drive_uuid), [](const Event* event) {
    return event->has_lost_commits && can_revert(event->kind);
  });
}

bool DamageLog::has_lost_version(const Disk& disk, const BlockRange& block) {
  const pb::Replica* replica = find_serving_replica(block.segment.group_id, get_drive_uuid(disk));
  const bool is_syncing = replica != nullptr && !is_in_sync(*replica);
  return std::ranges::any_of(
      list_open_events(block.segment.group_id, get_drive_uuid(disk)),
      [&](const Event* event) {  // A running target may have cached a map page that was damaged later.
        const bool is_known = get_image(disk).find_version(block).has_value() || event->disk != &disk;
        const DriveImage& image = is_known ? get_image(disk) : event->image;
        // The lost commit has replaced the mark of a rejoin (E5).
        const bool is_suspect_again = is_syncing && event->has_lost_commits && image.can_open &&
                                      !image.find_version(block) && event->previous_image.find_version(block);
        return is_suspect_again || shows_older_version(image, event->previous_image, block);
      });
}

std::optional<Version> DamageLog::find_highest_version(const BlockRange& block) {
  const auto is_unacknowledged_write = [&](const history::Operation& operation) {
    const BlockRange* other = find_block(operation);
    return other != nullptr && *other == block && operation.kind != history::OperationKind::kRead &&
           history::is_indeterminate(operation.outcome);
  };
  // The image lacks a commit whose log entries were hit, also one that was still being written.
  const auto may_hide_commit = [&](const Event& event) {
    return (event.kind == DamageKind::kCorruption || event.kind == DamageKind::kZeroing) &&
           find_serving_replica(block.segment.group_id, event.drive_uuid) != nullptr;
  };
  if (std::ranges::any_of(events_, may_hide_commit) &&
      std::ranges::any_of(context_.get_operations(), is_unacknowledged_write))
    return std::nullopt;
  std::optional<Version> version;
  for (const Event& event : events_) version = std::max(version, event.previous_image.find_version(block));
  for (const TargetNode& target : cluster_.targets) {
    for (const std::shared_ptr<Disk>& disk : target.disks)
      version = std::max(version, get_image(*disk).find_version(block));
  }
  return version;
}

bool DamageLog::was_corrupted(const BlockRange& block) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    // The image omits a commit whose log entries were hit, but a running target can still checkpoint them.
    const bool is_commit_damaged =
        event.kind != DamageKind::kRestore && shows_older_version(event.image, event.previous_image, block);
    return event.kind != DamageKind::kErasure &&
           find_serving_replica(block.segment.group_id, event.drive_uuid) != nullptr &&
           (!event.image.can_open || !event.image.is_intact(block) || is_commit_damaged);
  });
}

bool DamageLog::was_data_corrupted(const std::string& drive_uuid, const BlockRange& block,
                                   Version version) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return event.drive_uuid == drive_uuid && event.previous_image.is_intact(block) &&
           !event.image.is_intact(block) && event.image.find_version(block) == version;
  });
}

bool DamageLog::was_map_corrupted(const std::string& drive_uuid, const BlockRange& block) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return event.drive_uuid == drive_uuid && !event.image.find_version(block);
  });
}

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
  const pb::Replica* replica = find_serving_replica(group_id, drive_uuid);
  bool has_reverted = false;
  bool is_witnessed = false;
  for (const Event* event : list_open_events(group_id, drive_uuid)) {
    // A clone that has not served the group does not make its original an old image.
    const bool is_unused_clone =
        event->clone_target != nullptr && replica != nullptr && event->clone_target != &get_target(*replica);
    if (!event->has_lost_commits || is_unused_clone) continue;
    has_reverted |= can_revert(event->kind);
    is_witnessed = has_witness(*event, group_id);
  }
  if (is_witnessed) return CopyState::kLostWithWitness;
  return has_reverted ? CopyState::kReverted : CopyState::kDamaged;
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

// Its data may be damaged, but a witness shows that no power loss has torn it.
bool DamageLog::has_witnessed_version(const std::string& drive_uuid, const BlockRange& block) {
  const GroupId group_id = block.segment.group_id;
  const std::vector<AttachedDisk> disks = find_disks(drive_uuid);
  // No event shows the damage of a map page whose checkpoint was still being written.
  return disks.size() == 1 && get_image(*disks.front().disk).find_version(block) &&
         !was_map_corrupted(drive_uuid, block) && !has_lost_commits(group_id, drive_uuid) &&
         has_witness(group_id, drive_uuid);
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
