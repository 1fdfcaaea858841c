#include "sim_environment/disk.h"

#include "base/ids.h"

namespace twinblock::sim {
namespace {

// Calls `visit(page_index, offset_in_page, offset_in_range, size_bytes)` for each page of a range.
template <typename Visitor>
void visit_pages(uint64_t offset_bytes, uint64_t size_bytes, Visitor visit) {
  for (uint64_t done_bytes = 0; done_bytes < size_bytes;) {
    const uint64_t position = offset_bytes + done_bytes;
    const uint64_t part_bytes = std::min(size_bytes - done_bytes, kBlockSize - position % kBlockSize);
    visit(position / kBlockSize, position % kBlockSize, done_bytes, part_bytes);
    done_bytes += part_bytes;
  }
}

template <typename Pointer>
ByteSpan get_page_bytes(const Pointer& page) {
  static constexpr std::array<std::byte, kBlockSize> kZeros{};
  return page ? *page : kZeros;
}

}  // namespace

Disk::Disk(std::string path, uint64_t size_bytes, uint32_t alignment_bytes, uint64_t seed)
    : path_(std::move(path)),
      size_bytes_(size_bytes),
      alignment_bytes_(alignment_bytes),
      medium_id_(static_cast<uint32_t>(seed)),
      random_(seed) {}

Disk::PagePointer Disk::patch_page(const PagePointer& page, uint64_t offset_bytes, ByteSpan data) {
  auto patched = std::make_shared_for_overwrite<Page>();
  if (data.size() < kPageSize) std::ranges::copy(get_page_bytes(page), patched->begin());
  std::ranges::copy(data, patched->begin() + offset_bytes);
  return patched;
}

Disk::PagePointer Disk::find_page(uint64_t page_index) const {
  const auto entry = pages_.find(page_index);
  return entry == pages_.end() ? nullptr : entry->second;
}

void Disk::read_bytes(uint64_t offset_bytes, MutableByteSpan data) const {
  visit_pages(
      offset_bytes, data.size(), [&](uint64_t index, uint64_t page_offset, uint64_t offset, uint64_t size) {
        std::memcpy(data.data() + offset, get_page_bytes(find_page(index)).data() + page_offset, size);
      });
}

void Disk::write_bytes(uint64_t offset_bytes, ByteSpan data) {
  write_to_cache(offset_bytes, data, ++write_sequence_);
  make_range_durable(offset_bytes, data.size());
}

void Disk::write_to_cache(uint64_t offset_bytes, ByteSpan data, uint64_t write_sequence) {
  ++change_count_;
  unreadable_offsets_.erase(
      unreadable_offsets_.lower_bound(offset_bytes),
      unreadable_offsets_.lower_bound(offset_bytes + data.size() / kSectorSize * kSectorSize));
  visit_pages(offset_bytes, data.size(),
              [&](uint64_t index, uint64_t page_offset, uint64_t offset, uint64_t size) {
                PagePointer& page = pages_[index];
                undo_records_[index].push_back({page, write_sequence});
                page = patch_page(page, page_offset, data.subspan(offset, size));
              });
}

void Disk::make_range_durable(uint64_t offset_bytes, uint64_t size_bytes) {
  ++change_count_;
  visit_pages(offset_bytes, size_bytes, [&](uint64_t index, uint64_t page_offset, uint64_t, uint64_t size) {
    const auto entry = undo_records_.find(index);
    if (entry == undo_records_.end()) return;
    const PagePointer current = find_page(index);
    const ByteSpan current_bytes = get_page_bytes(current);
    if (size < kPageSize) {
      for (UndoRecord& record : entry->second) {
        record.page = patch_page(record.page, page_offset, current_bytes.subspan(page_offset, size));
      }
      std::erase_if(entry->second, [&](const UndoRecord& record) {
        return std::memcmp(record.page->data(), current_bytes.data(), kPageSize) == 0;
      });
    }
    if (size == kPageSize || entry->second.empty()) undo_records_.erase(entry);
  });
}

void Disk::make_writes_durable(const std::function<bool(uint64_t write_sequence)>& is_selected) {
  ++change_count_;
  for (auto entry = undo_records_.begin(); entry != undo_records_.end();) {
    std::vector<UndoRecord>& records = entry->second;
    const auto last_selected = std::find_if(records.rbegin(), records.rend(), [&](const UndoRecord& record) {
      return is_selected(record.write_sequence);
    });
    records.erase(records.begin(), last_selected.base());
    entry = records.empty() ? undo_records_.erase(entry) : std::next(entry);
  }
}

void Disk::lose_power(PowerLoss mode) {
  ++change_count_;
  const uint64_t unit_bytes = mode == PowerLoss::kRandomSectors ? kSectorSize : kPageSize;
  for (const auto& [page_index, records] : std::exchange(undo_records_, {})) {
    for (uint64_t offset = 0; offset < kPageSize && mode != PowerLoss::kKeepAll; offset += unit_bytes) {
      const uint64_t record_index = mode == PowerLoss::kLoseAll ? 0 : random_.draw_below(records.size() + 1);
      if (record_index == records.size()) continue;
      PagePointer& page = pages_[page_index];
      page = patch_page(page, offset, get_page_bytes(records[record_index].page).subspan(offset, unit_bytes));
    }
  }
}

bool Disk::reserve_space(uint64_t offset_bytes, uint64_t size_bytes) {
  const auto range = boost::icl::interval<uint64_t>::right_open(
      offset_bytes / kPageSize, (offset_bytes + size_bytes + kPageSize - 1) / kPageSize);
  if (boost::icl::contains(allocated_pages_, range)) return true;
  if (!(faults.is_full || get_allocated_bytes() >= faults.max_allocated_bytes)) allocated_pages_.add(range);
  return !(faults.is_full || get_allocated_bytes() >= faults.max_allocated_bytes);
}

void Disk::release_space(uint64_t offset_bytes, uint64_t size_bytes) {
  const uint64_t first_index = (offset_bytes + kPageSize - 1) / kPageSize;
  const uint64_t end_index = (offset_bytes + size_bytes) / kPageSize;
  if (first_index >= end_index) return;
  allocated_pages_.subtract(boost::icl::interval<uint64_t>::right_open(first_index, end_index));
  // The content is undefined: a file reads as zeros, and a device may keep the old bytes.
  if (random_.draw_below(2) == 0) return;
  ++write_sequence_;
  ++change_count_;
  for (auto page = pages_.lower_bound(first_index); page != pages_.end() && page->first < end_index;) {
    undo_records_[page->first].push_back({page->second, write_sequence_});
    page = pages_.erase(page);
  }
}

std::shared_ptr<Disk> Disk::clone() {
  auto copy = std::make_shared<Disk>(path_, size_bytes_, alignment_bytes_, random_());
  copy->restore(*this);
  return copy;
}

void Disk::restore(const Disk& snapshot) {
  ++change_count_;
  unreadable_offsets_ = snapshot.unreadable_offsets_;
  pages_ = snapshot.pages_;
  undo_records_ = snapshot.undo_records_;
  allocated_pages_ = snapshot.allocated_pages_;
  write_sequence_ = std::max(write_sequence_, snapshot.write_sequence_);
}

void Disk::erase_content() {
  ++change_count_;
  unreadable_offsets_.clear();
  pages_.clear();
  undo_records_.clear();
  allocated_pages_.clear();
}

void Disk::flip_bit(uint64_t offset_bytes, int bit_index) {
  std::array<std::byte, 1> byte{};
  read_bytes(offset_bytes, byte);
  byte[0] ^= std::byte{1} << bit_index;
  write_bytes(offset_bytes, byte);
}

void Disk::make_unreadable(uint64_t offset_bytes) {
  ++change_count_;
  unreadable_offsets_.insert(offset_bytes / kSectorSize * kSectorSize);
}

bool Disk::is_readable(uint64_t offset_bytes, uint64_t size_bytes) const {
  return unreadable_offsets_.lower_bound(offset_bytes) ==
         unreadable_offsets_.lower_bound(offset_bytes + size_bytes);
}

std::vector<uint64_t> Disk::list_written_pages() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(pages_.size());
  for (const auto& [page_index, page] : pages_) offsets.push_back(page_index * kPageSize);
  return offsets;
}

std::vector<uint64_t> Disk::list_unchanged_pages(const Disk& snapshot) const {
  std::vector<uint64_t> offsets = list_written_pages();
  std::erase_if(offsets, [&](uint64_t offset) {
    return find_page(offset / kPageSize) != snapshot.find_page(offset / kPageSize);
  });
  return offsets;
}

}  // namespace twinblock::sim
