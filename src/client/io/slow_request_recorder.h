#pragma once

#include <functional>
#include <optional>

#include "base/status.h"
#include "client/io/replica_wait.h"
#include "protocol/peer_report.pb.h"
#include "protocol/slow_request_log.h"

namespace twinblock {

struct CompletedRequest {
  const pb::VolumeRecord& volume;
  bool is_write = false;
  uint64_t offset_bytes = 0;
  uint64_t size_bytes = 0;
  Duration latency{};
  Duration throttle_time{};
  const std::optional<ReplicaWait>& longest_wait;
  const Status& status;
};

// Keeps the slowest requests of a node, for its application and for the leader.
class SlowRequestRecorder {
 public:
  using RequestCallback = std::function<void(const pb::SlowRequest&)>;

  // `on_request` gets each request that record_request() keeps.
  explicit SlowRequestRecorder(RequestCallback on_request = {}) : on_request_(std::move(on_request)) {}

  void record_request(const CompletedRequest& request, TimePoint now);
  // Adds a request from the recorder of a queue.
  void add_request(const pb::SlowRequest& request, TimePoint now);
  std::vector<pb::SlowRequest> list_requests(TimePoint now) const { return recent_.list_requests(now); }
  void add_to_report(TimePoint now, pb::PeerReport& report);
  void clear() { recent_.clear(); }

 private:
  RequestCallback on_request_;
  SlowRequestLog recent_;
  SlowRequestLog unreported_{kMaxReportedSlowRequestCount};
};

}  // namespace twinblock
