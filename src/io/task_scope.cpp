#include "io/task_scope.h"

namespace twinblock {

TaskScope::DetachedTask TaskScope::run_task(Task<> task) {
  co_await task;
  if (&promises_.front() == &promises_.back()) completions_.notify_all();
}

void TaskScope::cancel_all() {
  while (!promises_.empty()) std::coroutine_handle<Promise>::from_promise(promises_.back()).destroy();
  completions_.notify_all();
}

Task<> TaskScope::wait_for_all() {
  while (!promises_.empty()) co_await completions_.wait();
}

}  // namespace twinblock
