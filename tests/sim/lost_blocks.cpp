// Which blocks a group may lose with its last in_sync replica. The rules are those of docs/recovery.md,
// applied to the epochs on the wire and to the drives, and not to what the manager has recorded about the
// sources.
#include <ranges>

#include "protocol/group_record.h"
#include "sim/loss_oracle.h"

namespace twinblock::sim {
namespace {

bool is_intact_and_settled(const DriveImage& image, const BlockRange& block) {
  return image.is_intact(block) && !image.runs.at(block).has_flag(kRunUnsettled);
}

}  // namespace

LossOracle::SalvageSources LossOracle::find_salvage_sources(GroupId group_id) {
  SalvageSources sources;
  const pb::GroupRecord last_record = get_record(group_id);
  if (last_record.phase() == pb::GROUP_PHASE_SALVAGING || !damage_.get_active_records().contains(group_id))
    return sources;
  uint32_t first_covered_epoch = last_record.epoch() + 1;
  for (const pb::Replica& replica : last_record.replicas()) {
    if (is_in_sync(replica) || !can_merge(group_id, replica)) continue;
    sources.syncing_disks.emplace_back(find_disk(replica), replica.join_epoch());
    first_covered_epoch = std::min(first_covered_epoch, replica.join_epoch());
  }
  return sources;
}

bool LossOracle::can_salvage(const SalvageSources& sources, const BlockRange& block) {
  for (const auto& [disk, join_epoch] : sources.syncing_disks) {
    const DriveImage& image = damage_.get_image(*disk);
    if (is_intact_and_settled(image, block) && image.runs.at(block).applied_epoch >= join_epoch) return true;
  }
  return std::ranges::any_of(sources.former_disks, [&](const Disk* disk) {
    const DriveImage& image = damage_.get_image(*disk);
    return is_intact_and_settled(image, block) &&
           image.find_version(block) == damage_.find_highest_version(block);
  });
}

void LossOracle::record_group_loss(GroupId group_id, const SalvageSources& sources) {
  lost_groups_.insert(group_id);
  if (sources.former_disks.empty()) groups_without_history_.insert(group_id);
  for (const BlockRange& block : damage_.list_blocks(group_id)) {
    bool& may_be_lost = salvaged_blocks_[block];
    may_be_lost = may_be_lost || !can_salvage(sources, block);
  }
}

bool LossOracle::may_be_lost_in_salvage(const BlockRange& block) const {
  const auto entry = salvaged_blocks_.find(block);
  return entry != salvaged_blocks_.end() ? entry->second
                                         : groups_without_history_.contains(block.segment.group_id);
}

}  // namespace twinblock::sim
