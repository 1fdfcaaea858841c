#include "manager/metadata/recovery_evidence.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "manager/metadata/target_list.h"
#include "protocol/control_channel.h"

namespace twinblock::manager {

bool is_readable(const pb::DriveInventory& drive) {
  return drive.report().health() != pb::DRIVE_HEALTH_FOREIGN &&
         drive.report().health() != pb::DRIVE_HEALTH_FAILED;
}

RecoveryEvidence::RecoveryEvidence(const ShardInventories& shards) {
  bool has_outdated_target = false;
  for (const auto& [id, shard] : shards) {
    TWINBLOCK_CHECK(shard.volumes.has_value());
    add_drives(shard);
    if (shard.volumes->target_list().revision() > target_list_.revision())
      target_list_ = shard.volumes->target_list();
    const auto& serials = shard.volumes->revocations().certificate_serials();
    revoked_serials_.insert(serials.begin(), serials.end());
    if (shard.registration.highest_metadata_revision() != 0) voter_names_.insert(shard.peer.name);
    if (shard.registration.metadata_term_id() != 0) feature_level_ = FeatureLevel::kLevel2;
    has_outdated_target |= shard.protocol_version < kMaxControlProtocolVersion;
  }
  if (has_outdated_target) feature_level_ = FeatureLevel::kLevel1;
  for (const pb::ListedTarget& target : target_list_.targets()) {
    if (compute_drive_set_checksum(drive_uuids_[target.name()]) != target.drive_set_checksum())
      incomplete_targets_.insert(target.name());
  }
}

void RecoveryEvidence::add_drives(const ShardInventory& shard) {
  for (const pb::DriveInventory& drive : shard.registration.drives()) {
    if (!is_readable(drive)) continue;
    drive_uuids_[shard.peer.name].insert(drive.report().drive_uuid());
    for (const pb::ReplicaReport& replica : drive.replicas()) {
      uint32_t& epoch = installed_epochs_[{replica.group_id(), drive.report().drive_uuid()}];
      epoch = std::max(epoch, replica.installed_epoch());
    }
  }
}

// A later epoch starts from a replica of `record`, and its writes are on two targets.
bool RecoveryEvidence::is_proven(const pb::GroupRecord& record) const {
  const auto has_reported = [&](const pb::Replica& replica) {
    const auto entry = installed_epochs_.find({record.group_id(), replica.drive_uuid()});
    return entry != installed_epochs_.end() && entry->second >= record.epoch();
  };
  // Only a majority is certain to have the current list.
  const bool are_all_writes_reported =
      incomplete_targets_.size() < 2 && 2 * std::ssize(incomplete_targets_) < target_list_.targets_size();
  return are_all_writes_reported || std::ranges::all_of(record.replicas(), has_reported) ||
         !is_rule_enabled(ProtocolRule::kM5);
}

pb::StoredVoters RecoveryEvidence::make_voters() const {
  pb::StoredVoters voters;
  if (feature_level_ >= FeatureLevel::kLevel2)
    voters.mutable_names()->Add(voter_names_.begin(), voter_names_.end());
  return voters;
}

}  // namespace twinblock::manager
