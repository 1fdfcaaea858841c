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
  const auto longest = owner_.histories_.lower_bound({key_, Duration::min()});
  if (longest != owner_.histories_.end() && longest->first.first == key_)
    history_ = owner_.histories_.extract(longest).mapped();
}

CancelledRequests::Attempt::~Attempt() {
  if (!is_tracked_ || owner_.is_rate_limited_ || owner_.histories_.size() >= kMaxHistoryCount) return;
  owner_.last_cancellation_time_ = owner_.get_running_time();
  const Duration duration = owner_.last_cancellation_time_ - start_time_;
  const History history{history_.total_duration + duration, duration, history_.last_duration};
  owner_.histories_.emplace(std::pair(key_, -history.total_duration), history);
}

// The last attempt gets half of the client's timeout, in which it can still succeed.
Duration CancelledRequests::Attempt::get_used_time() const {
  const Duration request_timeout = get_expiry_delay(owner_.attachment_.get_io_timeout());
  if (history_.total_duration < request_timeout) return {};
  // One short attempt does not show the timeout, because its client may have been killed.
  const Duration client_timeout = std::max(history_.last_duration, history_.previous_duration);
  return std::max<Duration>(request_timeout - client_timeout / 2, 0s);
}

}  // namespace twinblock
