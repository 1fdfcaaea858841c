#include "store/slot_writer.h"

namespace twinblock::store {

Sector SlotWriter::allocate_slot(SlotUse use) {
  const std::optional<Sector> sector = state_.zones.allocate_slot(use);
  if (!sector) {
    std::ignore = state_.drive.record_result({ErrorCode::kNoSpace, "no free slot for the checkpoint"});
    return {};
  }
  if (use == SlotUse::kMetadata) {
    ++state_.budget.metadata_slot_count;
  } else if (state_.budget.reserved_slot_count > 0) {
    --state_.budget.reserved_slot_count;
  }
  return *sector;
}

void SlotWriter::add_page(Sector sector, ByteSpan bytes) {
  page_sectors_.push_back(sector);
  const size_t offset = pages_.size();
  pages_.resize(offset + kBlockSize);
  std::fill(std::ranges::copy(bytes, pages_.begin() + offset).out, pages_.end(), std::byte{});
  ++state_.counters.written_page_count;
}

void SlotWriter::add_copy(Sector source, Sector destination) {
  copy_sources_.push_back(source);
  copy_destinations_.push_back(destination);
  ++state_.counters.evacuated_block_count;
}

size_t SlotWriter::get_batch_size() const { return state_.drive.is_inline() ? 4 : 128; }

bool SlotWriter::is_batch_full() const {
  return std::max(page_sectors_.size(), copy_sources_.size()) >= get_batch_size();
}

Task<> SlotWriter::flush() {
  const size_t batch_size = get_batch_size();
  for (size_t first = 0; first < copy_sources_.size(); first += batch_size) {
    const size_t count = std::min(batch_size, copy_sources_.size() - first);
    const auto sources = copy_sources_.begin() + first;
    const Buffer blocks = co_await state_.drive.read_blocks({sources, sources + count});
    co_await write_blocks(std::span(copy_destinations_).subspan(first, count), blocks);
    co_await pacer_.add_work(2 * count * kBlockIoCost);
  }
  copy_sources_.clear();
  copy_destinations_.clear();
  if (page_sectors_.empty()) co_return;
  co_await write_blocks(page_sectors_, pages_);
  co_await pacer_.add_work(page_sectors_.size() * kBlockIoCost);
  page_sectors_.clear();
  pages_.clear();
}

Task<> SlotWriter::write_blocks(std::span<const Sector> sectors, ByteSpan blocks) {
  writes_.clear();
  for (size_t index = 0; index < sectors.size(); ++index) {
    const uint64_t offset_bytes = get_offset_bytes(sectors[index]);
    if (!writes_.empty() && writes_.back().offset_bytes + writes_.back().data.size() == offset_bytes) {
      writes_.back().data = {writes_.back().data.data(), writes_.back().data.size() + kBlockSize};
    } else {
      writes_.push_back({offset_bytes, blocks.subspan(index * kBlockSize, kBlockSize)});
    }
  }
  std::ignore = co_await state_.drive.write(writes_);
}

}  // namespace twinblock::store
