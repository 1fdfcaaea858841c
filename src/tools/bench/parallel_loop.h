#pragma once

#include <functional>

#include "base/status.h"
#include "io/environment.h"
#include "io/task.h"

namespace twinblock::bench {

// Awaits body(0) to body(count - 1), at most `concurrency` at a time, and starts none after the first error.
Task<Status> run_parallel_loop(Environment& environment, uint64_t count, uint64_t concurrency,
                               std::function<Task<Status>(uint64_t)> body);

}  // namespace twinblock::bench
