#include "sim/rejoin_check.h"

#include <ranges>

#include "protocol/group_record.h"

namespace twinblock::sim {

RejoinCheck::Rejoin RejoinCheck::describe_rejoin(const pb::GroupRecord& record, const pb::Replica& replica) {
  Rejoin rejoin{replica.join_epoch(), record.replicas(*find_lock_owner(record)), {}};
  const GroupId group_id{record.group_id()};
  const std::string& source_uuid = rejoin.source.drive_uuid();
  if (!damage_.has_damage(source_uuid) || damage_.has_lost_commits(group_id, source_uuid)) return rejoin;
  const DriveImage* image = damage_.find_image(replica.drive_uuid());
  const DriveImage* source_image = damage_.find_image(source_uuid);
  if (image == nullptr || source_image == nullptr) return rejoin;
  for (const BlockRange& block : damage_.list_blocks(group_id)) {
    if (image->is_intact(block) && source_image->find_version(block) &&
        (source_image->runs.at(block).flags & (kRunDamaged | kRunTorn)) == kRunDamaged)
      rejoin.pairs.push_back({block, image->runs.at(block), source_image->runs.at(block)});
  }
  // A crash can take the settled flag from the source. A version that any member has settled was mirrored.
  for (const pb::Replica& member : record.replicas()) {
    const DriveImage* member_image = rejoin.pairs.empty() ? nullptr : damage_.find_image(member.drive_uuid());
    for (BlockPair& pair : rejoin.pairs) {
      if (member_image != nullptr && member_image->find_version(pair.block) == pair.damaged.version &&
          !member_image->runs.at(pair.block).has_flag(kRunUnsettled))
        pair.damaged.flags &= ~kRunUnsettled;
    }
  }
  return rejoin;
}

bool RejoinCheck::must_keep_block(const pb::Replica& replica, const BlockPair& pair) {
  if (pair.intact.version > pair.damaged.version) return damage_.is_write_pending(pair.block, pair.intact);
  // The damaged write has missed the replica in an epoch in which that was in_sync, and which is recent
  // enough for the manager to know.
  if (pair.intact.version >= pair.damaged.version || !pair.damaged.has_flag(kRunUnsettled)) return false;
  for (const auto& [epoch, record] :
       damage_.get_committed_records().at(pair.block.segment.group_id) | std::views::reverse) {
    if (record.epoch() >= replica.join_epoch()) continue;
    if (record.phase() == pb::GROUP_PHASE_SALVAGING) break;
    const pb::Replica* member = find_replica(record, replica.drive_uuid());
    if (member != nullptr && is_in_sync(*member))
      return std::max<uint32_t>(pair.damaged.applied_epoch, pair.intact.applied_epoch) <= record.epoch();
    if (std::ranges::count_if(record.replicas(), is_in_sync) >= record.copy_count()) break;
  }
  return false;
}

void RejoinCheck::check_rejoin(const pb::GroupRecord& record, const pb::Replica& replica,
                               const Rejoin& rejoin) {
  const pb::Replica* source = find_replica(record, rejoin.source.drive_uuid());
  if (source == nullptr || source->join_epoch() != rejoin.source.join_epoch() ||
      damage_.has_damage(replica.drive_uuid()) || damage_.is_metadata_replaced())
    return;
  for (const BlockPair& pair : rejoin.pairs) {
    const DriveImage* image = damage_.find_image(replica.drive_uuid());
    if (image == nullptr || !must_keep_block(replica, pair)) continue;
    context_.count_event("check.R8_rejoin");
    if (image->find_version(pair.block) != pair.damaged.version ||
        (image->runs.at(pair.block).flags & (kRunDamaged | kRunTorn)) != kRunDamaged)
      continue;
    context_.report_violation(
        "R8", fmt::format(
                  "the rejoin of {} to group {} in epoch {} replaced its intact block {} with a damaged one",
                  replica.target_name(), record.group_id(), rejoin.join_epoch, pair.block.first_block));
  }
}

void RejoinCheck::inspect_record(const pb::GroupRecord& record) {
  for (const pb::Replica& replica : record.replicas()) {
    Rejoin& rejoin = rejoins_[{record.group_id(), replica.drive_uuid()}];
    if (record.phase() != pb::GROUP_PHASE_SERVING) {
      rejoin.pairs.clear();
    } else if (is_in_sync(replica)) {
      if (rejoin.join_epoch == replica.join_epoch()) check_rejoin(record, replica, rejoin);
      rejoin = {};
    } else if (rejoin.join_epoch != replica.join_epoch()) {
      rejoin = describe_rejoin(record, replica);
    }
  }
}

}  // namespace twinblock::sim
