// C7: the capacity that is held for announced writes. It is in memory only.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>

#include "store/space_manager.h"

namespace twinblock::store {

// Whether a write over `stored` adds no block.
bool has_stored_data(const Segment* segment, const BlockRun& stored);

class SpaceReservations {
 public:
  SpaceReservations(StoreState& state, SpaceManager& space) : state_(state), space_(space) {}

  // See BlockIo.
  Task<Status> reserve_space(BlockRange range, Version version, uint64_t kept_block_count);
  void release_space(const BlockRange& range, Version version);
  std::optional<uint64_t> find_reserved_block_count(const BlockRange& range, Version version) const;

 private:
  using Key = std::tuple<SegmentId, uint32_t, Version>;
  struct KeyHash {
    size_t operator()(const Key& key) const {
      return hash_value(std::get<SegmentId>(key)) + std::get<Version>(key).minor * 0x9e3779b1 +
             (uint64_t{std::get<uint32_t>(key)} << 32) + std::get<Version>(key).major;
    }
  };
  struct Reservation {
    std::optional<uint64_t> block_count;  // Empty until it is granted.
    TimePoint expiry_time;
  };

  Task<uint64_t> count_new_blocks(BlockRange range);
  // After a success, the caller must take the blocks before it suspends.
  Task<Status> wait_for_capacity(BlockRange range, uint64_t block_count, uint64_t kept_block_count);
  void remove_expired_reservations();

  StoreState& state_;
  SpaceManager& space_;
  boost::unordered_flat_map<Key, Reservation, KeyHash> reservations_;
  Callback expiry_callback_{[this] { remove_expired_reservations(); }};
  Timer expiry_timer_{expiry_callback_};
};

}  // namespace twinblock::store
