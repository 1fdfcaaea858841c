#include "sim/hidden_block_check.h"

#include "protocol/group_record.h"

namespace twinblock::sim {

std::vector<HiddenBlockCheck::HiddenBlock> HiddenBlockCheck::list_hidden_blocks(const pb::GroupRecord& record,
                                                                                const pb::Replica& replica) {
  std::vector<HiddenBlock> blocks;
  const GroupId group_id{record.group_id()};
  const DriveImage* image = damage_.find_image(replica.drive_uuid());
  if (image == nullptr) return blocks;
  for (const auto& [block, run] : image->runs) {
    if (block.segment.group_id != group_id || !image->is_intact(block) || !run.has_flag(kRunUnsettled))
      continue;
    HiddenBlock& hidden = blocks.emplace_back(HiddenBlock{block, run.version});
    for (const pb::Replica& source : record.replicas()) {
      if (!is_in_sync(source)) continue;
      const DriveImage* source_image = damage_.find_image(source.drive_uuid());
      const bool is_intact = source_image != nullptr && source_image->is_intact(block);
      hidden.min_version =
          std::min(hidden.min_version, is_intact ? source_image->runs.at(block).version : Version{});
    }
  }
  return blocks;
}

void HiddenBlockCheck::check_rejoins(const pb::GroupRecord& record) {
  const bool has_damaged_member = std::ranges::any_of(record.replicas(), [this](const pb::Replica& replica) {
    return damage_.has_damage(replica.drive_uuid());
  });
  for (const pb::Replica& replica : record.replicas()) {
    Rejoin& rejoin = rejoins_[{record.group_id(), replica.drive_uuid()}];
    // Damage can take the block from this drive, or lower the version of its source (R7).
    if (has_damaged_member || context_.has_final_fault || record.phase() != pb::GROUP_PHASE_SERVING ||
        rejoin.join_epoch != replica.join_epoch())
      rejoin.blocks.clear();
    const DriveImage* image = rejoin.blocks.empty() ? nullptr : damage_.find_image(replica.drive_uuid());
    if (image == nullptr) continue;
    context_.count_event("check.E5_hidden");
    for (const auto& [block, min_version] : rejoin.blocks) {
      if (image->find_version(block) >= min_version) continue;
      context_.report_violation(
          "E5", fmt::format("the rejoin of {} to group {} in epoch {} has freed its unsettled block {}",
                            replica.target_name(), record.group_id(), rejoin.join_epoch, block.first_block));
    }
    if (is_in_sync(replica)) rejoin.blocks.clear();
  }
}

void HiddenBlockCheck::inspect_record(const pb::GroupRecord& record) {
  check_rejoins(record);
  if (record.phase() != pb::GROUP_PHASE_SERVING || context_.has_final_fault) return;
  for (const pb::Replica& replica : record.replicas()) {
    Rejoin& rejoin = rejoins_[{record.group_id(), replica.drive_uuid()}];
    if (is_in_sync(replica) || rejoin.join_epoch == replica.join_epoch()) continue;
    rejoin = {replica.join_epoch(), list_hidden_blocks(record, replica)};
    if (rejoin.blocks.empty()) continue;
    // By the next epoch, the copy would have replaced a freed block.
    context_.simulation.schedule_event(3 * context_.scenario.get_request_time(), [this, record] {
      if (damage_.get_stored_group(GroupId{record.group_id()}).active().epoch() == record.epoch())
        check_rejoins(record);
    });
  }
}

}  // namespace twinblock::sim
