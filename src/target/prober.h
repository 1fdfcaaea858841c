// Measures, at the manager's request, the round trip or the rate to other shards, and the latency of this
// shard's drives.
#pragma once

#include <deque>
#include <map>

#include "io/task_scope.h"
#include "target/target_drive.h"

namespace twinblock {

class Prober {
 public:
  Prober(RecoveryAgent& agent, Network& data_network, const std::vector<std::unique_ptr<TargetDrive>>& drives)
      : environment_(agent.environment), agent_(agent), network_(data_network), drives_(drives) {}

  // A probe runs until 2 s after the last request that names its subject.
  void handle_request(const pb::ProbeRequest& request);
  void add_to_heartbeat(pb::ShardHeartbeat& heartbeat);

 private:
  struct Probe {
    explicit Probe(Environment& environment) : task(environment) {}

    TimePoint expiry_time;
    std::deque<std::pair<TimePoint, Duration>> samples;  // The end and latency of those in the last window.
    std::optional<TimePoint> start_time;                 // Of the attempts since the last answer.
    TaskScope task;
  };

  Probe& renew_probe(const std::string& subject, bool measures_rate);
  void finish_sample(Probe& probe);
  Task<> probe_shard(Probe& probe, pb::ProbedShard shard);
  Task<> probe_drive(Probe& probe, TargetDrive& drive);

  Environment& environment_;
  RecoveryAgent& agent_;
  Network& network_;
  const std::vector<std::unique_ptr<TargetDrive>>& drives_;
  // By ProbeResult.subject and ProbedShard.measures_rate.
  std::map<std::pair<std::string, bool>, Probe> probes_;
};

}  // namespace twinblock
