#pragma once

#include "sim/damage_log.h"
#include "sim/hidden_block_check.h"
#include "sim/lost_version_check.h"
#include "sim/rejoin_check.h"

namespace twinblock::sim {

// A write or discard of a whole block also replaces an unreadable one.
inline bool needs_block_content(const history::Operation& operation) {
  return operation.sector_mask != history::kAllSectors || operation.kind == history::OperationKind::kRead ||
         operation.kind == history::OperationKind::kCompareAndWrite;
}

// Decides from the damage log whether the injected faults explain an unreadable block, or a wait for an
// operator. It never excuses wrong data.
class LossOracle {
 public:
  LossOracle(RunContext& context, Cluster& cluster, DamageLog& damage, const Scenario& scenario)
      : context_(context), cluster_(cluster), damage_(damage), scenario_(scenario) {}

  // Notes the blocks that no in_sync replica holds intact. Call it after each damage and each new epoch.
  void inspect_groups();

  bool may_be_unreadable(const BlockRange& block) const;
  // The write needs the content of a block that may be unreadable now, or its attachment may refuse the group
  // because a replica has lost commits (C5). Or the write `keeps_version` (C2), and was in flight when the
  // block became lost.
  bool may_fail_write(const history::Operation& operation, bool keeps_version) const;
  // C5: a replica has gone backwards, a fault has damaged a merge source, and the attachment predates the
  // merge.
  bool may_be_refused(const history::Operation& operation, GroupId group_id) const;
  // Only a former replica may have it intact.
  bool may_await_repair(const BlockRange& block) const { return damaged_blocks_.contains(block); }
  // The members hold different data, and one of them is damaged or restored.
  bool lacks_mirrored_data(const BlockRange& block);
  bool may_have_torn_blocks() const {
    return !torn_blocks_.empty() || !damaged_blocks_.empty() || !lost_groups_.empty();
  }
  bool is_complete(GroupId group_id, const pb::Replica& replica);
  // No in_sync replica is complete and has a witness, and no merge of all replicas can replace the witness.
  bool may_wait(GroupId group_id);
  // The metadata was replaced, and a later epoch could have been on a missing replica, or on two targets that
  // are absent, damaged or without a witness.
  bool may_hide_epoch(GroupId group_id);
  // Each in_sync replica is missing or damaged.
  bool may_need_salvage(GroupId group_id);
  // At least half of the voters have lost their drives.
  bool may_lack_majority() const;
  // One target has lost a drive and another has lost power, or half of the voters have lost a drive.
  bool may_have_unverified_metadata() const;
  // The same, but any restart of the other target counts.
  bool may_have_unverified_proposal() const;
  // Neither the metadata nor a replica describes it any more.
  bool may_lose_record(const pb::VolumeRecord& volume);
  // A drive that has been a replica of the group, or of any group, is erased, unusable or restored.
  bool has_missing_drive(GroupId group_id);
  bool has_missing_drive();

  // The present drives about which `cluster confirm-drives`, or its --accept-torn-blocks, would be false.
  std::set<std::string> list_restored_drives(GroupId group_id);
  // The same, and those whose last commit a zeroed sector has hidden.
  bool has_reverted_drive(GroupId group_id);
  std::set<std::string> list_drives_with_damaged_tail();

  // The operator could not make the statement that would have kept these blocks.
  void allow_torn_blocks() { are_torn_blocks_allowed_ = true; }
  // The group has no in_sync replica, and may lose the blocks that its other replicas cannot prove current.
  void record_group_loss(GroupId group_id) { record_group_loss(group_id, find_salvage_sources(group_id)); }
  // Any block may have been written in an epoch that no reachable drive has stored.
  void record_unproven_group(GroupId group_id) { record_group_loss(group_id, {}); }

  // The facts about each replica on which the decisions depend.
  std::string describe_group(GroupId group_id);

