#include "store/slot_writer.h"

#include "store/block_hashes.h"

namespace twinblock::store {
namespace {

constexpr size_t kSortedCopyBatchSize = 16384;
// Reading this much costs about as much as one more read.
constexpr uint64_t kMaxReadGapBytes = 16 << 10;

}  // namespace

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

void SlotWriter::add_copy(const HashedEntry& source, Sector destination, Sector page_sector) {
  copies_.push_back({source, destination, page_sector});
  ++state_.counters.evacuated_block_count;
}

// Scattered holes take one write each in any order, so the copies can follow the order of their sources, in
// which one read serves many of them.
bool SlotWriter::should_sort_copies() const {
  return !state_.drive.is_inline() && state_.zones.should_fill_holes();
}

bool SlotWriter::is_copy_batch_full() const {
  return copies_.size() >= (should_sort_copies() ? kSortedCopyBatchSize : get_batch_size());
}

Task<> SlotWriter::flush() {
  if (should_sort_copies()) {
    // In slices: a quicksort that postpones the upper part of each large range.
    std::vector<std::span<Copy>> ranges{copies_};
    while (!ranges.empty()) {
      const std::span<Copy> range = ranges.back();
      ranges.pop_back();
      if (range.size() <= 256) {
        std::ranges::sort(range, {}, &Copy::get_source);
      } else {
        std::ranges::nth_element(range, range.begin() + range.size() / 2, {}, &Copy::get_source);
        ranges.insert(ranges.end(), {range.first(range.size() / 2), range.subspan(range.size() / 2)});
      }
      co_await pacer_.add_work(range.size() * kMapEntryCost);
    }
  }
  for (std::span<const Copy> remaining = copies_; !remaining.empty();) {
    const size_t count = std::min(get_batch_size(), remaining.size());
    co_await copy_blocks(remaining.first(count));
    co_await pacer_.add_work(2 * count * kBlockIoCost);
    remaining = remaining.subspan(count);
  }
  copies_.clear();
  for (const Copy& copy : damaged_copies_) co_await copy_damaged_block(copy);
  damaged_copies_.clear();
  co_await flush_pages();
}

Task<> SlotWriter::copy_blocks(std::span<const Copy> copies) {
  const uint64_t max_gap_bytes = state_.drive.is_inline() ? 0 : kMaxReadGapBytes;
  SectorList sectors;
  boost::container::small_vector<size_t, 4> offsets;
  uint64_t read_end = 0;
  for (const Copy& copy : copies) {
    const uint64_t start = get_offset_bytes(copy.get_source());
    // Extends the previous read in whole blocks, unless that would leave the zone.
    const uint64_t extended_end = read_end + round_up(start + kBlockSize - read_end, kBlockSize);
    if (sectors.empty() || start + kBlockSize <= read_end || start > read_end + max_gap_bytes ||
        extended_end > round_up(start + 1, state_.geometry.zone_size_bytes)) {
      sectors.push_back(copy.get_source());
      read_end = start + kBlockSize;
    } else {
      for (; read_end < extended_end; read_end += kBlockSize) sectors.push_back(get_sector_at(read_end));
    }
    offsets.push_back(sectors.size() * kBlockSize - (read_end - start));
  }
  const Buffer blocks = co_await state_.drive.read_blocks(std::move(sectors));
  for (size_t index = 0; index < copies.size(); ++index) {
    const ByteSpan block = ByteSpan(blocks).subspan(offsets[index], kBlockSize);
    if (is_block_intact(block, copies[index].extent)) {
      add_write(copies[index].destination, block);
    } else {
      damaged_copies_.push_back(copies[index]);
    }
  }
  if (!writes_.empty()) co_await flush_writes();
}

Task<> SlotWriter::copy_damaged_block(Copy copy) {
  const TimePoint start = state_.environment.get_time();
  const Buffer block = co_await state_.drive.reread_block(copy.extent);
  if (block.empty()) {
    failed_copies_[copy.page_sector].push_back(
        {copy.get_source(), copy.destination, state_.environment.get_time() - start});
    co_return;
  }
  add_write(copy.destination, block);
  co_await flush_writes();
}

Task<> SlotWriter::flush_pages() {
  if (page_sectors_.empty()) co_return;
  for (size_t index = 0; index < page_sectors_.size(); ++index) {
    add_write(page_sectors_[index], ByteSpan(pages_).subspan(index * kBlockSize, kBlockSize));
  }
  co_await flush_writes();
  co_await pacer_.add_work(page_sectors_.size() * kBlockIoCost);
  page_sectors_.clear();
  pages_.clear();
}

void SlotWriter::add_write(Sector sector, ByteSpan block) {
  if (!writes_.empty()) {
    DriveWrite& last = writes_.back();
    if (last.offset_bytes + last.data.size() == get_offset_bytes(sector) &&
        last.data.data() + last.data.size() == block.data()) {
      last.data = {last.data.data(), last.data.size() + block.size()};
      return;
    }
  }
  writes_.push_back({get_offset_bytes(sector), block});
}

Task<> SlotWriter::flush_writes() {
  std::ignore = co_await state_.drive.write(writes_);
  writes_.clear();
}

}  // namespace twinblock::store
