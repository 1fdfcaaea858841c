#include "store/map/damage_marks.h"

#include <algorithm>
#include <ranges>

namespace twinblock::store {
namespace {

constexpr size_t kMaxMarkCount = 65536;

struct SavedMark {
  SegmentId segment;
  Version version;
  uint32_t block = 0;
  uint32_t reserved = 0;
};
static_assert(sizeof(SavedMark) == 40);

}  // namespace

bool DamageMarks::is_marked(const SegmentId& segment, const BlockRun& run) const {
  const auto mark = marks_.find({segment, run.first_block});
  return mark != marks_.end() && run.has_data() && mark->second.version == run.version;
}

void DamageMarks::set_mark(const SegmentId& segment, uint32_t block, Version version, TimePoint reread_time) {
  const auto mark = marks_.insert_or_assign({segment, block}, Mark{version, reread_time}).first;
  if (marks_.size() <= kMaxMarkCount) return;
  // Scans ascend, so the preceding marks are the recent ones.
  marks_.erase(std::next(mark) == marks_.end() ? marks_.begin() : std::prev(marks_.end()));
}

void DamageMarks::erase_marks(const BlockRange& range) {
  marks_.erase(marks_.lower_bound({range.segment, range.first_block}),
               marks_.lower_bound({range.segment, range.get_end_block()}));
}

void DamageMarks::reset_reread_times(GroupId group_id) {
  for (auto& [key, mark] : marks_) {
    if (key.first.group_id == group_id) mark.reread_time = TimePoint::min();
  }
}

std::vector<uint32_t> DamageMarks::list_due_blocks(const BlockRange& range, TimePoint now) const {
  std::vector<uint32_t> blocks;
  const auto end = marks_.lower_bound({range.segment, range.get_end_block()});
  for (auto mark = marks_.lower_bound({range.segment, range.first_block}); mark != end; ++mark) {
    if (mark->second.reread_time <= now) blocks.push_back(mark->first.second);
  }
  return blocks;
}

std::vector<BlockRange> DamageMarks::list_blocks(const BlockRange& previous, size_t max_count) const {
  std::vector<BlockRange> blocks;
  for (auto mark = marks_.upper_bound({previous.segment, previous.first_block});
       mark != marks_.end() && blocks.size() < max_count; ++mark) {
    blocks.push_back({mark->first.first, mark->first.second, 1});
  }
  return blocks;
}

void DamageMarks::set_checkpoint_limit(uint64_t size_bytes) {
  max_saved_count_ = size_bytes / sizeof(SavedMark);
}

uint64_t DamageMarks::get_checkpoint_bytes() const {
  return is_empty() ? 0
                    : sizeof(CheckpointRecord) + kRecordKey.size() +
                          std::min(marks_.size(), max_saved_count_) * sizeof(SavedMark);
}

std::string DamageMarks::encode_marks() const {
  std::string value;
  for (const auto& [key, mark] : std::views::take(marks_, std::min(marks_.size(), max_saved_count_))) {
    const SavedMark saved{key.first, mark.version, key.second};
    value += to_text(get_object_bytes(saved));
  }
  return value;
}

void DamageMarks::restore_marks(std::string_view value) {
  for (; value.size() >= sizeof(SavedMark); value.remove_prefix(sizeof(SavedMark))) {
    const auto saved = load_object<SavedMark>(to_bytes(value));
    set_mark(saved.segment, saved.block, saved.version, TimePoint::min());
  }
}

}  // namespace twinblock::store
