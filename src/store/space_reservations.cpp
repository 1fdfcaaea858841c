#include "store/space_reservations.h"

#include "base/simulation_hooks.h"
#include "store/mutation_writer.h"

namespace twinblock::store {
namespace {

// A write under a block lock may wait for an abandoned reservation, and is fenced after 5 s (F2).
constexpr Duration kReservationLifetime = 3s;
constexpr Duration kExpiryCheckInterval = 250ms;

}  // namespace

bool has_stored_data(const Segment* segment, const BlockRun& stored) {
  return stored.has_data() || (stored.has_flag(kRunSuspect) && segment->has_hidden_data(stored.first_block));
}

Task<Status> SpaceReservations::reserve_space(BlockRange range, Version version, uint64_t kept_block_count) {
  const Key key(range.segment, range.first_block, version);
  const TimePoint now = state_.environment.get_time();
  // The entry exists from the start, so that a release during a wait finds it.
  reservations_[key].expiry_time = now + kReservationLifetime;
  if (!expiry_timer_.is_armed()) state_.environment.arm_timer(expiry_timer_, now + kExpiryCheckInterval);
  if (find_reserved_block_count(range, version)) co_return Status();

  const uint64_t block_count = co_await count_new_blocks(range);
  Status status = state_.drive.get_failure();
  if (status.is_ok() && block_count > 0)
    status = co_await wait_for_capacity(range, block_count, kept_block_count);
  const auto entry = reservations_.find(key);
  if (entry == reservations_.end()) co_return status.is_ok() ? ErrorCode::kNotReady : status;
  if (entry->second.block_count) co_return Status();  // A repeated request was faster.
  if (!status.is_ok()) {
    reservations_.erase(entry);
    co_return status;
  }
  entry->second = {block_count, state_.environment.get_time() + kReservationLifetime};
  state_.budget.reserved_block_count += block_count;
  space_.notify_free_space();
  co_return Status();
}

void SpaceReservations::release_space(const BlockRange& range, Version version) {
  if (reservations_.empty()) [[likely]]
    return;
  if (const auto entry = reservations_.find({range.segment, range.first_block, version});
      entry != reservations_.end()) {
    state_.budget.reserved_block_count -= entry->second.block_count.value_or(0);
    reservations_.erase(entry);
    space_.notify_free_space();
  }
}

std::optional<uint64_t> SpaceReservations::find_reserved_block_count(const BlockRange& range,
                                                                     Version version) const {
  const auto entry = reservations_.find({range.segment, range.first_block, version});
  return entry == reservations_.end() ? std::nullopt : entry->second.block_count;
}

Task<uint64_t> SpaceReservations::count_new_blocks(BlockRange range) {
  const AddressPins::Pin pin(state_.pins);
  uint64_t new_count = range.block_count;
  for (uint32_t block = range.first_block;
       block < range.get_end_block() && state_.drive.get_failure().is_ok();) {
    // No operation keeps a deletion from removing the segment during a read.
    const Segment* segment = state_.map.find_segment(range.segment);
    if (segment == nullptr) break;
    SegmentScanner scanner(*segment, state_.pages);
    block = scanner.scan(block, range.get_end_block(), [&](const MapEntry& entry) {
      const BlockRun extent = entry.to_run();
      for (BlockRun stored = extent; stored.first_block < extent.get_end_block(); ++stored.first_block)
        new_count -= has_stored_data(segment, stored) ? 1 : 0;
      return true;
    });
    if (std::vector<Leaf> leaves = scanner.take_missing_leaves(); !leaves.empty())
      co_await state_.pages.load_pages(range.segment, std::move(leaves));
  }
  co_return new_count;
}

Task<Status> SpaceReservations::wait_for_capacity(BlockRange range, uint64_t block_count,
                                                  uint64_t kept_block_count) {
  const SpaceBudget& budget = state_.budget;
  // R10: the page keeps the space of its blocks until all are replaced.
  if (state_.map.get_lost_pages().overlaps(range) && budget.has_replacement_capacity(block_count))
    co_return Status();
  const auto has_capacity = [&] {
    return budget.has_capacity(block_count + kept_block_count, WriteClass::kForeground);
  };
  const auto make_contention_error = [&] {
    mark_coverage("store_reservation_delayed");
    return make_error(ErrorCode::kNotReady, "drive {} is nearly full, and other writes hold its space",
                      state_.drive.get_path());
  };
  const SpaceRequest request{.space_class = SpaceClass::kData,
                             .entry_count = WriteBatch::get_entry_count_bound(range.block_count),
                             .data_block_count = block_count,
                             .adds_blocks = true};
  bool has_awaited_checkpoint = false;
  bool has_awaited_settles = false;
  while (state_.drive.get_failure().is_ok()) {
    if (!has_capacity()) {
      if (!has_awaited_checkpoint && !state_.map.is_block_count_exact()) {
        has_awaited_checkpoint = co_await space_.wait_for_full_merge(has_capacity);
        continue;
      }
      if (budget.get_used_block_count() + block_count <= budget.get_capacity_block_count())
        co_return make_contention_error();
      if (!std::exchange(has_awaited_settles, true)) {
        co_await space_.wait_for_settled_capacity(block_count);
        continue;
      }
      co_return make_error(ErrorCode::kNoSpace, "drive {} is full", state_.drive.get_path());
    }
    // The capacity of a sparse file is worthless until its file system has provided the zones.
    if (state_.zones.has_unbacked_zone() && !space_.has_free_space(request)) {
      const Status status = co_await space_.wait_for_free_space(request);
      if (status.is_ok()) continue;
      co_return budget.reserved_block_count > 0 ? make_contention_error() : status;
    }
    if (kept_block_count > 0 && budget.get_free_block_count(state_.drive) < block_count + kept_block_count)
      co_return make_contention_error();
    break;
  }
  co_return state_.drive.get_failure();
}

void SpaceReservations::remove_expired_reservations() {
  const TimePoint now = state_.environment.get_time();
  boost::unordered::erase_if(reservations_, [&](const auto& entry) {
    if (entry.second.expiry_time > now) return false;
    state_.budget.reserved_block_count -= entry.second.block_count.value_or(0);
    return true;
  });
  space_.notify_free_space();
  if (reservations_.empty()) {
    TWINBLOCK_CHECK(state_.budget.reserved_block_count == 0);
    reservations_.rehash(0);
  } else {
    state_.environment.arm_timer(expiry_timer_, now + kExpiryCheckInterval);
  }
}

}  // namespace twinblock::store
