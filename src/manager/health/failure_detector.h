// Decides the availability of each drive, and when the manager should distrust its own view. Nothing here
// affects safety (G6). See journal/decisions/failure-detection.md.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// After this long, the silent targets or nodes are probably gone, and the rest must be allowed to continue.
constexpr Duration kMaxIsolationTime = 50s;

class FailureDetector {
 public:
  // Drives that have not registered after `startup_timeout` are down.
  FailureDetector(ClusterState& state, Duration startup_timeout);

  // Call after any change to the session, health or flags of the drive.
  void update_availability(Drive& drive);
  void handle_registration(Shard& shard);
  void handle_contact(Shard& shard);
  // One shard has closed its connection. The others count as silent until their next message.
  void handle_process_exit(const Target& target);
  void handle_unreachable_report(const Node& node,
                                 const google::protobuf::RepeatedPtrField<std::string>& target_names);
  void handle_agent_report(const Shard& shard,
                           const google::protobuf::RepeatedPtrField<std::string>& target_names);
  // The drive reports to be healthy, but leaves an install or an activation unconfirmed.
  void handle_confirmation_timeout(Drive& drive);
  // The drive leaves each group that has a replacement, and gets no replica until probes clear it.
  void start_probation(Drive& drive, pb::EvictionCause cause);
  // Call before a tick is recorded, and before a closed connection is taken for a dead target.
  void check_pause();
  // Call every tick.
  void check_timeouts();
  // Call about once a second.
  void check_drives();
  // Defers copying and automatic fencing.
  void suspect_self(std::string_view reason);
  // Unlike suspect_self(), this delays no lock revocation.
  void extend_suspicion();

 private:
  Availability compute_availability(const Drive& drive) const;
  void update_drives(const Shard& shard);
  void check_unreachable_reports();
  void exclude_target(Target& target);
  Duration get_silence_timeout() const;
  void await_returning_targets(Duration outage_duration);
  void handle_return(Shard& shard);
  void check_startup();
  void check_silence();
  void check_isolation();

  ClusterState& state_;
  TimePoint start_time_;
  TimePoint startup_deadline_;
  std::optional<TimePoint> isolation_start_time_;  // Set while most targets are silent.
  TimePoint return_deadline_;                      // Until then, absent targets count as unknown.
  TimePoint last_widespread_report_time_;
  bool is_timeout_stretched_ = false;
  // By target: until when its reports may concern a previous address.
  std::map<std::string, TimePoint> outdated_report_deadlines_;
  // By reporting target and unreachable target: when the reports began, and the latest.
  std::map<std::pair<std::string, std::string>, std::pair<TimePoint, TimePoint>> agent_reports_;
};

const char* describe_eviction_cause(pb::EvictionCause cause);

}  // namespace twinblock::manager
