#include "manager/state/cluster_state.h"

#include "base/simulation_hooks.h"
#include "manager/state/volume_names.h"
#include "protocol/names.h"
#include "protocol/volume_descriptor.h"

#include <cmath>

namespace twinblock::manager {
namespace {

template <typename Map, typename Key>
auto* find_value(Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

// How many more drives than its target's mean share this drive's shard, as a factor.
double get_shard_weight(const Drive& drive) {
  if (drive.shard == nullptr) return 1;
  double drive_count = 0;
  for (const auto& [index, shard] : drive.shard->target->shards) drive_count += shard->drives.size();
  const double mean_count = drive_count / drive.shard->target->shards.size();
  return std::clamp(drive.shard->drives.size() / mean_count, 0.75, 1.25);
}

void reindex_for_columns(ClusterState& state, Drive& drive) {
  if (drive.column_key) state.column_drives.erase(*drive.column_key);
  drive.column_key = drive.load_key;
  if (!drive.column_key) return;
  drive.column_key->first = std::max(drive.load_key->first, drive.min_column_load);
  state.column_drives[*drive.column_key] = &drive;
}

void reindex_drive(ClusterState& state, Drive& drive) {
  if (drive.load_key) state.placeable_drives.erase(*drive.load_key);
  drive.load_key.reset();
  if (!drive.is_placeable() || drive.stored->capacity_bytes() == 0) return reindex_for_columns(state, drive);
  const double fraction =
      static_cast<double>(drive.provisioned_bytes) /
      (static_cast<double>(drive.stored->capacity_bytes()) * state.options.overcommit_ratio);
  // A shard's core saturates before its drives do, so nearly empty drives are balanced by shard. The weight
  // fades as they fill, so no capacity is lost (journal/decisions/placement.md).
  const double load = fraction * std::pow(get_shard_weight(drive), std::max(1 - fraction, 0.0));
  // The random part breaks ties, so that equally loaded drives do not always pair up in the same way.
  drive.load_key = Drive::LoadKey(load, state.environment.get_random()());
  state.placeable_drives[*drive.load_key] = &drive;
  reindex_for_columns(state, drive);
}

void add_mirrored_bytes(const Group& group, int64_t size_bytes) {
  for (const Group::DriveAllocation& allocation : group.allocations) {
    for (const Group::DriveAllocation& mirror : group.allocations) {
      if (mirror.drive->target == allocation.drive->target) continue;
      auto& sizes = allocation.drive->mirrored_bytes;
      const auto entry = sizes.try_emplace(mirror.drive->target).first;
      entry->second += size_bytes;
      if (entry->second == 0) sizes.erase(entry);
    }
  }
}

void count_shared_group(const Group& group, int sign) {
  add_mirrored_bytes(group, sign * static_cast<int64_t>(group.provisioned_bytes));
  for (const Group::DriveAllocation& allocation : group.allocations) {
    auto& counts = allocation.drive->target->shared_group_counts;
    for (const Group::DriveAllocation& mirror : group.allocations) {
      if (mirror.drive->target == allocation.drive->target) continue;
      const auto entry = counts.try_emplace(mirror.drive->target->get_name()).first;
      entry->second += sign;
      if (entry->second == 0) counts.erase(entry);
    }
  }
}

}  // namespace

ReplicaAssignment* Group::find_assignment(std::string_view drive_uuid) {
  return const_cast<ReplicaAssignment*>(std::as_const(*this).find_assignment(drive_uuid));
}

const ReplicaAssignment* Group::find_assignment(std::string_view drive_uuid) const {
  for (const ReplicaAssignment& assignment : assignments) {
    if (assignment.stored->drive_uuid() == drive_uuid) return &assignment;
  }
  return nullptr;
}

bool Group::is_eligible(const ReplicaAssignment& assignment) const {
  if (assignment.replica == nullptr || assignment.stored->is_rolled_back()) return false;
  if (get_active().phase() == pb::GROUP_PHASE_SALVAGING) {
    return assignment.replica == &get_active().replicas(0) && assignment.stored->is_copy_complete();
  }
  return is_in_sync(*assignment.replica) || assignment.stored->is_copy_complete();
}

bool Group::is_fully_replicated() const {
  return !needs_epoch() && count_running_copies() == get_active().replicas_size() &&
         get_active().replicas_size() >= get_copy_count();
}

bool Group::has_slow_drive() const {
  constexpr uint32_t kSlowCommitLatencyUs = 50'000;
  return std::ranges::any_of(assignments, [](const ReplicaAssignment& assignment) {
    const Drive& drive = *assignment.drive;
    return assignment.is_running() &&
           (drive.stored->is_slow() || drive.report.mean_commit_latency_us() >= kSlowCommitLatencyUs);
  });
}

int Group::count_running_copies() const {
  if (get_active().phase() != pb::GROUP_PHASE_SERVING) return 0;
  return static_cast<int>(std::ranges::count_if(assignments, [](const ReplicaAssignment& assignment) {
    return assignment.is_running() && is_in_sync(*assignment.replica);
  }));
}

bool Group::is_serving() const {
  if (get_active().epoch() == 0 || get_active().phase() != pb::GROUP_PHASE_SERVING || needs_epoch())
    return false;
  return std::ranges::all_of(assignments, [&](const ReplicaAssignment& assignment) {
    return assignment.replica == nullptr ||
           (assignment.is_running() && assignment.progress.activation_confirmed == get_active_epoch());
  });
}

int Volume::get_attachment_index(const Attachment& attachment) const {
  const auto entry = std::ranges::find(attachments, &attachment);
  TWINBLOCK_CHECK(entry != attachments.end());
  return static_cast<int>(entry - attachments.begin());
}

Target& ClusterState::add_target(const std::string& name) {
  Target& target = targets[name];
  target.stored.record_.set_name(name);
  return target;
}

void ClusterState::remove_target(Target& target) {
  TWINBLOCK_CHECK(target.drives.empty() && target.shards.empty());
  edit_target(target);
  targets.erase(std::string(target.get_name()));
  update_unknown_racks();
}

Drive& ClusterState::add_drive(const std::string& uuid, Target& target) {
  Drive& drive = drives[uuid];
  if (drive.target != nullptr) {
    drive.target->drives.erase(uuid);
    drive.target->incoming_copy_count -= drive.incoming_copy_count;
  }
  target.incoming_copy_count += drive.incoming_copy_count;
  drive.stored.record_.set_uuid(uuid);
  if (drive.target != &target) {
    edit_drive(drive).set_target_name(target.get_name());
    ++drive_set_version;
    for (const auto& [id, group] : drive.groups) count_shared_group(*group, -1);
    drive.target = &target;
    for (const auto& [id, group] : drive.groups) count_shared_group(*group, 1);
  }
  target.drives[uuid] = &drive;
  return drive;
}

void ClusterState::remove_drive(Drive& drive) {
  TWINBLOCK_CHECK(drive.shard == nullptr && !drive.load_key);
  while (!drive.groups.empty()) remove_assignment(*drive.groups.begin()->second, drive);
  edit_drive(drive);
  loaded_revision = std::max(loaded_revision, drive.target->sent_revision);
  const std::string uuid = drive.get_uuid();
  drive.target->drives.erase(uuid);
  drives.erase(uuid);
  ++drive_set_version;
}

void ClusterState::update_placeability(Drive& drive) {
  ++capacity_version;
  reindex_drive(*this, drive);
}

void ClusterState::set_min_column_load(Drive& drive, double load) {
  drive.min_column_load = load;
  reindex_for_columns(*this, drive);
}

void ClusterState::update_unknown_racks() {
  const bool has_labels =
      std::ranges::any_of(targets, [](const auto& entry) { return !entry.second.stored->rack().empty(); });
  for (auto& [name, target] : targets) target.is_rack_unknown = has_labels && target.stored->rack().empty();
  ++capacity_version;
}

Group& ClusterState::add_group(GroupId id, uint32_t copy_count) {
  Group& group = groups[id];
  group.requires_reboot_confirmation = options.requires_reboot_confirmation;
  group.stored.record_.active.set_group_id(to_integer(id));
  edit_group(group).active.set_copy_count(copy_count);
  group.encoded_active = make_client_record(group.get_active()).SerializeAsString();
  return group;
}

void ClusterState::discard_new_group(Group& group) {
  const GroupId id = group.get_id();
  TWINBLOCK_CHECK(group.volumes.empty() && changes_.groups.contains(id));
  set_allocations(group, {}, 0);
  for (const ReplicaAssignment& assignment : group.assignments) assignment.drive->groups.erase(id);
  changes_.groups.erase(id);
  groups.erase(id);
}

ReplicaAssignment& ClusterState::add_assignment(Group& group, Drive& drive) {
  if (ReplicaAssignment* assignment = group.find_assignment(drive.get_uuid())) return *assignment;
  ReplicaAssignment& assignment = group.assignments.emplace_back();
  edit_assignment(group, assignment).set_drive_uuid(drive.get_uuid());
  assignment.drive = &drive;
  drive.groups[group.get_id()] = &group;
  return assignment;
}

void ClusterState::remove_assignment(Group& group, const Drive& drive) {
  GroupMetadata& metadata = edit_group(group);
  if (metadata.move_source == &drive || metadata.move_destination == &drive) metadata.cancel_move();
  std::vector<Group::DriveAllocation> allocations = group.allocations;
  std::erase_if(allocations,
                [&](const Group::DriveAllocation& allocation) { return allocation.drive == &drive; });
  set_allocations(group, std::move(allocations), group.provisioned_bytes);
  group.find_assignment(drive.get_uuid())->drive->groups.erase(group.get_id());
  group.assignments.remove_if(
      [&](const ReplicaAssignment& assignment) { return assignment.drive == &drive; });
}

void ClusterState::set_active_record(Group& group, pb::GroupRecord record) {
  edit_group(group).active = std::move(record);
  group.encoded_active = make_client_record(group.get_active()).SerializeAsString();
  for (ReplicaAssignment& assignment : group.assignments)
    assignment.replica = find_replica(group.get_active(), assignment.stored->drive_uuid());
}

void ClusterState::update_allocations(Group& group) {
  std::vector<Group::DriveAllocation> allocations;
  for (const pb::Replica& replica : (group.pending ? *group.pending : group.get_active()).replicas()) {
    Drive* drive = group.find_assignment(replica.drive_uuid())->drive;
    if (drive != group.stored->move_source) allocations.push_back({drive, !is_in_sync(replica)});
  }
  set_allocations(group, std::move(allocations), group.provisioned_bytes);
}

void ClusterState::set_allocations(Group& group, std::vector<Group::DriveAllocation> allocations,
                                   uint64_t provisioned_bytes) {
  const auto apply_allocations = [&](int sign) {
    count_shared_group(group, sign);
    for (const auto [drive, is_copying] : group.allocations) {
      drive->provisioned_bytes += sign * group.provisioned_bytes;
      drive->allocated_used_bytes += sign * group.used_bytes;
      drive->replica_count += sign;
      if (is_copying) {
        drive->incoming_copy_count += sign;
        drive->target->incoming_copy_count += sign;
        incoming_copy_count += sign;
      }
      reindex_drive(*this, *drive);
    }
  };
  apply_allocations(-1);
  group.allocations = std::move(allocations);
  group.provisioned_bytes = provisioned_bytes;
  apply_allocations(1);
}

void ClusterState::add_provisioned_bytes(Group& group, int64_t size_bytes) {
  group.provisioned_bytes += size_bytes;
  add_mirrored_bytes(group, size_bytes);
  set_used_bytes(group, std::min(group.used_bytes, group.provisioned_bytes));
  for (const Group::DriveAllocation& allocation : group.allocations) {
    allocation.drive->provisioned_bytes += size_bytes;
    reindex_drive(*this, *allocation.drive);
  }
}

void ClusterState::set_used_bytes(Group& group, uint64_t used_bytes) {
  for (const Group::DriveAllocation& allocation : group.allocations)
    allocation.drive->allocated_used_bytes += used_bytes - group.used_bytes;
  group.used_bytes = used_bytes;
}

Volume& ClusterState::add_volume(pb::StoredVolume stored) {
  auto volume = std::make_shared<Volume>(environment);
  volume->stored.record_ = std::move(stored);
  edit_volume(*volume);
  volumes[volume->get_id()] = volume;
  index_name(*volume);
  for (const std::string& name : volume->stored->unfenced_names())
    unfenced_names.emplace(name, volume->get_id());
  volume->retention_update_time = get_time();
  link_groups(*volume);
  for (const pb::AttachmentRecord& record : volume->get_state().attachments())
    index_attachment(*volume, record);
  if (const std::string& affinity = volume->get_record().affinity(); !affinity.empty())
    volumes_by_affinity[affinity][volume->get_id()] = volume.get();
  return *volume;
}

void ClusterState::index_name(Volume& volume) {
  const auto [entry, is_new] =
      (volume.is_retained() ? retained_volumes : volumes_by_name).emplace(volume.get_name(), &volume);
  if (is_new) return;
  const bool has_priority =
      get_name_priority(volume.get_record()) > get_name_priority(entry->second->get_record());
  duplicate_name_ids.insert((has_priority ? std::exchange(entry->second, &volume) : &volume)->get_id());
}

void ClusterState::unindex_name(const Volume& volume) {
  if (duplicate_name_ids.erase(volume.get_id()) == 0)
    (volume.is_retained() ? retained_volumes : volumes_by_name).erase(volume.get_name());
}

void ClusterState::set_volume_name(Volume& volume, const std::string& name, uint32_t retention_seconds) {
  unindex_name(volume);
  pb::StoredVolume& stored = edit_volume(volume);
  if (stored.fence_version() != 0 && !volume.is_retained() &&
      unfenced_names.emplace(volume.get_name(), volume.get_id()).second)
    stored.add_unfenced_names(volume.get_name());
  pb::VolumeRecord& record = *stored.mutable_state()->mutable_volume();
  record.set_name(name);
  record.set_naming_revision(get_naming_revision(*this));
  record.set_retention_seconds(retention_seconds);
  stored.clear_elapsed_retention_seconds();
  stored.clear_requires_manual_purge();
  volume.retention_update_time = get_time();
  volume.unstored_retention_time = {};
  index_name(volume);
  TWINBLOCK_CHECK(!duplicate_name_ids.contains(volume.get_id()));
  publish_record(volume);
}

void ClusterState::clear_unfenced_names(Volume& volume) {
  for (const std::string& name : volume.stored->unfenced_names())
    unfenced_names.erase({name, volume.get_id()});
  edit_volume(volume).clear_unfenced_names();
}

void ClusterState::link_groups(Volume& volume) {
  volume.layout_revision = request_majority();
  for (const pb::VolumeExtent& extent : volume.get_record().extents()) {
    for (const uint32_t group_id : extent.group_ids()) {
      Group& group = groups.at(GroupId{group_id});
      if (group.volumes.emplace(volume.get_id(), &volume).second) volume.groups.push_back(&group);
    }
  }
  volume.shard_versions.reserve(
      std::min<size_t>(volume.groups.size() * volume.get_record().copy_count(), targets.size()));
}

void ClusterState::remove_volume(Volume& volume) {
  TWINBLOCK_CHECK(volume.attachments.empty());
  for (const pb::VolumeExtent& extent : volume.get_record().extents()) {
    for (const uint32_t group_id : extent.group_ids()) {
      add_provisioned_bytes(groups.at(GroupId{group_id}), -static_cast<int64_t>(get_column_bytes(extent)));
    }
  }
  for (Group* group : volume.groups) {
    group->volumes.erase(volume.get_id());
    // A remaining volume may need fewer copies.
    if (group->volumes.empty() ||
        group->volumes.begin()->second->get_record().copy_count() != volume.get_record().copy_count())
      wake_group(*group);
  }
  edit_volume(volume);
  if (volume.stored_base.has_patch) changes_.erased_volume_patches.insert(volume.get_id());
  unindex_name(volume);
  clear_unfenced_names(volume);
  if (auto* members = find_value(volumes_by_affinity, volume.get_record().affinity())) {
    members->erase(volume.get_id());
    if (members->empty()) volumes_by_affinity.erase(volume.get_record().affinity());
  }
  volume.is_deleted = true;
  volume.changes.notify_all();
  volumes.erase(volume.get_id());
}

Volume::ShardVersions& ClusterState::get_shard_versions(Volume& volume, SessionId id) const {
  auto& versions = volume.shard_versions;
  if (const auto entry = versions.find(id); entry != versions.end()) return entry->second;
  // The entries of closed sessions are dropped before the table grows.
  if (versions.size() == versions.capacity()) {
    for (auto entry = versions.begin(); entry != versions.end();)
      entry = shards.contains(entry->first) ? std::next(entry) : versions.erase(entry);
  }
  return versions[id];
}

Attachment& ClusterState::index_attachment(Volume& volume, const pb::AttachmentRecord& record) {
  const AttachmentId id{record.attachment_id()};
  Attachment& attachment = attachments[id] =
      Attachment{.id = id, .volume = &volume, .mode = record.mode(), .last_session_contact_time = get_time()};
  attachment.peer_fence_version = volume.stored->fence_version();
  volume.attachments.push_back(&attachment);
  return attachment;
}

Drive* ClusterState::find_drive(const std::string& uuid) { return find_value(drives, uuid); }

Group* ClusterState::find_group(uint32_t id) { return find_value(groups, GroupId{id}); }

Volume* ClusterState::find_volume(uint64_t id) {
  const auto* volume = find_value(volumes, VolumeId{id});
  return volume == nullptr ? nullptr : volume->get();
}

Result<std::shared_ptr<Volume>> ClusterState::find_volume_by_name(const std::string& name) {
  TWINBLOCK_RETURN_IF_ERROR(validate_name("volume", name));
  if (Volume** volume = find_value(volumes_by_name, name)) return (*volume)->shared_from_this();
  return make_error(ErrorCode::kNotFound, "volume {} does not exist", name);
}

Attachment* ClusterState::find_attachment(uint64_t id) { return find_value(attachments, AttachmentId{id}); }

pb::StoredCluster& ClusterState::edit_cluster() {
  changes_.has_cluster = true;
  request_round();
  return cluster.record_;
}

pb::StoredVoters& ClusterState::edit_voters() {
  changes_.has_voters = true;
  request_round();
  return voters.record_;
}

RevokedSerials& ClusterState::edit_revoked_serials() {
  if (!changes_.first_revocation_index) changes_.first_revocation_index = revoked_serials->get_count();
  request_round();
  return revoked_serials.record_;
}

VolumeIdSet& ClusterState::edit_deleted_volume_ids() {
  edit_cluster();  // Raises the revision.
  return deleted_volume_ids.record_;
}

pb::StoredNumbers& ClusterState::edit_deletion_keys() {
  changes_.has_deletion_keys = true;
  request_round();
  return deletion_keys.record_;
}

pb::StoredTarget& ClusterState::edit_target(Target& target) {
  changes_.targets.insert(target.get_name());
  request_round();
  return target.stored.record_;
}

void ClusterState::save_commit_sequence(const Drive& drive) {
  changes_.drives.insert(drive.get_uuid());
  request_round();
}

pb::StoredDrive& ClusterState::edit_drive(Drive& drive) {
  save_commit_sequence(drive);
  changes_.needs_revision = true;
  return drive.stored.record_;
}

GroupMetadata& ClusterState::edit_group(Group& group) {
  changes_.groups.insert(group.get_id());
  request_round();
  return group.stored.record_;
}

pb::StoredAssignment& ClusterState::edit_assignment(Group& group, ReplicaAssignment& assignment) {
  edit_group(group);
  return assignment.stored.record_;
}

pb::StoredVolume& ClusterState::edit_volume(Volume& volume) {
  changes_.volumes.insert(volume.get_id());
  request_round();
  return volume.stored.record_;
}

void ClusterState::set_node_record(pb::NodeRecord record) {
  const std::string path = record.path();
  changes_.node_records.insert(path);
  request_round();
  if (record.value().empty()) {
    node_records.erase(path);
  } else {
    node_records[path].stored.record_ = std::move(record);
  }
}

void ClusterState::raise_commit_sequence(Drive& drive, uint64_t commit_sequence) {
  TWINBLOCK_CHECK(commit_sequence > drive.stored->commit_sequence());
  drive.stored.record_.set_commit_sequence(commit_sequence);
}

void ClusterState::publish_volume(Volume& volume) {
  edit_volume(volume).mutable_state()->set_state_version(volume.get_version() + 1);
  wake_volume(volume);
}

void ClusterState::publish_content(Volume& volume) {
  publish_volume(volume);
  pb::VolumeRecord& record = *edit_volume(volume).mutable_state()->mutable_volume();
  record.set_content_version(volume.get_version());
  record.clear_content_checksum();
  if (get_feature_level() < FeatureLevel::kLevel4)
    record.set_content_checksum(compute_content_checksum(volume.get_state()));
}

void ClusterState::publish_record(Volume& volume) {
  publish_content(volume);
  edit_volume(volume).set_unconfirmed_version(volume.get_version());
}

void ClusterState::wake_group(Group& group) {
  if (!std::exchange(group.is_dirty, true)) dirty_groups.push_back(&group);
  request_round();
}

void ClusterState::wake_volume(Volume& volume) {
  volume.needs_reconciliation = true;
  dirty_volumes.insert(volume.get_id());
  request_round();
}

uint64_t get_column_bytes(const pb::VolumeExtent& extent) { return extent.column_block_count() * kBlockSize; }

uint64_t get_extent_bytes(const pb::VolumeExtent& extent) {
  return get_column_bytes(extent) * extent.group_ids_size();
}

void store_key(google::protobuf::RepeatedField<uint64_t>& keys, uint64_t key, int max_count) {
  if (keys.size() >= max_count) keys.erase(keys.begin());
  keys.Add(key);
}

bool contains_key(const google::protobuf::RepeatedField<uint64_t>& keys, uint64_t key) {
  return key != 0 && std::find(keys.begin(), keys.end(), key) != keys.end();
}

}  // namespace twinblock::manager
