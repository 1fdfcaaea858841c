#include "protocol/volume_id_set.h"

#include <algorithm>

#include "base/quoted_text.h"
#include "protocol/target_control.pb.h"

namespace twinblock {
namespace {

// A record holds the ranges that start among this many ids, in about 1 KiB at most.
constexpr uint64_t kIdsPerRecord = 1024;

template <typename Iterator>
pb::VolumeIdRanges encode_subranges(Iterator range, Iterator end) {
  pb::VolumeIdRanges encoded;
  for (uint64_t previous_end_id = 0; range != end; previous_end_id = (range++)->second) {
    encoded.add_gaps_and_lengths(range->first - previous_end_id);
    encoded.add_gaps_and_lengths(range->second - range->first);
  }
  return encoded;
}

}  // namespace

VolumeIdSet::Ranges::const_iterator VolumeIdSet::find_range(uint64_t id) const {
  const auto next = ranges_.upper_bound(id);
  return next != ranges_.begin() && id < std::prev(next)->second ? std::prev(next) : ranges_.end();
}

VolumeIdSet::Ranges::iterator VolumeIdSet::erase_range(Ranges::const_iterator range) {
  changed_record_indexes_.insert(range->first / kIdsPerRecord);
  return ranges_.erase(range);
}

void VolumeIdSet::add_range(uint64_t first_id, uint64_t end_id) {
  if (first_id >= end_id) return;
  auto range = ranges_.upper_bound(first_id);
  if (range != ranges_.begin() && std::prev(range)->second >= first_id) {
    --range;
    if (range->second >= end_id) return;
    first_id = range->first;
  }
  for (; range != ranges_.end() && range->first <= end_id; range = erase_range(range))
    end_id = std::max(end_id, range->second);
  ranges_.emplace(first_id, end_id);
  changed_record_indexes_.insert(first_id / kIdsPerRecord);
}

void VolumeIdSet::add_ranges(const pb::VolumeIdRanges& ranges) {
  uint64_t end_id = 0;
  for (int index = 0; index + 1 < ranges.gaps_and_lengths_size(); index += 2) {
    const uint64_t first_id = end_id + ranges.gaps_and_lengths(index);
    end_id = first_id + ranges.gaps_and_lengths(index + 1);
    add_range(first_id, end_id);
  }
}

void VolumeIdSet::remove_id(VolumeId id) {
  const auto range = find_range(to_integer(id));
  if (range == ranges_.end()) return;
  const auto [first_id, end_id] = *range;
  erase_range(range);
  add_range(first_id, to_integer(id));
  add_range(to_integer(id) + 1, end_id);
}

void VolumeIdSet::assign_ids(const VolumeIdSet& other) {
  std::vector<std::pair<uint64_t, uint64_t>> changed_ranges;
  std::ranges::set_symmetric_difference(ranges_, other.ranges_, std::back_inserter(changed_ranges));
  for (const auto& [first_id, end_id] : changed_ranges)
    changed_record_indexes_.insert(first_id / kIdsPerRecord);
  if (!changed_ranges.empty()) ranges_ = other.ranges_;
}

void VolumeIdSet::encode_ranges(pb::VolumeIdRanges& ranges) const {
  ranges = encode_subranges(ranges_.begin(), ranges_.end());
}

Status VolumeIdSet::load_records(const std::map<std::string, std::string>& records) {
  TWINBLOCK_CHECK(changed_record_indexes_.empty());
  Status status;
  for (auto entry = records.lower_bound(std::string(kKeyPrefix));
       entry != records.end() && entry->first.starts_with(kKeyPrefix); ++entry) {
    if (pb::VolumeIdRanges ranges; ranges.ParseFromString(entry->second)) {
      add_ranges(ranges);
    } else {
      status = make_error(ErrorCode::kDataLoss, "record {} is damaged", quote_text(entry->first));
    }
  }
  changed_record_indexes_.clear();
  return status;
}

// Ascending, because a range grows in an earlier record before it leaves a later one.
std::vector<VolumeIdSet::RecordChange> VolumeIdSet::take_changes() {
  std::vector<RecordChange> changes;
  for (const uint64_t index : std::exchange(changed_record_indexes_, {})) {
    const auto first = ranges_.lower_bound(index * kIdsPerRecord);
    const auto end = ranges_.upper_bound(index * kIdsPerRecord + kIdsPerRecord - 1);
    auto& [key, value] = changes.emplace_back(fmt::format("{}{}", kKeyPrefix, index), std::nullopt);
    if (first != end) value = encode_subranges(first, end).SerializeAsString();
  }
  return changes;
}

}  // namespace twinblock
