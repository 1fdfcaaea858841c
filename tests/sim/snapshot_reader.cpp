#include "sim/snapshot_reader.h"

#include <fmt/format.h>

#include "client/mirror/mirror_client.h"
#include "protocol/group_record.h"
#include "protocol/volume_layout.h"
#include "tools/history/sector_pattern.h"

namespace twinblock::sim {
namespace {

constexpr Duration kSnapshotReadTimeout = 2s;

using BlockValues = std::vector<std::optional<history::BlockValue>>;

// Fills the blocks that no higher layer has. Precondition: `content` starts at block 0 of the volume.
Status add_layer_content(uint64_t volume_id, const RunBuffer& content, BlockValues& values) {
  if (content.covered_block_count < values.size()) return {ErrorCode::kUnavailable, "the reply is partial"};
  ByteSpan data = content.data;
  for (const BlockRun& run : content.runs) {
    history::BlockValue value{};
    for (size_t sector = 0; sector < value.size() && run.has_data();
         ++sector, data = data.subspan(kSectorSize))
      value[sector] = history::identify_sector({volume_id, run.first_block * value.size() + sector},
                                               data.first(kSectorSize));
    for (uint32_t block = run.first_block; block < run.first_block + run.block_count; ++block) {
      if (values.at(block) || is_unwritten(run)) continue;
      if (!run.has_data() && !run.has_flag(kRunZero))
        return make_error(ErrorCode::kDataLoss, "block {} has the flags {:#x}", block, uint32_t{run.flags});
      values[block] = value;
    }
  }
  return {};
}

}  // namespace

Task<Status> read_snapshot_copies(Process& process, pb::AdminReply volume, LayerNumber top_layer,
                                  uint32_t block_count, std::vector<history::SnapshotRead>& reads) {
  const uint64_t volume_id = volume.volume().volume().volume_id();
  const VolumeLayout layout(volume.volume().volume());
  const BlockRange range = layout.locate_blocks(0, block_count);
  TWINBLOCK_CHECK(range.first_block == 0 && range.block_count == block_count);
  const auto group =
      std::ranges::find(volume.groups(), to_integer(range.segment.group_id), &pb::GroupRecord::group_id);
  if (group == volume.groups().end() || group->epoch() == 0 || group->phase() != pb::GROUP_PHASE_SERVING)
    co_return Status(ErrorCode::kUnavailable, "the group is not serving");
  const std::unique_ptr<MirrorClient> client = create_mirror_client(process, process.get_network());
  client->update_group(*group);
  Status first_error;
  for (int index = 0; index < group->replicas_size(); ++index) {
    if (!is_in_sync(group->replicas(index))) continue;
    BlockValues values(block_count);
    Status status;
    for (std::optional layer = top_layer; layer && status.is_ok();
         layer = layout.get_layers().find_lower_layer(*layer)) {
      RequestHeader header{.opcode = Opcode::kRead,
                           .epoch = Epoch{group->epoch()},
                           .range = layout.get_layers().move_to_layer(range, *layer)};
      set_live_layer(header, kNoLiveLayer);
      const auto reply =
          co_await client->call_replica(index, header, process.get_time() + kSnapshotReadTimeout);
      status = reply.is_ok() ? add_layer_content(volume_id, reply->content, values) : reply.get_status();
    }
    const std::string source =
        fmt::format("the copy on {} in epoch {}", group->replicas(index).target_name(), group->epoch());
    for (uint32_t block = 0; block < block_count && status.is_ok(); ++block)
      reads.push_back({volume_id, block, values[block].value_or(history::BlockValue{}), source});
    if (first_error.is_ok()) first_error = std::move(status);
  }
  co_return first_error;
}

}  // namespace twinblock::sim
