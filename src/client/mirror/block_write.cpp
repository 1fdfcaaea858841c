#include "client/mirror/block_write.h"

#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "client/mirror/read_repair.h"

namespace twinblock {

VersionedWrite::VersionedWrite(const BlockRange& blocks, ByteSpan stable_data)
    : range(blocks), data(stable_data) {
  if (data.empty()) {
    runs.push_back({.first_block = range.first_block,
                    .block_count = range.block_count,
                    .flags = kRunZero | kRunUnsettled});
    return;
  }
  runs.reserve(range.block_count);
  for (uint32_t index = 0; index < range.block_count; ++index) {
    runs.push_back({.first_block = range.first_block + index,
                    .block_count = 1,
                    .checksum = compute_crc32c(data.subspan(size_t{index} * kBlockSize, kBlockSize)),
                    .flags = kRunUnsettled});
  }
}

bool apply_update(const BlockUpdate& update, MutableByteSpan block) {
  const MutableByteSpan destination = block.subspan(update.offset_bytes);
  if (update.addition != nullptr) {
    update.addition->previous_value = load_object<uint64_t>(destination);
    const uint64_t value = update.addition->previous_value + update.addition->addend;
    std::ranges::copy(get_object_bytes(value), destination.begin());
    return true;
  }
  if (!update.expected.empty() &&
      std::memcmp(destination.data(), update.expected.data(), update.expected.size()) != 0) {
    return false;
  }
  std::ranges::copy(update.data, destination.begin());
  return true;
}

Status merge_update(const BlockUpdate& update, const RunBuffer& base, Buffer& block) {
  block.resize(kBlockSize);
  TWINBLOCK_RETURN_IF_ERROR(copy_read_result(base, update.range, 0, block));
  if (apply_update(update, block)) return {};
  std::copy_n(block.data() + update.offset_bytes, update.current.size(), update.current.data());
  return ErrorCode::kMiscompare;
}

bool is_redundant_zero_update(const BlockUpdate& update, const RunBuffer& base) {
  return !update.allocates_zeroes && update.addition == nullptr &&
         (base.runs.empty() || !base.runs.front().has_data()) &&
         std::ranges::equal(update.expected, update.data);
}

bool may_be_replaced_by_recovery(const RunBuffer& base, Epoch current_epoch) {
  return (base.runs.empty() ? Epoch{1} : get_creation_epoch(base.runs.front().version)) < current_epoch;
}

Task<Status> complete_write(const EpochContext& context, const ReplicaFanOut& fan_out,
                            const VersionedWrite& write, RollbackGuard& rollback_guard) {
  // An in_sync replica may hold a higher version than the one that a syncing replica has just applied.
  // Salvage would take the lower one for current (R5), so the write must first repair its range.
  // A syncing replica's "superseded" proves nothing: it may have applied an earlier transmission.
  if ((fan_out.get_superseded_mask() & context.members.in_sync) != 0 &&
      context.members.all != context.members.in_sync) {
    mark_coverage("client_superseded_write_repair");
    const Status status = co_await repair_blocks(context, write.range, false);
    // The write itself is durable or superseded everywhere, also if the newer block is damaged.
    if (status.get_code() != ErrorCode::kDataLoss) TWINBLOCK_CO_RETURN_IF_ERROR(status);
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(
      rollback_guard.record_acknowledged_write(context, write.range.segment, write.runs.back()));
  settle_runs(context, write.range, to_span(write.runs));
  co_return Status();
}

}  // namespace twinblock
