#include "target/data/retried_writes.h"

#include <algorithm>

#include "client/io/io_context.h"

namespace twinblock {
namespace {

// A further write gets an entry at a later refusal, when others have completed.
constexpr size_t kMaxWriteCount = 256;
constexpr Duration kWriteLifetime = 2 * RetriedWrites::kMaxLockDeferral;

}  // namespace

std::vector<RetriedWrites::Write>::iterator RetriedWrites::find_write(const BlockRange& range,
                                                                      Version version) {
  return std::ranges::find_if(
      writes_, [&](const Write& write) { return write.range == range && write.version == version; });
}

void RetriedWrites::record_refusal(const BlockRange& range, Version version, uint64_t grant_count) {
  erase_expired_writes();
  const TimePoint now = environment_.get_time();
  if (const auto write = find_write(range, version); write != writes_.end()) {
    const Duration round_trip = now - std::exchange(write->last_refusal_time, now);
    write->deferral_end = now + std::min(2 * round_trip, kMaxLockDeferral);
  } else if (writes_.size() < kMaxWriteCount) {
    writes_.push_back({.range = range,
                       .version = version,
                       .first_grant_count = grant_count,
                       .first_refusal_time = now,
                       .last_refusal_time = now,
                       .deferral_end = now});
  }
}

void RetriedWrites::erase_write(const BlockRange& range, Version version) {
  const auto write = find_write(range, version);
  if (write == writes_.end()) return;
  writes_.erase(write);
  removals_.notify_all();
}

void RetriedWrites::remove_all_writes() {
  writes_.clear();
  removals_.notify_all();
}

void RetriedWrites::erase_expired_writes() {
  const TimePoint now = environment_.get_time();
  std::erase_if(writes_,
                [now](const Write& write) { return now - write.last_refusal_time > kWriteLifetime; });
}

void RetriedWrites::record_grant(const BlockRange& block, uint64_t grant_count) {
  if (writes_.empty()) return;
  erase_expired_writes();
  for (Write& write : writes_) {
    if (is_overlapping(write.range, block)) write.last_grant_count = grant_count;
  }
}

std::optional<bool> RetriedWrites::has_grant_after(const BlockRange& range, uint64_t grant_count) const {
  for (const Write& write : writes_) {
    if (write.range == range && write.first_grant_count <= grant_count)
      return write.last_grant_count > grant_count;
  }
  return std::nullopt;
}

std::optional<TimePoint> RetriedWrites::find_deferral_end(const BlockRange& block,
                                                          TimePoint arrival_time) const {
  for (const Write& write : writes_) {
    const TimePoint end = std::min(write.deferral_end, arrival_time + kMaxLockDeferral);
    if (is_overlapping(write.range, block) && write.first_refusal_time <= arrival_time &&
        end > environment_.get_time()) {
      return end;
    }
  }
  return std::nullopt;
}

}  // namespace twinblock
