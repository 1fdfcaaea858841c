#pragma once

#include <functional>
#include <optional>

#include "io/task_scope.h"

namespace twinblock {

template <typename Value>
Task<> store_result(Task<Value> task, std::optional<Value>& result, WaitQueue& completion) {
  result.emplace(co_await task);
  completion.notify_one();
}

// Polls `should_cancel` while `task` runs. Returns nothing if it has cancelled the task.
template <typename Value>
Task<std::optional<Value>> run_cancellable_task(Environment& environment, Task<Value> task,
                                                std::function<bool()> should_cancel) {
  constexpr Duration kPollInterval = 50ms;
  std::optional<Value> result;
  WaitQueue completion(environment);
  TaskScope scope(environment);
  scope.spawn(store_result(std::move(task), result, completion));
  while (!result && !should_cancel()) co_await completion.wait(environment.get_time() + kPollInterval);
  co_return result;
}

}  // namespace twinblock
