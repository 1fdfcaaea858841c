#include "target/recovery/superseded_writes.h"

#include <algorithm>

#include "client/io/io_context.h"
#include "protocol/versioned_range.h"

namespace twinblock {
namespace {

// Each new range costs a commit.
constexpr size_t kMaxRangeCount = 64;

}  // namespace

void SupersededWrites::restore(const pb::SupersededWrites& stored, GroupId group_id) {
  epoch_ = Epoch{stored.epoch()};
  has_all_blocks_ = stored.has_all_blocks();
  for (const pb::VersionedRange& entry : stored.ranges()) ranges_.insert(get_block_range(group_id, entry));
}

pb::SupersededWrites SupersededWrites::encode() const {
  pb::SupersededWrites stored;
  stored.set_epoch(to_integer(epoch_));
  stored.set_has_all_blocks(has_all_blocks_);
  for (const BlockRange& range : ranges_) *stored.add_ranges() = make_versioned_range(range, {});
  return stored;
}

void SupersededWrites::begin_epoch(Epoch epoch) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  ranges_.clear();
  has_all_blocks_ = false;
  ++change_count_;
}

void SupersededWrites::add_range(const BlockRange& range) {
  if (epoch_ == Epoch{} || has_all_blocks_ || !ranges_.insert(range).second) return;
  ++change_count_;
  if (ranges_.size() > kMaxRangeCount) add_all_blocks();
}

void SupersededWrites::add_all_blocks() {
  if (epoch_ == Epoch{} || std::exchange(has_all_blocks_, true)) return;
  ranges_.clear();
  ++change_count_;
}

void SupersededWrites::erase_settled_ranges(const BlockStore& store, GroupId group_id) {
  const std::vector<BlockRange> unsettled_ranges = store.list_unsettled({.group_id = group_id});
  change_count_ += std::erase_if(ranges_, [&](const BlockRange& range) {
    return std::ranges::none_of(unsettled_ranges, std::bind_front(is_overlapping, range));
  });
  if (unsettled_ranges.empty() && std::exchange(has_all_blocks_, false)) ++change_count_;
}

bool SupersededWrites::may_hide_write(const BlockRange& block, Epoch epoch) const {
  return epoch != epoch_ || has_all_blocks_ ||
         std::ranges::any_of(ranges_, std::bind_front(is_overlapping, block));
}

}  // namespace twinblock
