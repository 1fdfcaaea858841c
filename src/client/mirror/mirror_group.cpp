#include "client/mirror/mirror_group.h"

#include "protocol/drive_checksum.h"

namespace twinblock {

MirrorGroup::~MirrorGroup() {
  TWINBLOCK_CHECK(observers_.empty());
  for (const Replica& replica : replicas_) replica.connection->remove_replica();
}

void MirrorGroup::update(const pb::GroupRecord& record) {
  const Epoch epoch{record.epoch()};
  if (GroupId{record.group_id()} != id_ || epoch <= membership_.epoch ||
      record.replicas_size() > kMaxReplicaCount) {
    return;
  }
  abort_all_steps(ErrorCode::kStaleEpoch);
  for (EpochListener& listener : epoch_listeners_) listener.on_epoch_end();

  const auto previous_replicas = std::exchange(replicas_, {});
  if (membership_.replacements == 0) replacement_time_ = connections_.get_environment().get_time();
  membership_ = {.epoch = epoch};
  serialized_record_ = std::make_shared<const std::string>(record.SerializeAsString());
  next_poll_time_ = {};
  drive_uuids_.clear();
  for (int index = 0; index < record.replicas_size(); ++index) {
    const pb::Replica& replica = record.replicas(index);
    TargetConnection& connection = connections_.get_connection(replica.target_name(), replica.address());
    connection.add_replica(replica.incarnation());
    const uint32_t drive_checksum = compute_drive_checksum(replica.drive_uuid());
    replicas_.push_back({.connection = &connection,
                         .write_window = &connection.get_write_window(drive_checksum),
                         .history = {.drive_hash = std::hash<std::string>()(replica.drive_uuid()),
                                     .drive_checksum = drive_checksum,
                                     .incarnation = replica.incarnation(),
                                     .join_epoch = Epoch{replica.join_epoch()}}});
    drive_uuids_.push_back(replica.drive_uuid());
    membership_.all |= to_mask(index);
    if (is_in_sync(replica)) {
      membership_.in_sync |= to_mask(index);
    } else if (replica.complete_through_epoch() == 0) {
      membership_.replacements |= to_mask(index);
    }
  }
  membership_.is_serving = record.phase() == pb::GROUP_PHASE_SERVING && membership_.in_sync != 0;
  membership_.needs_exact_reads = !record.unrepaired_volume_ids().empty();
  unrepaired_volume_ids_.assign(record.unrepaired_volume_ids().begin(), record.unrepaired_volume_ids().end());
  membership_.is_writable = membership_.is_serving && is_writable(record);
  for (const Replica& replica : previous_replicas) replica.connection->remove_replica();
  last_salvage_epoch_ = Epoch{record.last_salvage_epoch()};
  last_unlisted_merge_epoch_ = Epoch{record.last_unlisted_merge_epoch()};
  recent_merge_sources_.assign(record.recent_merge_sources().begin(), record.recent_merge_sources().end());
  retained_merge_sources_.assign(record.retained_merge_sources().begin(),
                                 record.retained_merge_sources().end());
  for (EpochListener& listener : epoch_listeners_) listener.on_epoch_start();
}

bool MirrorGroup::is_responsive() const {
  return membership_.is_serving && std::ranges::none_of(replicas_, [](const Replica& replica) {
           return replica.connection->is_stalled();
         });
}

bool MirrorGroup::is_unavailable(bool is_write) const {
  return !membership_.is_serving || (is_write && !membership_.is_writable) ||
         std::ranges::any_of(replicas_,
                             [](const Replica& replica) { return replica.connection->is_unreachable(); });
}

Status MirrorGroup::make_timeout_error(std::string_view cause) const {
  const auto unreachable = std::ranges::find_if(
      replicas_, [](const Replica& replica) { return replica.connection->is_unreachable(); });
  return make_error(
      ErrorCode::kTimeout, "IO timed out in group {}, epoch {} ({})", to_integer(id_),
      to_integer(membership_.epoch),
      unreachable != replicas_.end() ? unreachable->connection->describe_state() : std::string(cause));
}

bool MirrorGroup::claim_epoch_poll(TimePoint now) {
  constexpr Duration kMinimumInterval = 50ms;
  constexpr Duration kMaximumInterval = 1s;
  if (now < next_poll_time_) return false;
  const bool is_new_stall = now > next_poll_time_ + kMaximumInterval;
  poll_interval_ = is_new_stall ? kMinimumInterval : std::min(poll_interval_ * 3 / 2, kMaximumInterval);
  next_poll_time_ = now + poll_interval_;
  return true;
}

void MirrorGroup::abort_steps(const Requester& requester) {
  for (Observer& observer : observers_) {
    if (&observer.get_requester() == &requester) observer.abort(requester.fence_status);
  }
}

void MirrorGroup::abort_all_steps(const Status& status) {
  for (Observer& observer : observers_) observer.abort(status);
}

std::shared_ptr<MirrorGroup> GroupDirectory::acquire_group(GroupId id) {
  std::weak_ptr<MirrorGroup>& entry = groups_[id];
  if (auto existing = entry.lock()) return existing;
  std::shared_ptr<MirrorGroup> created(new MirrorGroup(connections_, id), [this](MirrorGroup* group) {
    if (ObservedCommits commits = list_observed_commits(*group); !commits.empty())
      released_commits_[group->get_id()] = std::move(commits);
    groups_.erase(group->get_id());
    delete group;
  });
  entry = created;
  return created;
}

GroupDirectory::ObservedCommits GroupDirectory::list_observed_commits(MirrorGroup& group) {
  ObservedCommits commits;
  for (int index = 0; index < group.get_membership().get_replica_count(); ++index) {
    const MirrorGroup::Replica& replica = group.get_replica(index);
    for (const auto& [volume_id, sequence] : replica.commit_sequences) {
      uint64_t& highest_sequence = commits[{replica.history.incarnation, replica.history.drive_checksum}];
      highest_sequence = std::max(highest_sequence, sequence);
    }
  }
  return commits;
}

uint64_t GroupDirectory::get_observed_commit(const pb::ObservedCommit& query) const {
  uint64_t highest_sequence = 0;
  const auto add_commits = [&](const ObservedCommits& commits) {
    for (const auto& [key, sequence] : commits) {
      const auto [incarnation, drive_checksum] = key;
      if (incarnation == query.incarnation() &&
          (!query.has_drive_checksum() || drive_checksum == query.drive_checksum()))
        highest_sequence = std::max(highest_sequence, sequence);
    }
  };
  const GroupId id{query.group_id()};
  if (const auto entry = released_commits_.find(id); entry != released_commits_.end())
    add_commits(entry->second);
  if (const auto entry = groups_.find(id); entry != groups_.end())
    add_commits(list_observed_commits(*entry->second.lock()));
  return highest_sequence;
}

void GroupDirectory::update_group(const pb::GroupRecord& record) {
  const auto entry = groups_.find(GroupId{record.group_id()});
  if (entry != groups_.end()) entry->second.lock()->update(record);
}

std::vector<const MirrorGroup*> GroupDirectory::list_groups() const {
  std::vector<const MirrorGroup*> groups;
  groups.reserve(groups_.size());
  for (const auto& [id, group] : groups_) groups.push_back(group.lock().get());
  return groups;
}

}  // namespace twinblock
