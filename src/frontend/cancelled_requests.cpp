#include "frontend/cancelled_requests.h"

#include <algorithm>

namespace twinblock {
namespace {

constexpr Duration kMaxResendDelay = 20s;  // QEMU waits up to 16 s before it reconnects.
constexpr size_t kMaxHistoryCount = 1 << 16;

}  // namespace

CancelledRequests::Attempt::Attempt(CancelledRequests& owner, WriteRecord::Protocol protocol,
                                    const ByteRange& range, uint32_t checksum)
    : owner_(owner),
      key_(range.offset_bytes, range.size_bytes, checksum),
      is_tracked_(protocol == WriteRecord::Protocol::kNbd) {
  if (!is_tracked_ || owner_.histories_.empty()) return;
  if (start_time_ > owner_.last_cancellation_time_ + kMaxResendDelay) owner_.histories_.clear();
  // The longest history, or a resend would cycle through those of abandoned requests.
  const auto [first, last] = owner_.histories_.equal_range(key_);
  const auto longest = std::ranges::max_element(
      first, last, {}, [](const auto& entry) { return entry.second.total_duration; });
  if (longest != last) history_ = owner_.histories_.extract(longest).mapped();
}

CancelledRequests::Attempt::~Attempt() {
  if (!is_tracked_ || owner_.is_rate_limited_ || owner_.histories_.size() >= kMaxHistoryCount) return;
  owner_.last_cancellation_time_ = owner_.get_running_time();
  const Duration duration = owner_.last_cancellation_time_ - start_time_;
  owner_.histories_.emplace(key_, History{history_.total_duration + duration, duration});
}

// The last attempt gets half of the client's timeout, in which it can still succeed.
Duration CancelledRequests::Attempt::get_used_time() const {
  if (history_.total_duration < OperationGate::kRequestTimeout) return {};
  return std::max<Duration>(OperationGate::kRequestTimeout - history_.last_duration / 2, 0s);
}

}  // namespace twinblock
