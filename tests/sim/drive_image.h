#pragma once

#include "sim/cluster.h"

namespace twinblock::sim {

// What a target would find if it opened a disk now.
struct DriveImage {
  // R12: the versions that the drive keeps beside a lost mark.
  struct LostBlock {
    std::map<Version, BlockRun> preserved_runs;
    std::map<Version, BlockRun> dropped_runs;  // By a fence.
  };

  bool can_open = false;
  uint64_t commit_sequence = 0;
  uint64_t metadata_revision = 0;
  uint64_t discarded_record_count = 0;
  uint32_t history_id = 0;
  bool detects_interrupted_commits = false;
  std::map<BlockRange, BlockRun> runs;       // By single block. A block whose state is unknown is absent.
  std::set<BlockRange> torn_suspect_blocks;  // Their torn version hides suspect previous content.
  std::map<BlockRange, LostBlock> lost_blocks;
  std::map<GroupId, Epoch> installed_epochs;
  std::map<GroupId, Epoch> active_epochs;
  std::map<GroupId, uint64_t> first_branch_ids;  // See get_first_branch_id().
  std::map<BlockRange, uint64_t> data_offsets;   // Of the blocks with intact data.

  // Empty if the metadata of `block` is unreadable.
  std::optional<Version> find_version(const BlockRange& block) const;
  bool is_intact(const BlockRange& block) const;
};

// It tells two groups with one id apart. 0 if the record no longer lists the branch that started its group.
uint64_t get_first_branch_id(const pb::GroupRecord& record);

// These run the production store on a copy of `disk` in a separate simulation, so they take no virtual time.
// `blocks` are single blocks.
DriveImage read_drive_image(const Disk& disk, std::span<const BlockRange> blocks,
                            Disk::PowerLoss power_loss = Disk::PowerLoss::kKeepAll);
// Empty if `disk` has no readable superblock.
std::string read_drive_uuid(const Disk& disk, Disk::PowerLoss mode = Disk::PowerLoss::kKeepAll);
// How many slots have two references after the replay, or are free although they have one.
uint64_t count_invalid_slots(const Disk& disk);
// Whether any block of the group is lost or damaged, also outside the working set.
bool has_unreadable_block(const Disk& disk, GroupId group_id);
// The offset of the page that a metadata read of `block` loads, if there is one.
std::optional<uint64_t> find_map_page(const Disk& disk, const BlockRange& block);
// Precondition: `block` has intact data.
std::optional<uint64_t> find_block_data(const Disk& disk, const BlockRange& block);

// Gives a blank `disk` a new store, or the image of `scenario.drive_release` if it has that size.
void format_disk(Disk& disk, const DriveIdentity& identity, const Scenario& scenario);
// Whether `disk` has all blocks of that image. Precondition: it was formatted with one.
bool has_image_blocks(const Disk& disk, const Scenario& scenario);
// Overwrites those blocks on a copy of `disk`, until a power loss. No block may be lost, also of
// `other_blocks`.
Status check_image_overwrites(const Disk& disk, std::span<const BlockRange> other_blocks, Random& random);

// Unlike Disk::clone(), this draws no random number from `disk`.
std::shared_ptr<Disk> copy_disk(const Disk& disk);

}  // namespace twinblock::sim
