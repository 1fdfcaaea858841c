#include "target/recovery/refused_writes.h"

#include <algorithm>
#include <array>

#include "protocol/group_record.h"
#include "target/recovery/run_cursor.h"

namespace twinblock {
namespace {

// [first][second]: the blocks in which replica `first` has a higher version than replica `second`.
using NewerBlockCounts = std::array<std::array<uint64_t, kMaxReplicaCount>, kMaxReplicaCount>;

// R11: if the full replica fails during the rejoin, a salvage must be able to keep each hidden version. No
// fence has followed a write of this epoch.
bool may_hide_run(const ReplicaContext& context, const BlockRun& run) {
  return (run.get_state_flags() & ~(kRunZero | kRunUnsettled)) == 0 &&
         (!run.has_flag(kRunUnsettled) || Epoch{run.applied_epoch} == context.get_epoch());
}

// Adds a prefix of `range` to `counts`, and removes that prefix. Returns false if a read fails, or if the
// replicas differ in more than intact, unsettled writes of this epoch.
Task<bool> count_newer_blocks(ReplicaContext& context, BlockRange& range, NewerBlockCounts& counts) {
  std::vector<RunBuffer> contents;
  BlockRange prefix = range;
  for (int index = 0; index < context.group.replicas_size(); ++index) {
    const RequestHeader header{.opcode = Opcode::kRead,
                               .read_mode = ReadMode::kMetadata,
                               .epoch = context.get_epoch(),
                               .range = prefix};
    auto reply = co_await context.agent.repair_client->call_replica(index, header, context.get_deadline());
    if (!reply.is_ok() || reply->content.covered_block_count == 0) co_return false;
    prefix.block_count = std::min(prefix.block_count, reply->content.covered_block_count);
    contents.push_back(std::move(reply->content));
  }
  remove_prefix(range, prefix.block_count);
  std::vector<RunCursor> cursors;
  cursors.reserve(contents.size());
  for (const RunBuffer& content : contents) cursors.emplace_back(to_span(content.runs));
  for (uint32_t block = prefix.first_block; block < prefix.get_end_block();) {
    std::array<BlockRun, kMaxReplicaCount> states;
    uint32_t end_block = prefix.get_end_block();
    for (size_t index = 0; index < cursors.size(); ++index) {
      states[index] = cursors[index].get_run(block, end_block);
      end_block = states[index].get_end_block();
      if (!may_hide_run(context, states[index])) co_return false;
    }
    for (size_t first = 0; first < cursors.size(); ++first) {
      for (size_t second = 0; second < cursors.size(); ++second) {
        if (states[first].version <= states[second].version) continue;
        if (!states[first].has_flag(kRunUnsettled)) co_return false;
        counts[first][second] += end_block - block;
      }
    }
    block = end_block;
  }
  co_return true;
}

}  // namespace

Task<std::vector<std::string>> list_holders_of_refused_writes(ReplicaContext& context,
                                                              std::vector<BlockRange> ranges) {
  std::vector<std::string> drive_uuids;
  // Without free blocks, this replica may lack writes of the full one, which its copy would have to store.
  if (context.group.phase() != pb::GROUP_PHASE_SERVING || !context.group.unrepaired_volume_ids().empty() ||
      !std::ranges::all_of(context.group.replicas(), is_in_sync) || context.store.get_free_block_count() == 0)
    co_return drive_uuids;
  NewerBlockCounts counts{};
  for (BlockRange& range : ranges) {
    while (range.block_count > 0 && !context.is_deleted(range.segment)) {
      if (!co_await count_newer_blocks(context, range, counts)) co_return drive_uuids;
    }
  }
  const auto& own_counts = counts[context.replica_index];
  const size_t full_index = std::ranges::max_element(own_counts) - own_counts.begin();
  for (int index = 0; index < context.group.replicas_size() && own_counts[full_index] > 0; ++index) {
    if (counts[index][full_index] > 0) drive_uuids.push_back(context.group.replicas(index).drive_uuid());
  }
  co_return drive_uuids;
}

}  // namespace twinblock
