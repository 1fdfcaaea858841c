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
  // Call after run_tick(). Returns whether to ping the manager. A prompt answer shows that this node's
  // network worked when a target became silent, so that target is reported sooner.
  bool check_own_network(TimePoint now, TimePoint manager_contact_time);
  size_t get_unreachable_count() const { return reported_targets_.size(); }

 private:
  std::vector<std::string> update_unreachable_targets();
  void report_unreachable_targets(TimePoint now, std::vector<pb::ControlMessage>& messages);

  ConnectionPool& connections_;
  GroupDirectory& groups_;
  SlowReplicaReporter slow_replicas_;
  std::map<std::string, int> unreachable_tick_counts_;  // By target name.
  std::vector<std::string> reported_targets_;
  TimePoint next_report_time_;
  uint64_t tick_count_ = 0;
  TimePoint ping_time_;
  std::optional<uint64_t> ping_tick_;
  bool was_ping_prompt_ = false;
};

}  // namespace twinblock
