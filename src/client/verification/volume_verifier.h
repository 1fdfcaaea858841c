#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/io/lost_block_set.h"
#include "client/mirror/mirror_client.h"
#include "protocol/admin.pb.h"

namespace twinblock {

struct VolumeDifference {
  uint64_t offset_bytes = 0;  // Of the first block.
  uint64_t block_count = 0;   // Consecutive within one segment.
  std::string description;    // What each copy holds.
};

struct VerificationReport {
  static constexpr size_t kMaxListedDifferenceCount = 100;

  bool are_copies_identical() const { return differing_block_count == 0 && incomplete_group_count == 0; }

  uint64_t compared_block_count = 0;    // Blocks with data on at least one copy.
  uint64_t differing_block_count = 0;   // Among in_sync copies. Includes blocks that are damaged or suspect.
  uint64_t lost_block_count = 0;        // Marked as lost on an in_sync copy (R5).
  uint64_t incomplete_group_count = 0;  // Groups in which a copy is missing, or is syncing and lacks blocks.
  LostBlockSet lost_blocks;
  std::vector<VolumeDifference> differences;
};

// Reads the data of every copy in every layer, without an attachment, and repairs nothing. A write in flight
// is not a difference. Fails if a replica cannot be read. Requires an administrator's credential. `topology`
// is the reply to show_volume. `on_progress`, if set, receives the completed fraction.
Task<Result<VerificationReport>> verify_volume(Environment& environment, Network& data_network,
                                               pb::AdminReply topology,
                                               std::function<void(double)> on_progress = {});
// The same over existing connections, to verify many volumes.
Task<Result<VerificationReport>> verify_volume(Environment& environment, MirrorClient& mirror,
                                               pb::AdminReply topology,
                                               std::function<void(double)> on_progress = {});

}  // namespace twinblock
