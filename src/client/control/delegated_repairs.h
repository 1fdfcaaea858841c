#pragma once

#include <map>

#include "client/mirror/mirror_client.h"
#include "io/task_scope.h"

namespace twinblock {

// F1: repairs unsettled blocks for replicas that cannot reach each other. Errors are ignored, because the
// manager repeats a delegation until the replicas find their blocks settled.
class DelegatedRepairs {
 public:
  DelegatedRepairs(Environment& environment, Network& data_network)
      : environment_(environment), data_network_(data_network), workers_(environment) {}

  void add_delegation(const pb::RepairDelegation& delegation);
  // Closes the connections once they are idle.
  void run_tick();

 private:
  struct Repair {
    Epoch epoch{};
    int replica_count = 0;
    TimePoint deadline;
  };

  Task<> run_worker();
  Task<> report_no_space(BlockRange range, Repair repair);

  Environment& environment_;
  Network& data_network_;
  std::unique_ptr<MirrorClient> client_;
  std::map<BlockRange, Repair> repairs_;
  BlockRange last_range_;
  TimePoint last_deadline_;
  int worker_count_ = 0;
  TaskScope workers_;
};

}  // namespace twinblock
