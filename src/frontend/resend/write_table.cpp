#include "frontend/resend/write_table.h"

#include <array>
#include <atomic>
#include <bit>

namespace twinblock {
namespace {

constexpr int kBitsPerSizeClass = 4;
constexpr int kProcessSlotCount = 32;

}  // namespace

WriteTable::SizeClassAndOffset::type WriteTable::SizeClassAndOffset::operator()(const Entry& entry) const {
  return {(static_cast<int>(std::bit_width(entry.range.size_bytes)) - 1) / kBitsPerSizeClass,
          entry.range.offset_bytes};
}

WriteTable::WriteTable(std::unique_ptr<WriteRecordStorage> storage)
    : storage_(std::move(storage)), records_(storage_->get_records()) {
  std::array<int, kProcessSlotCount> process_ids{};
  for (const WriteRecord& record : records_) {
    Entry& entry = append_entry();
    if (record.protocol == WriteRecord::Protocol::kSavedProcess && record.process_slot != 0) {
      entry.AutoUnlinkHook::unlink();
      process_ids[record.process_slot] = static_cast<int>(record.checksum);
      saved_processes_[process_ids[record.process_slot]] = &entry;
      continue;
    }
    if (record.kind == WriteRecord::Kind::kUnused) continue;
    index_entry(entry);
    entry.end_sequence = 0;
    if ((record.flags & WriteRecord::kReplaced) != 0) entry.replacement_sequence = 0;
    abandon_entry(entry);
  }
  for (Entry& entry : abandoned_entries_) set_process(entry, process_ids[get_record(entry).process_slot]);
}

WriteTable::Entry& WriteTable::append_entry() {
  Entry& entry = entries_.emplace_back();
  entry.index = entries_.size() - 1;
  unused_entries_.push_back(entry);
  return entry;
}

void WriteTable::index_entry(Entry& entry) {
  entry.AutoUnlinkHook::unlink();
  entry.range = get_record(entry).range;
  entry.checksum = get_record(entry).checksum;
  entry.reply_number = entry.end_sequence = entry.replacement_sequence = kNever;
  entry.reply_end_bytes = kNever;
  entry.process_id = 0;
  entry.is_observed_only_by_session = entry.has_extended_window = false;
  overlap_index_.insert(entry);
  used_size_classes_ |= 1U << SizeClassAndOffset()(entry).first;
}

Status WriteTable::reserve_entry() {
  if (!unused_entries_.empty()) return {};
  if (entries_.size() == records_.size()) {
    TWINBLOCK_RETURN_IF_ERROR(storage_->grow_to(std::max(kInitialRecordCount, 2 * records_.size())));
    records_ = storage_->get_records();
  }
  append_entry();
  return {};
}

Result<WriteTable::Entry*> WriteTable::add_entry(const WriteRecord& record) {
  TWINBLOCK_RETURN_IF_ERROR(reserve_entry());
  Entry& entry = unused_entries_.front();
  get_record(entry) = record;
  get_record(entry).ends_with_export = is_inheritance_disabled_ ? 1 : 0;
  // The process can be killed between two stores, and this record may be about to replace another.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  index_entry(entry);
  return &entry;
}

void WriteTable::remove_entry(Entry& entry) {
  adopt_entry(entry.index);
  get_record(entry).kind = WriteRecord::Kind::kUnused;
  entry.OverlapHook::unlink();
  entry.ResendHook::unlink();
  entry.AutoUnlinkHook::unlink();
  unused_entries_.push_front(entry);
}

void WriteTable::abandon_entry(Entry& entry) {
  TWINBLOCK_CHECK(entry.end_sequence != kNever);
  entry.session = nullptr;
  entry.AutoUnlinkHook::unlink();
  abandoned_entries_.push_back(entry);
  entry.ResendHook::unlink();
  abandoned_index_.insert(entry);
  ++abandoned_count_;
  ++abandon_sequence_;
}

WriteTable::Entry* WriteTable::adopt_entry(uint32_t index) {
  if (index >= entries_.size()) return nullptr;
  Entry& entry = entries_[index];
  if (entry.session != nullptr || !entry.ResendHook::is_linked()) return nullptr;
  entry.ResendHook::unlink();
  entry.AutoUnlinkHook::unlink();
  --abandoned_count_;
  return &entry;
}

void WriteTable::remove_abandoned_entries(const std::function<bool(const Entry&)>& is_obsolete) {
  for (auto position = abandoned_entries_.begin(); position != abandoned_entries_.end();) {
    if (Entry& entry = *position++; is_obsolete(entry)) remove_entry(entry);
  }
}

void WriteTable::inherit_entries(uint32_t attach_count) {
  remove_abandoned_entries([this](const Entry& entry) { return get_record(entry).ends_with_export != 0; });
  for (const Entry& entry : abandoned_entries_) {
    WriteRecord& record = get_record(entry);
    // An attachment between the two may have done anything.
    if (record.attach_count + 1 != attach_count) record.flags |= kConflictFlags;
    // That includes a reservation, which the access generation of the new attachment does not show.
    if ((record.flags & kConflictFlags) == kConflictFlags) record.flags &= ~WriteRecord::kInvisible;
    record.attach_count = attach_count;
  }
}

void WriteTable::save_process(const SavedProcess& process) {
  uint32_t used_slots = 1;
  for (const auto& [process_id, entry] : saved_processes_)
    used_slots |= 1U << get_record(*entry).process_slot;
  const auto slot = static_cast<uint8_t>(std::countr_one(used_slots));
  if (slot == kProcessSlotCount || !reserve_entry().is_ok()) return;
  Entry& entry = unused_entries_.front();
  entry.AutoUnlinkHook::unlink();
  saved_processes_[process.id] = &entry;
  get_record(entry) = {.checksum = static_cast<uint32_t>(process.id),
                       .attach_count = process.namespace_id,
                       .process_slot = slot};
  std::atomic_signal_fence(std::memory_order_seq_cst);  // A kill must not leave a part of it.
  get_record(entry).protocol = WriteRecord::Protocol::kSavedProcess;
}

std::vector<WriteTable::SavedProcess> WriteTable::list_saved_processes() const {
  std::vector<SavedProcess> processes;
  processes.reserve(saved_processes_.size());
  for (const auto& [process_id, entry] : saved_processes_)
    processes.push_back({process_id, records_[entry->index].attach_count});
  return processes;
}

void WriteTable::remove_process(int process_id) {
  for (Entry& entry : abandoned_entries_) {
    if (entry.process_id == process_id) set_process(entry, 0);
  }
  const auto saved = saved_processes_.extract(process_id);
  if (!saved) return;
  get_record(*saved.mapped()).protocol = {};
  unused_entries_.push_front(*saved.mapped());
}

void WriteTable::set_process(Entry& entry, int process_id) {
  entry.process_id = process_id;
  const auto saved = saved_processes_.find(process_id);
  get_record(entry).process_slot =
      saved == saved_processes_.end() ? 0 : get_record(*saved->second).process_slot;
}

void WriteTable::clear_process(const ExportSession& session) {
  for (Entry& entry : entries_) {
    if (entry.session == &session && get_record(entry).kind != WriteRecord::Kind::kUnused)
      set_process(entry, 0);
  }
}

WriteTable::Entries WriteTable::find_overlapping_entries(const ByteRange& range, uint64_t oldest_sequence) {
  Entries found;
  for (uint32_t classes = used_size_classes_; classes != 0; classes &= classes - 1) {
    const int size_class = std::countr_zero(classes);
    const uint64_t max_size_bytes = UINT64_MAX >> (64 - (size_class + 1) * kBitsPerSizeClass);
    const std::pair end_key(size_class, range.get_end());
    auto position = overlap_index_.lower_bound(
        {size_class, range.offset_bytes - std::min(range.offset_bytes, max_size_bytes)});
    while (position != overlap_index_.end() && SizeClassAndOffset()(*position) < end_key) {
      Entry& entry = *position++;
      if (entry.replacement_sequence < oldest_sequence) {
        entry.OverlapHook::unlink();
      } else if (entry.range.get_end() > range.offset_bytes) {
        found.push_back(&entry);
      }
    }
  }
  return found;
}

WriteTable::Entries WriteTable::find_equal_entries(uint64_t offset_bytes, uint32_t checksum) {
  Entries found;
  for (auto [position, end] = content_index_.equal_range({offset_bytes, checksum}); position != end;
       ++position) {
    found.push_back(&*position);
  }
  return found;
}

WriteTable::Entries WriteTable::find_session_entries(const ByteRange& range) {
  Entries found;
  for (auto position = content_index_.lower_bound({range.offset_bytes, 0});
       position != content_index_.end() && position->range.offset_bytes < range.get_end(); ++position) {
    if (range.contains(position->range)) found.push_back(&*position);
  }
  return found;
}

WriteTable::Entries WriteTable::find_abandoned_entries(const ByteRange& range) {
  Entries found;
  if (!range.contains(WriteRecord::kUnknownRange)) {
    for (auto [position, end] = abandoned_index_.equal_range(0); position != end; ++position) {
      if (position->range == WriteRecord::kUnknownRange) found.push_back(&*position);
    }
  }
  for (auto position = abandoned_index_.lower_bound(range.offset_bytes);
       position != abandoned_index_.end() && position->range.offset_bytes < range.get_end(); ++position) {
    if (range.contains(position->range)) found.push_back(&*position);
  }
  return found;
}

}  // namespace twinblock
