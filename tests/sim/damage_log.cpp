#include "sim/damage_log.h"

#include <ranges>

#include "base/checksum.h"
#include "protocol/group_record.h"
#include "protocol/volume_layout.h"

namespace twinblock::sim {
namespace {

// An absent key yields an empty record.
template <typename Record>
Record parse_record(const MetadataContent& content, const std::string& key) {
  const auto entry = content.find(key);
  Record record;
  TWINBLOCK_CHECK(entry == content.end() || record.ParseFromString(entry->second));
  return record;
}

std::vector<pb::StoredGroup> parse_groups(const MetadataContent& content) {
  std::vector<pb::StoredGroup> groups;
  for (const auto& [key, value] : content) {
    if (key.starts_with("group/")) groups.push_back(parse_record<pb::StoredGroup>(content, key));
  }
  return groups;
}

bool is_block_unchanged(const Disk& disk, const Disk& previous_disk, uint64_t offset_bytes) {
  std::array<std::byte, kBlockSize> data{};
  std::array<std::byte, kBlockSize> previous_data{};
  disk.read_bytes(offset_bytes, data);
  previous_disk.read_bytes(offset_bytes, previous_data);
  const auto unreadable_offset = disk.get_unreadable_offsets().lower_bound(offset_bytes);
  return data == previous_data &&
         unreadable_offset == disk.get_unreadable_offsets().lower_bound(offset_bytes + kBlockSize);
}

}  // namespace

void DamageLog::record_committed_epochs() {
  for (const pb::StoredGroup& group : parse_groups(cluster_.metadata.content)) {
    const pb::GroupRecord& record = group.active();
    committed_records_[GroupId{record.group_id()}].try_emplace(Epoch{record.epoch()}, record);
    commit_times_ns_.try_emplace({GroupId{record.group_id()}, Epoch{record.epoch()}},
                                 context_.get_elapsed_time().count());
    // A fence commits its start before it sends the repair requests, which a crash can then prevent.
    const uint32_t unfenced_epoch =
        record.epoch() + (std::ranges::all_of(record.replicas(), is_in_sync) ? 0 : 1);
    for (const pb::VolumeFence& fence : group.fence_history().volumes()) {
      if (fence.first_unfenced_epoch() == unfenced_epoch)
        context_.fence_repair_epochs[{GroupId{record.group_id()}, VolumeId{fence.volume_id()}}].insert(
            Epoch{record.epoch()});
    }
  }
}

int64_t DamageLog::get_commit_time_ns(GroupId group_id, Epoch epoch) const {
  const auto entry = commit_times_ns_.find({group_id, epoch});
  return entry == commit_times_ns_.end() ? history::kNever : entry->second;
}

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
  if ((drive_uuid.empty() || unidentified_disks_.contains(&disk)) &&
      std::exchange(uuid_change_counts_[&disk], disk.get_change_count()) != disk.get_change_count()) {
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

const DriveImage* DamageLog::find_image(const std::string& drive_uuid) {
  const std::vector<AttachedDisk> disks = find_disks(drive_uuid);
  return disks.size() == 1 ? &get_image(*disks.front().disk) : nullptr;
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

void DamageLog::record_damage(DamageKind kind, const Disk& previous_disk, const Disk& disk) {
  Event event{kind, get_drive_uuid(previous_disk), get_image(previous_disk)};
  event.disk = &disk;
  for (const auto& [group_id, records] : records_) event.epochs[group_id] = records.rbegin()->first;
  for (const pb::StoredGroup& group : parse_groups(cluster_.metadata.content)) {
    Epoch& epoch = event.epochs[GroupId{group.active().group_id()}];
    epoch = std::max(epoch, Epoch{group.last_epoch()});
  }
  for (const TargetNode& target : cluster_.targets) event.start_counts[&target] = target.get_start_count();
  const DriveImage& image = event.image = get_image(disk);
  for (const auto& [block, offset_bytes] : event.previous_image.data_offsets) {
    if ((kind == DamageKind::kCorruption || kind == DamageKind::kZeroing) && !image.can_open &&
        !is_block_unchanged(disk, previous_disk, offset_bytes))
      event.corrupted_blocks.insert(block);
  }
  if (kind == DamageKind::kCorruption || kind == DamageKind::kZeroing) {
    std::vector<uint64_t> offsets(disk.get_unreadable_offsets().begin(), disk.get_unreadable_offsets().end());
    std::ranges::set_difference(disk.list_written_pages(), disk.list_unchanged_pages(previous_disk),
                                std::back_inserter(offsets));
    std::array<std::byte, kBlockSize> page{};
    for (const uint64_t offset_bytes : offsets) {
      previous_disk.read_bytes(offset_bytes / kBlockSize * kBlockSize, page);
      event.page_checksums.insert(compute_crc32c(page));
    }
  }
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
  uuid_change_counts_.erase(&disk);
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
  replacement_time_ns_ = context_.get_elapsed_time().count();
  cluster_.metadata.content = std::move(content);
  for (Event& event : events_) event.witnessed_incarnation.reset();
  sealed_start_counts_.clear();
}

bool DamageLog::try_replace_metadata(MetadataContent content) {
  auto state = std::tie(replaced_revision_, replacement_time_ns_, is_metadata_restored_,
                        cluster_.metadata.content, events_, sealed_start_counts_);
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

bool DamageLog::was_corrupted(const BlockRange& block) {
  // Data precedes its log record, so the image of an event can lack the write whose data it has hit.
  const auto has_hit_stored_data = [&](const Event& event) {
    return std::ranges::any_of(find_disks(event.drive_uuid), [&](const AttachedDisk& attached_disk) {
      const DriveImage& image = get_image(*attached_disk.disk);
      const auto run = image.runs.find(block);
      return run != image.runs.end() && run->second.has_flag(kRunDamaged) &&
             event.page_checksums.contains(run->second.checksum);
    });
  };
  return std::ranges::any_of(events_, [&](const Event& event) {
    // The image omits a commit whose log entries were hit, but a running target can still checkpoint them.
    const bool is_commit_damaged =
        event.kind != DamageKind::kRestore && shows_older_version(event.image, event.previous_image, block);
    return event.kind != DamageKind::kErasure &&
           find_serving_replica(block.segment.group_id, event.drive_uuid) != nullptr &&
           (!event.image.can_open || !event.image.is_intact(block) || is_commit_damaged ||
            has_hit_stored_data(event));
  });
}

bool DamageLog::was_data_corrupted(const std::string& drive_uuid, const BlockRange& block,
                                   Version version) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return event.drive_uuid == drive_uuid && event.previous_image.is_intact(block) &&
           !event.image.is_intact(block) && event.image.find_version(block) == version;
  });
}

bool DamageLog::was_data_corrupted_with_log(const std::string& drive_uuid, const BlockRange& block) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return event.drive_uuid == drive_uuid && event.corrupted_blocks.contains(block);
  });
}

size_t DamageLog::count_corruptions_with_log(const BlockRange& block) const {
  return std::ranges::count_if(events_,
                               [&](const Event& event) { return event.corrupted_blocks.contains(block); });
}

bool DamageLog::was_map_corrupted(const std::string& drive_uuid, const BlockRange& block) const {
  return std::ranges::any_of(events_, [&](const Event& event) {
    return event.drive_uuid == drive_uuid && event.kind != DamageKind::kErasure &&
           !event.image.find_version(block);
  });
}

bool DamageLog::was_map_corrupted_under_torn_block(GroupId group_id, const std::string& drive_uuid) const {
  return std::ranges::any_of(list_open_events(group_id, drive_uuid), [&](const Event* event) {
    return std::ranges::any_of(event->image.torn_suspect_blocks, [&](const BlockRange& block) {
      return block.segment.group_id == group_id && !event->previous_image.torn_suspect_blocks.contains(block);
    });
  });
}

}  // namespace twinblock::sim
