#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "platform/uring/loop_context.h"

namespace twinblock {

// Runs the computations of one loop that would delay its IO, in order. The thread starts with the first one.
// The loop runs a computation itself if no thread can be created, and during a fork or an exit.
class ComputeThread {
 public:
  explicit ComputeThread(LoopContext& context) : context_(context) {}

  // See UringEnvironment::run_computation().
  Task<> run_computation(std::function<void()> function);

 private:
  struct Job;

  bool try_start_thread();
  void run_jobs(const std::stop_token& stop_token);

  LoopContext& context_;
  std::mutex mutex_;
  std::condition_variable_any job_additions_;
  std::deque<std::weak_ptr<Job>> jobs_;  // A cancelled one has expired.
  std::jthread thread_;
};

}  // namespace twinblock
