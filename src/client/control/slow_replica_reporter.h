#pragma once

#include <map>

#include "client/mirror/mirror_group.h"
#include "protocol/node_control.pb.h"

namespace twinblock {

// Sums the measurements of a node by drive. A healthy cluster causes no report, and neither does one stall.
class SlowReplicaReporter {
 public:
  // Call every kLatencyWindow. Resets the measurements.
  void add_slow_replicas(GroupDirectory& groups, TimePoint now, pb::NodeReport& report);

 private:
  struct SlowWindow {
    TimePoint time;
    Duration mean_delay{};
    std::string target_name;
  };

  bool is_outlier(const SlowWindow& window) const;

  std::map<size_t, SlowWindow> last_slow_windows_;  // By ReplicaHistory::drive_hash.
  TimePoint rate_limit_time_ = TimePoint::min();
};

}  // namespace twinblock
