#include "tools/bench/data_pattern.h"

#include "base/random.h"

namespace twinblock::bench {
namespace {

constexpr uint32_t kPeriodMask = (1U << BlockHistory::kPeriodBits) - 1;

// The compiler's own vectorization compared 10 GiB/s from the L3 cache, and this compares 30.
using WordVector [[gnu::vector_size(32)]] = uint64_t;
constexpr size_t kVectorWordCount = sizeof(WordVector) / sizeof(uint64_t);

uint64_t compute_key(uint64_t sector_index, uint64_t stamp) {
  return Random(Random(sector_index)() ^ stamp)();
}

}  // namespace

template <typename Function>
BlockHistory::State BlockHistory::update_state(Function change) {
  State previous = state_.load(std::memory_order_relaxed);
  State next{};
  do {
    next = previous;
    change(next);
  } while (!state_.compare_exchange_weak(previous, next));
  return next;
}

uint32_t BlockHistory::start_write() {
  const auto change = [](State& state) {
    if (state.in_flight_count++ == 0) ++state.current_period;
    state.was_written = 1;
  };
  return update_state(change).current_period;
}

void BlockHistory::finish_write(bool is_acknowledged) {
  update_state([is_acknowledged](State& state) {
    --state.in_flight_count;
    if (is_acknowledged) state.acknowledged_period = state.current_period;
  });
}

bool BlockHistory::is_period_allowed(uint32_t period, uint32_t oldest_period) const {
  const uint32_t current_period = state_.load().current_period;
  return ((period - oldest_period) & kPeriodMask) <= ((current_period - oldest_period) & kPeriodMask);
}

DataPattern::DataPattern(uint64_t seed) {
  Random random(seed);
  for (Sector& sector : table_) std::ranges::generate(sector, std::ref(random));
}

void DataPattern::fill(MutableByteSpan data, uint64_t position_bytes, uint32_t period,
                       uint64_t sequence) const {
  const uint64_t stamp = sequence << BlockHistory::kPeriodBits | period;
  for (size_t offset = 0; offset < data.size(); offset += kSectorSize) {
    const uint64_t sector_index = (position_bytes + offset) / kSectorSize;
    const uint64_t key = compute_key(sector_index, stamp);
    const uint64_t* __restrict source = table_[sector_index % table_.size()].data();
    std::byte* __restrict destination = data.data() + offset;
    for (size_t index = 0; index < std::tuple_size_v<Sector>; ++index) {
      const uint64_t word = source[index] ^ key;
      std::memcpy(destination + index * sizeof(word), &word, sizeof(word));
    }
    std::memcpy(destination, &stamp, sizeof(stamp));
  }
}

std::optional<uint32_t> DataPattern::decode_period(ByteSpan sector, uint64_t position_bytes) const {
  const auto stamp = load_object<uint64_t>(sector);
  const uint64_t sector_index = position_bytes / kSectorSize;
  const uint64_t key = compute_key(sector_index, stamp);
  const Sector& source = table_[sector_index % table_.size()];
  WordVector difference{};
#pragma GCC unroll 16
  for (size_t index = 0; index < std::tuple_size_v<Sector>; index += kVectorWordCount) {
    WordVector actual;
    WordVector expected;
    std::memcpy(&actual, sector.data() + index * sizeof(uint64_t), sizeof(actual));
    std::memcpy(&expected, &source[index], sizeof(expected));
    difference |= actual ^ expected ^ key;
    if (index == 0) difference[0] = 0;  // The stamp.
  }
  if ((difference[0] | difference[1] | difference[2] | difference[3]) != 0) return std::nullopt;
  return stamp & kPeriodMask;
}

}  // namespace twinblock::bench
