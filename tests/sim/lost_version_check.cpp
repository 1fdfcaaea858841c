#include "sim/lost_version_check.h"

#include "protocol/group_record.h"

namespace twinblock::sim {

LostVersionCheck::Salvage LostVersionCheck::describe_salvage(const pb::GroupRecord& record) {
  Salvage salvage{record.epoch(), damage_.get_damage_count()};
  for (const pb::Replica& source : record.replicas()) {
    const DriveImage* image = damage_.find_image(source.drive_uuid());
    // A running target no longer has what the image of its truncated log shows.
    if (image == nullptr || !image->can_open ||
        image->installed_epochs.count(GroupId{record.group_id()}) == 0 ||
        image->installed_epochs.at(GroupId{record.group_id()}) < Epoch{record.epoch()})
      continue;
    for (const BlockRange& block : damage_.list_blocks(GroupId{record.group_id()})) {
      if (image->is_intact(block) && image->find_version(block) > Version{})
        salvage.versions[block].insert(image->runs.at(block).version);
    }
  }
  return salvage;
}

void LostVersionCheck::check_replica(const pb::Replica& replica, Salvage& salvage) {
  const DriveImage* image = damage_.find_image(replica.drive_uuid());
  if (image == nullptr) return;
  std::erase_if(salvage.versions,
                [&](const auto& entry) { return !image->lost_blocks.contains(entry.first); });
  for (const auto& [block, versions] : salvage.versions) {
    const DriveImage::LostBlock& lost_block = image->lost_blocks.at(block);
    for (const Version version : versions) {
      context_.count_event("check.R12");
      const bool is_dropped = lost_block.dropped_runs.contains(version);
      if (is_dropped ? !damage_.acknowledged_writes.contains({block, version})
                     : lost_block.preserved_runs.contains(version))
        continue;
      context_.report_violation(
          "R12",
          fmt::format(
              "after the salvage of group {} in epoch {}, {} {} version ({:x}, {:x}) of the lost block {}",
              to_integer(block.segment.group_id), salvage.epoch, replica.target_name(),
              is_dropped ? "lists as fenced the acknowledged" : "lacks", version.major, version.minor,
              block.first_block));
    }
  }
}

void LostVersionCheck::inspect_record(const pb::GroupRecord& record) {
  if (context_.has_final_fault) return;
  Salvage& salvage = salvages_[record.group_id()];
  if (record.phase() == pb::GROUP_PHASE_SALVAGING) {
    if (salvage.epoch != record.epoch()) salvage = describe_salvage(record);
    return;
  }
  // A later fault may have hit a source, or the preserved versions.
  if (salvage.damage_count != damage_.get_damage_count()) salvage.versions.clear();
  for (const pb::Replica& replica : record.replicas()) {
    if (is_in_sync(replica) && !salvage.versions.empty()) check_replica(replica, salvage);
  }
}

}  // namespace twinblock::sim
