#pragma once

#include <sys/types.h>

#include <vector>

#include "config/cluster_config.h"
#include "tools/bench/shared_state.h"

namespace twinblock::bench {

// The worker processes. Destroying the pool kills and reaps them.
class WorkerPool {
 public:
  explicit WorkerPool(SharedState& shared) : shared_(shared) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // Forks, so the calling process must have one thread and no event loop.
  Status start_workers(const ClusterConfig& config, const WorkloadPlan& plan);
  const std::vector<pid_t>& get_pids() const { return pids_; }
  void request_phase(Phase phase);
  // Whether all workers have completed the requested phase. Fails if one has exited before that.
  Result<bool> is_phase_complete() const;

 private:
  SharedState& shared_;
  std::vector<pid_t> pids_;
};

}  // namespace twinblock::bench
