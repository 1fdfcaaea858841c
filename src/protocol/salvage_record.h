#pragma once

#include <algorithm>

#include "protocol/topology.pb.h"

namespace twinblock {

// R5: only a salvage epoch may name several drives of one target.
inline bool has_shared_target(const pb::GroupRecord& group) {
  return std::ranges::any_of(group.replicas(), [&](const pb::Replica& replica) {
    return std::ranges::count(group.replicas(), replica.target_name(), &pb::Replica::target_name) > 1;
  });
}

// With the intervals that were joined to it.
inline uint32_t get_final_epoch(const pb::EpochInterval& interval) {
  return std::max(interval.last_epoch(), interval.joined_last_epoch());
}

// R11. UINT32_MAX if it is unknown.
inline uint32_t get_first_unfenced_epoch(const pb::FenceHistory& history, uint64_t volume_id) {
  uint32_t epoch = history.first_unfenced_epoch() == 0 ? UINT32_MAX : history.first_unfenced_epoch();
  for (const pb::VolumeFence& fence : history.volumes()) {
    if (fence.volume_id() == volume_id) epoch = std::max(epoch, fence.first_unfenced_epoch());
  }
  return epoch;
}

// R5. Only such a salvage replaces the blocks that it cannot prove, and so ends the history of its group.
inline bool is_requested_salvage(const pb::GroupRecord& group) {
  return group.phase() == pb::GROUP_PHASE_SALVAGING && !group.is_automatic_salvage();
}

// R10
inline bool is_map_repair(const pb::GroupRecord& group) {
  return group.is_automatic_salvage() && std::ranges::any_of(group.replicas(), &pb::Replica::has_damaged_map);
}

}  // namespace twinblock
