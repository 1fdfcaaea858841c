#pragma once

#include <deque>

#include "config/cluster_config.h"
#include "io/task_scope.h"
#include "scale/plan.h"
#include "tools/history/workload.h"

namespace twinblock::scale {

struct FleetOptions {
  size_t first_node = 0;
  size_t node_count = 0;
  size_t total_node_count = 0;
  double requests_per_node_second = 10;
};

// The client nodes of one process, with their attachments and their recorded load.
class NodeFleet {
 public:
  NodeFleet(Environment& environment, ClusterNetworks networks, const ClusterConfig& config, const Plan& plan,
            history::Recorder& recorder, FleetOptions options);

  Task<Status> attach_volumes();
  // The first call starts the load. Each call aims the fault target writes at the next fault target, or ends
  // them.
  void advance_fault_target();
  // Returns the statistics since the previous report.
  nlohmann::json take_report();
  Task<> stop_load();

 private:
  struct Node;
  struct VolumeUse {
    Node& node;
    const PlannedVolume& volume;
    std::unique_ptr<history::RecordedAttachment> attachment;
  };
  struct Node {
    std::string name;
    std::unique_ptr<ClientNode> client;
    std::vector<VolumeUse*> uses;
    ClientStatistics reported_statistics;
  };

  Task<Status> attach_volume(VolumeUse& use);
  Task<Status> access_block(VolumeUse& use, history::OperationKind kind, uint64_t first_block);
  Task<> run_skewed_load(Node& node);
  Task<> run_fault_target_writes(VolumeUse& use, size_t fault_target);

  Environment& environment_;
  const Plan& plan_;
  FleetOptions options_;
  history::WorkloadOptions shared_workload_;
  // Requests on shared volumes can wait for the block lock of a dead node, so they are counted apart.
  history::Recording exclusive_recording_;
  history::Recording shared_recording_;
  std::deque<Node> nodes_;
  std::deque<VolumeUse> uses_;
  size_t started_fault_target_count_ = 0;
  uint64_t fault_target_writer_count_ = 0;
  uint64_t fault_target_write_count_ = 0;
  history::StopSignal stop_;
  TaskScope load_;
};

}  // namespace twinblock::scale
