#include "protocol/slow_request_log.h"

#include <algorithm>

namespace twinblock {

void SlowRequestLog::add_request(pb::SlowRequest request, TimePoint completion_time) {
  std::erase_if(entries_,
                [&](const Entry& entry) { return completion_time - entry.completion_time > kLifetime; });
  const Duration latency =
      static_cast<int64_t>(std::min<uint64_t>(request.latency_us(), Duration::max() / 1us)) * 1us;
  const auto position = std::ranges::upper_bound(entries_, latency, std::greater(), &Entry::latency);
  entries_.insert(position, {latency, completion_time, std::move(request)});
  if (entries_.size() > capacity_) entries_.pop_back();
  const auto [oldest, newest] = std::ranges::minmax_element(entries_, {}, &Entry::completion_time);
  oldest_time_ = oldest->completion_time;
  newest_time_ = newest->completion_time;
}

std::vector<pb::SlowRequest> SlowRequestLog::list_requests(TimePoint now) const {
  std::vector<pb::SlowRequest> requests;
  visit_requests(now, [&](const pb::SlowRequest& request, Duration age) {
    requests.emplace_back(request).set_age_ms(age / 1ms);
  });
  return requests;
}

}  // namespace twinblock
