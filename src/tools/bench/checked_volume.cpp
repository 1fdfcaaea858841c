#include "tools/bench/checked_volume.h"

#include <boost/container/small_vector.hpp>

namespace twinblock::bench {
namespace {

bool is_zero(ByteSpan bytes) {
  return bytes.front() == std::byte{} && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

}  // namespace

void WorkerContext::record_error(const Status& status) {
  if (state.error_count++ == 0)
    status.get_message().copy(state.first_error.data(), state.first_error.size() - 1);
}

CheckedVolume::CheckedVolume(WorkerContext& context, uint32_t volume_index,
                             std::unique_ptr<Attachment> attachment)
    : context_(context),
      volume_index_(volume_index),
      block_size_bytes_(context.plan.options.block_size_bytes),
      first_global_block_(volume_index * context.plan.get_volume_block_count()),
      histories_(context.shared.blocks.subspan(first_global_block_, context.plan.get_volume_block_count())),
      attachment_(std::move(attachment)) {}

// One buffer serves all writes, because an attachment copies its input before it suspends.
Task<Status> CheckedVolume::prefill(uint64_t first_block, uint64_t block_count) {
  context_.write_buffer.resize(block_count * block_size_bytes_);
  context_.pattern.fill(context_.write_buffer, get_position(first_block), 0, 0);
  co_return co_await attachment_->write(get_offset_bytes(first_block), context_.write_buffer);
}

Task<Status> CheckedVolume::write(uint64_t block) {
  context_.write_buffer.resize(block_size_bytes_);
  context_.next_sequence += context_.shared.workers.size();
  context_.pattern.fill(context_.write_buffer, get_position(block), histories_[block].start_write(),
                        context_.next_sequence);
  Status status = co_await attachment_->write(get_offset_bytes(block), context_.write_buffer);
  histories_[block].finish_write(status.is_ok());
  co_return status;
}

Task<Status> CheckedVolume::read(uint64_t first_block, uint64_t block_count) {
  boost::container::small_vector<uint32_t, 4> oldest_periods;
  for (const BlockHistory& history : histories_.subspan(first_block, block_count)) {
    oldest_periods.push_back(history.get_acknowledged_period());
  }
  Buffer data(block_count * block_size_bytes_);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment_->read(get_offset_bytes(first_block), data));
  context_.state.verified_bytes += data.size();
  Status status;
  for (uint64_t index = 0; index < block_count; ++index) {
    const uint64_t block = first_block + index;
    if (is_block_valid(block, ByteSpan(data).subspan(index * block_size_bytes_, block_size_bytes_),
                       oldest_periods[index]))
      continue;
    ++context_.state.wrong_block_count;
    status = make_error(ErrorCode::kDataLoss, "volume {} returned stale or foreign data at offset {}",
                        context_.plan.volumes[volume_index_].name, get_offset_bytes(block));
  }
  co_return status;
}

bool CheckedVolume::is_block_valid(uint64_t block, ByteSpan data, uint32_t oldest_period) const {
  for (size_t offset = 0; offset < data.size(); offset += kSectorSize) {
    const ByteSpan sector = data.subspan(offset, kSectorSize);
    std::optional<uint32_t> period = context_.pattern.decode_period(sector, get_position(block) + offset);
    if (!period && !context_.plan.options.should_prefill && is_zero(sector)) period = 0;
    if (!period || !histories_[block].is_period_allowed(*period, oldest_period)) return false;
  }
  return true;
}

Task<Status> CheckedVolume::discard() {
  const uint64_t size_bytes = context_.plan.options.volume_size_bytes;
  const auto start = std::chrono::steady_clock::now();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment_->write_zeroes(0, size_bytes));
  context_.state.discard_time =
      std::max(context_.state.discard_time, std::chrono::steady_clock::now() - start);
  Buffer data(std::min<uint64_t>(size_bytes, 2 << 20));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await attachment_->read(0, data));
  if (is_zero(data)) co_return Status();
  co_return make_error(ErrorCode::kDataLoss, "volume {} has data after a discard",
                       context_.plan.volumes[volume_index_].name);
}

}  // namespace twinblock::bench
