#pragma once

#include "client/control/slow_replica_reporter.h"
#include "protocol/control.pb.h"

namespace twinblock {

// Decides when the manager is told of the unreachable targets and slow replicas that one event loop sees.
class TargetReporter {
 public:
  TargetReporter(ConnectionPool& connections, GroupDirectory& groups)
      : connections_(connections), groups_(groups) {}

  // Call every PauseClock::kTickInterval. Returns the messages to send.
  std::vector<pb::ControlMessage> run_tick(TimePoint now);
  size_t get_unreachable_count() const { return reported_targets_.size(); }

 private:
  void report_unreachable_targets(TimePoint now, std::vector<pb::ControlMessage>& messages);

  ConnectionPool& connections_;
  GroupDirectory& groups_;
  SlowReplicaReporter slow_replicas_;
  std::vector<std::string> reported_targets_;
  TimePoint next_report_time_;
  uint64_t tick_count_ = 0;
};

}  // namespace twinblock
