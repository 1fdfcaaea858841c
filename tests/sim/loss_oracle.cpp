#include "sim/loss_oracle.h"

#include <ranges>

#include "protocol/group_record.h"
#include "protocol/volume_layout.h"

namespace twinblock::sim {

// The manager may have committed an epoch that has reached none of its replicas.
pb::GroupRecord LossOracle::get_record(GroupId group_id) const {
  const ActiveRecords& records = damage_.get_active_records();
  pb::GroupRecord record = damage_.get_stored_group(group_id).active();
  if (records.contains(group_id) && records.at(group_id).rbegin()->first > Epoch{record.epoch()})
    record = records.at(group_id).rbegin()->second;
  return record;
}

std::vector<pb::Replica> LossOracle::list_past_replicas(GroupId group_id) const {
  std::vector<pb::Replica> replicas;
  if (!damage_.get_active_records().contains(group_id)) return replicas;
  for (const auto& [epoch, record] : damage_.get_active_records().at(group_id))
    replicas.insert(replicas.end(), record.replicas().begin(), record.replicas().end());
  return replicas;
}

// Null if the drive is erased, or its target never returns.
const Disk* LossOracle::find_disk(const pb::Replica& replica) {
  const Disk* result = nullptr;
  for (const auto& [target, disk] : damage_.find_disks(replica.drive_uuid())) {
    if (!target->is_destroyed && (result == nullptr || target->get_name() == replica.target_name()))
      result = disk;
  }
  return result;
}

bool LossOracle::is_missing(GroupId group_id, const pb::Replica& replica) {
  const Disk* disk = find_disk(replica);
  return disk == nullptr || damage_.has_lost_commits(group_id, replica.drive_uuid()) ||
         (damage_.has_damage(replica.drive_uuid()) && !damage_.get_image(*disk).can_open);
}

// The incarnation that has merged needs one too, because it has stored what it copied.
bool LossOracle::has_witnesses(GroupId group_id, const pb::Replica& replica) const {
  // Only the metadata names the serving incarnation during a merge.
  if (damage_.is_metadata_replaced() && get_record(group_id).phase() == pb::GROUP_PHASE_MERGING) return false;
  // It may have completed an earlier merge epoch, in an incarnation between those two.
  const pb::StoredGroup stored = damage_.get_stored_group(group_id);
  for (const pb::StoredAssignment& assignment : stored.assignments()) {
    if (assignment.drive_uuid() != replica.drive_uuid() || assignment.serving_incarnation() == 0) continue;
    pb::Replica merged_replica = replica;
    merged_replica.set_incarnation(assignment.serving_incarnation());
    if (!damage_.has_witness(merged_replica)) return false;
  }
  return damage_.has_witness(group_id, replica.drive_uuid()) && damage_.has_witness(replica);
}

bool LossOracle::has_unknown_tail(GroupId group_id, const pb::Replica& replica) {
  const pb::Replica* serving_replica = damage_.find_serving_replica(group_id, replica.drive_uuid());
  const TargetNode& target = *std::ranges::find(cluster_.targets, replica.target_name(), &Node::get_name);
  const bool has_stayed_up =
      serving_replica != nullptr && target.is_running() &&
      target.has_started_since(target.get_start_count() - 1, serving_replica->incarnation());
  return !has_stayed_up && damage_.has_damage(replica.drive_uuid()) &&
         damage_.get_image(*find_disk(replica)).discarded_record_count > 0;
}

// It has a version for each write that it has answered, although the data may be damaged.
bool LossOracle::is_complete(GroupId group_id, const pb::Replica& replica) {
  if (is_missing(group_id, replica) || has_unknown_tail(group_id, replica)) return false;
  return !damage_.has_damage(replica.drive_uuid()) ||
         std::ranges::all_of(damage_.list_blocks(group_id), [&](const BlockRange& block) {
           return damage_.get_image(*find_disk(replica)).find_version(block) &&
                  !damage_.was_map_corrupted(replica.drive_uuid(), block);
         });
}

// Searches the replicas of the epochs since the group was last whole, because earlier ones are deleted.
std::set<std::string> LossOracle::find_settled_copies(const BlockRange& block, Version version) {
  std::set<std::string> drive_uuids;
  for (const auto& [epoch, record] : damage_.get_active_records().at(block.segment.group_id)) {
    if (std::ranges::count_if(record.replicas(), is_in_sync) >= record.copy_count()) drive_uuids.clear();
    for (const pb::Replica& replica : record.replicas()) drive_uuids.insert(replica.drive_uuid());
  }
  std::erase_if(drive_uuids, [&](const std::string& drive_uuid) {
    const auto disks = damage_.find_disks(drive_uuid);
    if (disks.size() != 1) return true;
    const DriveImage image = read_drive_image(*disks.front().disk, {&block, 1}, Disk::PowerLoss::kLoseAll);
    return !image.is_intact(block) || image.find_version(block) != version ||
           image.runs.at(block).has_flag(kRunUnsettled);
  });
  return drive_uuids;
}

// A write that reaches only a syncing replica replaces its copy of `version`, and a rejoin then drops it
// (E5).
bool LossOracle::is_overwritten(const BlockRange& block, Version version, const std::string& drive_uuid) {
  const auto disks = damage_.find_disks(drive_uuid);
  if (disks.size() != 1) return false;
  const DriveImage& image = damage_.get_image(*disks.front().disk);
  return image.find_version(block) > version && image.runs.at(block).has_flag(kRunUnsettled);
}

// A replica that merges without a witness lists the writes that are corrupted or do not fit as torn (R7).
bool LossOracle::may_have_omitted_blocks(GroupId group_id, const pb::Replica& replica) const {
  const TargetNode& target = *std::ranges::find(cluster_.targets, replica.target_name(), &Node::get_name);
  return (damage_.has_lost_power(target) || damage_.is_metadata_replaced()) &&
         (scenario_.has_small_drives ||
          std::ranges::any_of(damage_.list_blocks(group_id),
                              std::bind_front(&DamageLog::was_corrupted, &damage_)));
}

bool LossOracle::lacks_mirrored_data(const BlockRange& block) {
  const pb::GroupRecord record = get_record(block.segment.group_id);
  std::set<std::optional<Version>> intact_versions;
  bool has_damaged_member = false;
  for (const pb::Replica& replica : record.replicas()) {
    const Disk* disk = find_disk(replica);
    if (disk == nullptr) continue;
    const DriveImage& image = damage_.get_image(*disk);
    intact_versions.insert(image.is_intact(block) ? image.find_version(block) : std::nullopt);
    has_damaged_member |= damage_.has_damage(replica.drive_uuid());
  }
  return has_damaged_member && intact_versions.size() > 1;
}

// The former replicas that have repaired a block are deleted, so they cannot repair it a second time.
void LossOracle::record_repaired_blocks(const pb::GroupRecord& record) {
  for (const auto& [block, versions] : damaged_blocks_) {
    if (block.segment.group_id != GroupId{record.group_id()}) continue;
    for (const pb::Replica& replica : record.replicas()) {
      const Disk* disk = is_in_sync(replica) ? find_disk(replica) : nullptr;
      if (disk == nullptr) continue;
      const DriveImage& image = damage_.get_image(*disk);
      if (image.is_intact(block) && versions.contains(image.find_version(block)))
        repaired_blocks_.insert(block);
    }
  }
}

// A copy reads no block whose version the destination has (R2). If each member's own data is corrupted, the
// group can therefore become whole and lose its former replicas before any target finds the damage. The
// same holds for a member that keeps running on a drive whose log a fault has cut.
bool LossOracle::may_have_undetected_damage(const pb::GroupRecord& record, const BlockRange& block,
                                            Version version) {
  const auto is_damaged_member = [&](const pb::Replica& replica) {
    const bool has_damaged_log = find_disk(replica) != nullptr && is_missing(block.segment.group_id, replica);
    return is_in_sync(replica) &&
           (has_damaged_log || damage_.was_data_corrupted(replica.drive_uuid(), block, version));
  };
  return std::ranges::count_if(record.replicas(), is_damaged_member) >= record.copy_count();
}

// No image shows the corruption of data that a checkpoint is still moving. The damage may then first appear
// in the epoch that promotes `replica`, which has copied the version without data (R8).
bool LossOracle::has_copied_damaged_drives(const pb::GroupRecord& record, const pb::Replica& replica) const {
  const auto& records = damage_.get_committed_records().at(GroupId{record.group_id()});
  const auto entry = records.lower_bound(Epoch{record.epoch()});
  if (entry == records.begin()) return false;
  const pb::GroupRecord& previous = std::prev(entry)->second;
  const auto is_damaged_source = [&](const pb::Replica& source) {
    return damage_.has_damage(source.drive_uuid()) && find_replica(record, source.drive_uuid()) != nullptr;
  };
  return previous.phase() == pb::GROUP_PHASE_SERVING &&
         find_replica(previous, replica.drive_uuid()) != nullptr &&
         std::ranges::all_of(previous.replicas() | std::views::filter(is_in_sync), is_damaged_source);
}

// A replica whose store would not open again counts as missing, but serves until its target stops.
void LossOracle::record_blocks_corrupted_with_log(const pb::GroupRecord& record) {
  for (const BlockRange& block : damage_.list_blocks(GroupId{record.group_id()})) {
    const auto lacks_block = [&](const pb::Replica& replica) {
      return !is_in_sync(replica) || damage_.was_data_corrupted_with_log(replica.drive_uuid(), block);
    };
    if (!record.replicas().empty() && std::ranges::all_of(record.replicas(), lacks_block)) {
      Corruption& corruption = blocks_corrupted_with_log_[block];
      const size_t fault_count = damage_.count_corruptions_with_log(block);
      if (corruption.fault_count != fault_count)
        corruption = {fault_count, context_.get_elapsed_time().count()};
    }
  }
}

void LossOracle::end_corruptions_with_log(const pb::GroupRecord& record) {
  const GroupId group_id{record.group_id()};
  for (auto& [block, corruption] : blocks_corrupted_with_log_) {
    const auto has_block = [&](const pb::Replica& replica) {
      return is_in_sync(replica) && !is_missing(group_id, replica) &&
             damage_.get_image(*find_disk(replica)).is_intact(block);
    };
    if (block.segment.group_id == group_id && std::ranges::any_of(record.replicas(), has_block))
      corruption.end_ns = std::min(corruption.end_ns, context_.get_elapsed_time().count());
  }
}

// Whether `operation` began before the block was repaired or overwritten.
bool LossOracle::is_corrupted_with_log(const history::Operation& operation, const BlockRange& block) const {
  const auto entry = blocks_corrupted_with_log_.find(block);
  if (entry == blocks_corrupted_with_log_.end() || entry->second.end_ns < operation.invoke_ns) return false;
  return std::ranges::none_of(context_.get_operations(), [&](const history::Operation& other) {
    return other.volume_id == operation.volume_id && other.block_index == operation.block_index &&
           !needs_block_content(other) && other.outcome == history::Outcome::kOk &&
           other.invoke_ns > entry->second.start_ns && other.response_ns < operation.invoke_ns;
  });
}

void LossOracle::inspect_group(const pb::GroupRecord& record) {
  const GroupId group_id{record.group_id()};
  if (record.phase() == pb::GROUP_PHASE_MERGING) {
    merge_end_times_ns_[group_id] = history::kNever;
  } else if (const auto entry = merge_end_times_ns_.find(group_id); entry != merge_end_times_ns_.end()) {
    entry->second = std::min(entry->second, context_.get_time_ns());
  }
  EpochStart& start = last_epoch_starts_[group_id];
  const bool is_new_epoch = start.epoch != record.epoch();
  if (is_new_epoch) start = {record.epoch(), context_.get_elapsed_time().count()};
  rejoin_check_.inspect_record(record);
  hidden_block_check_.inspect_record(record);
  lost_version_check_.inspect_record(record);
  record_repaired_blocks(record);
  end_corruptions_with_log(record);
  std::vector<const Disk*> disks;
  bool are_all_damaged = true;
  bool has_faultless_drive = false;
  for (const pb::Replica& replica : record.replicas()) {
    if (!is_in_sync(replica) || is_missing(group_id, replica)) continue;
    const Disk* disk = find_disk(replica);
    const bool is_damaged = damage_.has_damage(replica.drive_uuid()) ||
                            (is_new_epoch && has_copied_damaged_drives(record, replica));
    if (!is_damaged) {
      if (!may_have_omitted_blocks(group_id, replica)) return;
      has_faultless_drive = true;
    }
    if (has_unknown_tail(group_id, replica) && is_damaged) continue;
    are_all_damaged &= is_damaged;
    disks.push_back(disk);
  }
  if (disks.empty()) {
    record_blocks_corrupted_with_log(record);
    return record_group_loss(group_id);
  }
  for (const BlockRange& block : damage_.list_blocks(group_id)) {
    // Corruption explains only the block that it hit.
    if (has_faultless_drive && !scenario_.has_small_drives && !damage_.was_corrupted(block)) continue;
    std::set<std::optional<Version>> damaged_versions;
    size_t intact_count = 0;
    bool has_reliable_copy = false;
    for (const Disk* disk : disks) {
      const DriveImage& image = damage_.get_image(*disk);
      if (image.is_intact(block)) {
        ++intact_count;
        has_reliable_copy |= image.discarded_record_count == 0;
      } else {
        damaged_versions.insert(image.find_version(block));
      }
    }
    if (damaged_versions.empty() || has_reliable_copy) continue;
    if (intact_count > 0 || !are_all_damaged) {
      torn_blocks_.insert(block);
      continue;
    }
    const std::optional<Version> version =
        damaged_versions.size() == 1 ? *damaged_versions.begin() : std::nullopt;
    const auto [entry, is_new] = damaged_blocks_[block].try_emplace(version);
    const bool was_repaired = repaired_blocks_.erase(block) > 0;
    if (!version) {
      // A later epoch can take the proof away, but cannot restore a block that was marked as lost.
      if (is_new || !entry->second.empty()) entry->second = find_map_repair_sources(block);
      continue;
    }
    if (is_new || was_repaired || may_have_undetected_damage(record, block, *version))
      entry->second = find_settled_copies(block, *version);
    std::erase_if(entry->second, std::bind_front(&LossOracle::is_overwritten, this, block, *version));
  }
}

void LossOracle::inspect_groups() {
  for (const auto& [group_id, records] : damage_.get_active_records()) inspect_group(get_record(group_id));
}

bool LossOracle::is_damaged_or_destroyed(const std::string& drive_uuid) const {
  return damage_.has_damage(drive_uuid) || damage_.find_disks(drive_uuid).front().target->is_destroyed;
}

bool LossOracle::may_be_unreadable(const BlockRange& block) const {
  if (may_be_lost_in_salvage(block)) return true;
  if (are_torn_blocks_allowed_ && torn_blocks_.contains(block)) return true;
  // A damaged map page also covers the blocks between and after the written ones.
  if (!std::ranges::binary_search(damage_.get_working_set(), block)) {
    return std::ranges::any_of(damaged_blocks_, [&](const auto& entry) {
      return entry.first.segment == block.segment && entry.second.contains(std::nullopt);
    });
  }
  const auto is_lost_too = std::bind_front(&LossOracle::is_damaged_or_destroyed, this);
  const auto versions = damaged_blocks_.find(block);
  return versions != damaged_blocks_.end() && std::ranges::any_of(versions->second, [&](const auto& entry) {
           // One intact copy repairs a version, but a map repair may need all its sources.
           if (entry.first) return std::ranges::all_of(entry.second, is_lost_too);
           return entry.second.empty() || std::ranges::any_of(entry.second, is_lost_too);
         });
}

bool LossOracle::may_fail_write(const history::Operation& operation, bool keeps_version) const {
  const BlockRange* block = damage_.find_block(operation);
  if (block == nullptr) return false;
  const auto start = last_epoch_starts_.find(block->segment.group_id);
  if (keeps_version && may_be_unreadable(*block) && start != last_epoch_starts_.end() &&
      operation.invoke_ns < start->second.time_ns)
    return true;
  return may_be_refused(operation, block->segment.group_id) ||
         (needs_block_content(operation) &&
          (may_be_unreadable(*block) || may_await_repair(*block) || torn_blocks_.contains(*block) ||
           is_corrupted_with_log(operation, *block)));
}

bool LossOracle::may_be_refused(const history::Operation& operation, GroupId group_id) const {
  const auto merge_time = merge_end_times_ns_.find(group_id);
  if (merge_time == merge_end_times_ns_.end()) return false;
  // A later attachment has seen no commit that the merge lost.
  const auto precedes_merge = [&](const history::Operation& other) {
    return other.volume_id == operation.volume_id && other.attachment_id == operation.attachment_id &&
           other.invoke_ns < merge_time->second;
  };
  const pb::GroupRecord record = get_record(group_id);
  const auto is_damaged_source = [&](const pb::Replica& replica) {
    return damage_.has_damage(replica.drive_uuid()) &&
           std::ranges::any_of(record.recent_merge_sources(), [&](const pb::MergeSource& source) {
             return source.damaged_commit_sequence() != 0 && source.incarnation() == replica.incarnation();
           });
  };
  return damage_.has_ever_lost_commits(group_id) &&
         std::ranges::any_of(damage_.list_blocks(group_id),
                             std::bind_front(&DamageLog::was_corrupted, &damage_)) &&
         std::ranges::any_of(list_past_replicas(group_id), is_damaged_source) &&
         std::ranges::any_of(context_.get_operations(), precedes_merge);
}

bool LossOracle::may_hide_epoch(GroupId group_id) {
  const auto is_unverified = [this](const TargetNode& target) {
    return damage_.has_lost_power(target) || has_failed(target);
  };
  const bool is_incomplete = has_missing_drive() || cluster_.has_forced_recovery;
  return damage_.is_metadata_replaced() &&
         (has_missing_drive(group_id) ||
          std::ranges::count_if(cluster_.targets, is_unverified) > (is_incomplete ? 0 : 1));
}

// R9: an intact in_sync replica of the last serving epoch completes an automatic salvage that has lost a
// source.
bool LossOracle::can_former_replica_salvage(GroupId group_id) {
  // Only the metadata records until when it was complete.
  if (damage_.is_metadata_replaced()) return false;
  for (const auto& [epoch, record] : damage_.get_active_records().at(group_id) | std::views::reverse) {
    if (record.is_automatic_salvage()) continue;
    return std::ranges::any_of(record.replicas(), [&](const pb::Replica& replica) {
      return is_in_sync(replica) && !damage_.has_damage(replica.drive_uuid()) &&
             !is_missing(group_id, replica) && damage_.has_witness(replica);
    });
  }
  return false;
}

// A fault has corrupted the highest version that the sources have of a block, and none has it intact.
// Precondition: no source is missing.
bool LossOracle::have_sources_lost_block(const pb::GroupRecord& record) {
  return std::ranges::any_of(damage_.list_blocks(GroupId{record.group_id()}), [&](const BlockRange& block) {
    const auto get_version_and_integrity = [&](const pb::Replica& source) {
      const DriveImage& image = damage_.get_image(*find_disk(source));
      return std::pair(image.find_version(block), image.is_intact(block));
    };
    const pb::Replica& source = *std::ranges::max_element(record.replicas(), {}, get_version_and_integrity);
    return damage_.was_corrupted(block) && !get_version_and_integrity(source).second;
  });
}

bool LossOracle::may_need_salvage(GroupId group_id) {
  // A node may know of an epoch that only the missing drive has stored.
  if (damage_.is_metadata_replaced() && has_missing_drive(group_id)) return true;
  const pb::GroupRecord record = get_record(group_id);
  const auto& replicas = record.replicas();
  // The sources of a salvage are listed as in_sync, but only all of them together have every block.
  if (record.is_automatic_salvage())
    return (!std::ranges::all_of(replicas, std::bind_front(&LossOracle::can_merge, this, group_id)) ||
            have_sources_lost_block(record) || has_unprovable_block(group_id)) &&
           !can_former_replica_salvage(group_id);
  return !replicas.empty() && std::ranges::all_of(replicas, [&](const pb::Replica& replica) {
    return !is_in_sync(replica) || !can_merge(group_id, replica);
  });
}

// A tail that a power loss has torn holds no acknowledged write.
bool LossOracle::can_merge(GroupId group_id, const pb::Replica& replica) {
  if (!damage_.has_damage(replica.drive_uuid())) return !is_missing(group_id, replica);
  // No image shows the damage of a map page whose checkpoint was still being written.
  const pb::StoredGroup stored = damage_.get_stored_group(group_id);
  return is_complete(group_id, replica) &&
         std::ranges::none_of(stored.assignments(), [&](const pb::StoredAssignment& assignment) {
           return assignment.drive_uuid() == replica.drive_uuid() && assignment.is_damaged();
         });
}

bool LossOracle::may_wait(GroupId group_id) {
  if (may_need_salvage(group_id)) return true;
  const pb::GroupRecord record = get_record(group_id);
  const auto& replicas = record.replicas();
  // Targets at new addresses may be clones, while the machine at an old address does not answer.
  const auto has_moved = [this](const pb::Replica& replica) {
    return !replica.address().starts_with(
        std::ranges::find(cluster_.targets, replica.target_name(), &Node::get_name)->host_name + ':');
  };
  const bool may_be_clones =
      std::ranges::all_of(replicas, has_moved) && std::ranges::any_of(cluster_.targets, &Node::is_destroyed);
  // It explains only a wait: the replica still has the version of each block.
  const auto has_hidden_map_damage = [&](const pb::Replica& replica) {
    return damage_.was_map_corrupted_under_torn_block(group_id, replica.drive_uuid());
  };
  const bool can_all_merge =
      !may_be_clones && std::ranges::none_of(replicas, has_hidden_map_damage) &&
      std::ranges::all_of(replicas, std::bind_front(&LossOracle::can_merge, this, group_id));
  return !replicas.empty() && std::ranges::none_of(replicas, [&](const pb::Replica& replica) {
    return is_in_sync(replica) && is_complete(group_id, replica) && !has_hidden_map_damage(replica) &&
           (can_all_merge || has_witnesses(group_id, replica));
  });
}

std::string LossOracle::describe_group(GroupId group_id) {
  const pb::GroupRecord record = get_record(group_id);
  std::string text = fmt::format("group {} epoch {} {}:", to_integer(group_id), record.epoch(),
                                 pb::GroupPhase_Name(record.phase()));
  for (const pb::Replica& replica : record.replicas()) {
    text += fmt::format(" {}{}{}{}{};", replica.target_name(), is_in_sync(replica) ? "" : " syncing",
                        is_missing(group_id, replica) ? " missing" : "",
                        is_complete(group_id, replica) ? " complete" : "",
                        has_witnesses(group_id, replica) ? " witnessed" : "");
  }
  return text;
}

bool LossOracle::has_failed(const TargetNode& target) const {
  return target.is_destroyed || damage_.has_lost_drive(target);
}

ptrdiff_t LossOracle::get_min_voter_count() const {
  // Absent targets lose their vote, down to three voters. A recovery keeps only those that it has reached.
  const int minimum_count = damage_.is_metadata_replaced() ? 1 : 3;
  const pb::StoredVoters voters = damage_.get_stored_voters();
  auto voter_count = std::ssize(cluster_.targets);
  for (const int count : {voters.names_size(), voters.next_names_size()}) {
    if (count > 0) voter_count = std::min<ptrdiff_t>(voter_count, std::max(count, minimum_count));
  }
  return voter_count;
}

bool LossOracle::may_lack_majority() const {
  const auto failed_count =
      std::ranges::count_if(cluster_.targets, std::bind_front(&LossOracle::has_failed, this));
  return 2 * failed_count >= get_min_voter_count();
}

bool LossOracle::may_have_unverified_metadata() const {
  // The target of a clone that the manager has accepted has lost a drive too, once the clone is removed.
  const auto has_accepted_clone = [this](const TargetNode& target) {
    return std::ranges::any_of(cluster_.metadata.content, [&](const auto& entry) {
      if (!entry.first.starts_with("drive/")) return false;
      const pb::StoredDrive drive = damage_.get_stored_drive(entry.first.substr(entry.first.find('/') + 1));
      return drive.target_name() == target.get_name() &&
             std::ranges::count(target.disks, drive.path(), &Disk::get_path) == 0;
    });
  };
  if (may_lack_majority()) return true;
  ptrdiff_t failed_count = 0;
  bool has_intact_target_lost_power = false;
  for (const TargetNode& target : cluster_.targets) {
    if (has_failed(target) || (!target.extra_disk && has_accepted_clone(target))) {
      ++failed_count;
    } else {
      has_intact_target_lost_power |= damage_.has_lost_power(target);
    }
  }
  // M2: a target that has restarted without a drive may lack its vote, with or without a reboot. The failed
  // targets alone explain the wait only if the others are no majority.
  return (failed_count > 0 && has_intact_target_lost_power) || 2 * failed_count >= get_min_voter_count();
}

bool LossOracle::may_have_unverified_proposal() const {
  const auto has_not_stayed_up = [this](const TargetNode& target) {
    return target.get_start_count() > 1 || has_failed(target);
  };
  return may_lack_majority() ||
         (std::ranges::any_of(cluster_.targets, std::bind_front(&LossOracle::has_failed, this)) &&
          std::ranges::count_if(cluster_.targets, has_not_stayed_up) > 1);
}

bool LossOracle::may_lose_record(const pb::VolumeRecord& volume) {
  const VolumeLayout layout(volume);
  const auto is_lost = [this](GroupId group_id) {
    // Not get_record(): the metadata of a second history may reuse the group id.
    const auto records = damage_.get_active_records().find(group_id);
    return lost_groups_.contains(group_id) ||
           (records != damage_.get_active_records().end() &&
            std::ranges::all_of(records->second.rbegin()->second.replicas(), [&](const pb::Replica& replica) {
              return !is_in_sync(replica) || is_missing(group_id, replica);
            }));
  };
  return damage_.is_metadata_replaced() && std::ranges::all_of(layout.get_group_ids(), is_lost);
}

bool LossOracle::has_missing_drive(GroupId group_id) {
  const std::vector<pb::Replica> replicas = list_past_replicas(group_id);
  return replicas.empty()
             ? has_missing_drive()
             : std::ranges::any_of(replicas, std::bind_front(&LossOracle::is_missing, this, group_id));
}

bool LossOracle::has_missing_drive() {
  return damage_.has_damage() || std::ranges::any_of(cluster_.targets, &Node::is_destroyed);
}

std::set<std::string> LossOracle::list_restored_drives(GroupId group_id) {
  std::set<std::string> drive_uuids;
  for (const pb::Replica& replica : list_past_replicas(group_id)) {
    if (find_disk(replica) != nullptr && damage_.is_restored(group_id, replica.drive_uuid()))
      drive_uuids.insert(replica.drive_uuid());
  }
  return drive_uuids;
}

bool LossOracle::has_reverted_drive(GroupId group_id) {
  return std::ranges::any_of(list_past_replicas(group_id), [&](const pb::Replica& replica) {
    return find_disk(replica) != nullptr && damage_.is_reverted(group_id, replica.drive_uuid());
  });
}

// A write that a power loss has torn was neither acknowledged nor read. One that a fault has damaged may have
// been, and a rebuild copies its torn state to other drives.
std::set<std::string> LossOracle::list_drives_with_damaged_tail() {
  std::set<std::string> drive_uuids;
  for (const TargetNode& target : cluster_.targets) {
    for (const std::shared_ptr<Disk>& disk : target.disks) {
      const std::string& drive_uuid = damage_.get_drive_uuid(*disk);
      if (target.is_destroyed || drive_uuid.empty()) continue;
      const bool is_damaged = damage_.has_damage(drive_uuid);
      const DriveImage& image = damage_.get_image(*disk);
      const auto is_affected = [&](const BlockRange& block) {
        return damage_.has_lost_version(*disk, block) ||
               (image.runs.contains(block) && image.runs.at(block).has_flag(kRunTorn) &&
                (is_damaged || damage_.was_corrupted(block)));
      };
      if (!image.can_open || std::ranges::any_of(damage_.get_working_set(), is_affected))
        drive_uuids.insert(drive_uuid);
    }
  }
  return drive_uuids;
}

}  // namespace twinblock::sim
