#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>

#include "io/synchronization.h"
#include "io/task.h"

namespace twinblock {

// Owns concurrent tasks, and cancels those that are unfinished when it is destroyed. Declare it after the
// members that its tasks use. A task must not destroy or cancel its own scope.
class TaskScope {
 public:
  explicit TaskScope(Environment& environment) : completions_(environment) {}
  ~TaskScope() { cancel_all(); }

  // Runs `task` up to its first suspension before returning.
  void spawn(Task<> task) { run_task(std::move(task)); }
  void cancel_all();
  Task<> wait_for_all();
  bool is_empty() const { return promises_.empty(); }

 private:
  struct Promise;
  struct DetachedTask {
    using promise_type = Promise;
  };
  struct Promise : PooledPromise, AutoUnlinkHook {
    Promise(TaskScope& scope, Task<>& /*task*/) { scope.promises_.push_back(*this); }
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
  };

  DetachedTask run_task(Task<> task);

  IntrusiveList<Promise> promises_;
  WaitQueue completions_;
};

}  // namespace twinblock
