#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/diagnostics.pb.h"

namespace twinblock {

constexpr Duration kMinSlowRequestLatency = 1ms;
constexpr size_t kMaxReportedSlowRequestCount = 2;

// The slowest requests of the last kLifetime.
class SlowRequestLog {
 public:
  static constexpr Duration kLifetime = 5min;

  explicit SlowRequestLog(size_t capacity = 32) : capacity_(capacity) {}

  // Whether add_request() would keep it. This spares a busy node the description of most requests.
  bool accepts_request(Duration latency, TimePoint now) const {
    return entries_.size() < capacity_ || latency > entries_.back().latency || now > oldest_time_ + kLifetime;
  }
  void add_request(pb::SlowRequest request, TimePoint completion_time);
  // Calls `visit` with each request and its age, the slowest first.
  void visit_requests(TimePoint now, const auto& visit) const {
    for (const Entry& entry : entries_) {
      if (now - entry.completion_time <= kLifetime) visit(entry.request, now - entry.completion_time);
    }
  }
  // With their age_ms, the slowest first.
  std::vector<pb::SlowRequest> list_requests(TimePoint now) const;
  bool has_requests(TimePoint now) const { return !entries_.empty() && now <= newest_time_ + kLifetime; }
  void clear() { entries_.clear(); }

 private:
  struct Entry {
    Duration latency;
    TimePoint completion_time;
    pb::SlowRequest request;
  };

  size_t capacity_;
  std::vector<Entry> entries_;
  TimePoint oldest_time_;
  TimePoint newest_time_;
};

}  // namespace twinblock
