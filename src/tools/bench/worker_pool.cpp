#include "tools/bench/worker_pool.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>

#include "base/logging.h"
#include "tools/bench/worker.h"

namespace twinblock::bench {

WorkerPool::~WorkerPool() {
  for (const pid_t pid : pids_) kill(pid, SIGKILL);
  for (const pid_t pid : pids_) waitpid(pid, nullptr, 0);
}

Status WorkerPool::start_workers(const ClusterConfig& config, const WorkloadPlan& plan) {
  const pid_t coordinator_pid = getpid();
  for (size_t index = 0; index < shared_.workers.size(); ++index) {
    const pid_t pid = fork();
    if (pid < 0) return make_system_error(errno, "fork");
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      prctl(PR_SET_NAME, "bench-worker");
      if (getppid() == coordinator_pid) run_worker(config, plan, shared_, index);
      flush_log();
      _exit(0);
    }
    pids_.push_back(pid);
  }
  return {};
}

void WorkerPool::request_phase(Phase phase) {
  for (WorkerState& worker : shared_.workers) worker.requested_phase = phase;
}

Result<bool> WorkerPool::is_phase_complete() const {
  bool is_complete = true;
  for (size_t index = 0; index < pids_.size(); ++index) {
    siginfo_t exit_information{};
    waitid(P_PID, pids_[index], &exit_information, WEXITED | WNOHANG | WNOWAIT);
    const WorkerState& worker = shared_.workers[index];
    if (worker.completed_phase == worker.requested_phase) continue;
    is_complete = false;
    if (exit_information.si_pid == 0) continue;
    if (exit_information.si_code == CLD_EXITED && worker.error_count > 0) {
      return Status(ErrorCode::kIoError, worker.first_error.data());
    }
    return make_error(ErrorCode::kIoError, "benchmark worker {} ended with {} {}", pids_[index],
                      exit_information.si_code == CLD_EXITED ? "status" : "signal",
                      exit_information.si_status);
  }
  return is_complete;
}

}  // namespace twinblock::bench
