#include "tools/bench/parallel_loop.h"

#include "io/task_scope.h"

namespace twinblock::bench {
namespace {

struct LoopState {
  uint64_t count = 0;
  uint64_t next_index = 0;
  Status status;
};

Task<> run_iterations(LoopState& state, const std::function<Task<Status>(uint64_t)>& body) {
  while (state.next_index < state.count && state.status.is_ok()) {
    Status status = co_await body(state.next_index++);
    if (state.status.is_ok()) state.status = std::move(status);
  }
}

}  // namespace

Task<Status> run_parallel_loop(Environment& environment, uint64_t count, uint64_t concurrency,
                               std::function<Task<Status>(uint64_t)> body) {
  LoopState state{.count = count};
  TaskScope scope(environment);
  for (uint64_t index = 0; index < std::min(count, concurrency); ++index)
    scope.spawn(run_iterations(state, body));
  co_await scope.wait_for_all();
  co_return state.status;
}

}  // namespace twinblock::bench