 private:
  struct EpochStart {
    uint32_t epoch = 0;
    int64_t time_ns = 0;
  };
  struct Corruption {
    size_t fault_count = 0;  // Of those that had hit this block at `start_ns`.
    int64_t start_ns = 0;
    int64_t end_ns = history::kNever;  // When an in_sync replica was found to have the block intact.
  };
  struct SalvageSources {
    std::vector<std::pair<const Disk*, uint32_t>> syncing_disks;  // Each with its join epoch.
    // Each, with the earlier syncing replicas beside it, has all acknowledged writes that those above lack.
    std::vector<std::pair<const Disk*, std::set<const Disk*>>> former_disks;
  };

  SalvageSources find_salvage_sources(GroupId group_id);
  std::set<std::string> list_drive_uuids(const SalvageSources& sources);
  std::set<std::string> find_map_repair_sources(const BlockRange& block);
  bool can_salvage(const SalvageSources& sources, const BlockRange& block);
  void record_group_loss(GroupId group_id, const SalvageSources& sources);
  bool may_be_lost_in_salvage(const BlockRange& block) const;

  pb::GroupRecord get_record(GroupId group_id) const;
  // Each drive that an epoch of the group has named.
  std::vector<pb::Replica> list_past_replicas(GroupId group_id) const;
  bool is_damaged_or_destroyed(const std::string& drive_uuid) const;
  bool has_failed(const TargetNode& target) const;
  ptrdiff_t get_min_voter_count() const;
  const Disk* find_disk(const pb::Replica& replica);
  bool is_missing(GroupId group_id, const pb::Replica& replica);
  bool has_witnesses(GroupId group_id, const pb::Replica& replica) const;
  bool has_unknown_tail(GroupId group_id, const pb::Replica& replica);
  bool may_have_omitted_blocks(GroupId group_id, const pb::Replica& replica) const;
  bool can_merge(GroupId group_id, const pb::Replica& replica);
  bool can_former_replica_salvage(GroupId group_id);
  bool has_unprovable_block(GroupId group_id);
  bool have_sources_lost_block(const pb::GroupRecord& record);
  std::set<std::string> find_settled_copies(const BlockRange& block, Version version);
  bool is_overwritten(const BlockRange& block, Version version, const std::string& drive_uuid);
  void record_repaired_blocks(const pb::GroupRecord& record);
  bool may_have_undetected_damage(const pb::GroupRecord& record, const BlockRange& block, Version version);
  bool has_copied_damaged_drives(const pb::GroupRecord& record, const pb::Replica& replica) const;
  void record_blocks_corrupted_with_log(const pb::GroupRecord& record);
  void end_corruptions_with_log(const pb::GroupRecord& record);
  bool is_corrupted_with_log(const history::Operation& operation, const BlockRange& block) const;
  void inspect_group(const pb::GroupRecord& record);

  RunContext& context_;
  Cluster& cluster_;
  DamageLog& damage_;
  const Scenario& scenario_;
  RejoinCheck rejoin_check_{context_, damage_};
  HiddenBlockCheck hidden_block_check_{context_, damage_};
  LostVersionCheck lost_version_check_{context_, damage_};
  std::set<GroupId> lost_groups_;
  std::map<GroupId, std::set<std::string>> source_drive_uuids_;  // Of the SalvageSources of `lost_groups_`.
  std::set<GroupId> groups_without_history_;    // No replica can prove that a block was never written.
  std::map<BlockRange, bool> salvaged_blocks_;  // The working set of `lost_groups_`; true if it may be lost.
  // For each damaged version, the other drives that held it intact and settled, and can therefore repair it.
  // A damaged map page shows no version, and has the drives that its repair needs.
  std::map<BlockRange, std::map<std::optional<Version>, std::set<std::string>>> damaged_blocks_;
  std::set<BlockRange> repaired_blocks_;  // Of `damaged_blocks_`: intact on an in_sync replica since then.
  std::set<BlockRange> torn_blocks_;
  std::map<BlockRange, Corruption> blocks_corrupted_with_log_;  // On every in_sync replica of one epoch.
  std::map<GroupId, int64_t> merge_end_times_ns_;    // Of the last merge; history::kNever until it ends.
  std::map<GroupId, EpochStart> last_epoch_starts_;  // Blocks become lost only at an epoch change.
  bool are_torn_blocks_allowed_ = false;
};

}  // namespace twinblock::sim
