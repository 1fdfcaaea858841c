#pragma once

#include <functional>

#include "base/status.h"
#include "io/task_scope.h"

namespace twinblock::scale {

// Runs job(0) to job(job_count - 1), `concurrency` at a time. Starts no job after the first error.
inline Task<Status> run_in_parallel(Environment& environment, size_t job_count, size_t concurrency,
                                    std::function<Task<Status>(size_t)> job) {
  struct Worker {
    std::function<Task<Status>(size_t)>& job;
    size_t job_count;
    size_t next_index = 0;
    Status first_error;

    Task<> run_jobs() {
      while (next_index < job_count && first_error.is_ok()) {
        const Status status = co_await job(next_index++);
        if (first_error.is_ok()) first_error = status;
      }
    }
  } worker{job, job_count};
  TaskScope tasks(environment);
  for (size_t index = 0; index < concurrency; ++index) tasks.spawn(worker.run_jobs());
  co_await tasks.wait_for_all();
  co_return worker.first_error;
}

}  // namespace twinblock::scale
