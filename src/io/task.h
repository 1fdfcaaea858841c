// Coroutines. A Task starts when it is awaited or spawned. Destroying a suspended Task cancels it and the
// tasks that it awaits: their locals are destroyed and every awaiter deregisters itself.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "base/memory_pool.h"

namespace twinblock {

struct PooledPromise {
  // Only the sized operator delete exists, because the pool needs the size.
  static void* operator new(size_t size_bytes) { return allocate_pooled(size_bytes); }
  static void operator delete(void* frame, size_t size_bytes) { free_pooled(frame, size_bytes); }
  [[noreturn]] void unhandled_exception() { std::terminate(); }
};

template <typename Value>
struct TaskResult {
  std::optional<Value> result;
  void return_value(Value value) { result.emplace(std::move(value)); }
  Value take_result() { return std::move(*result); }
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_result() {}
};

template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) noexcept { return handle.promise().continuation; }
  };
  struct promise_type : PooledPromise, TaskResult<Value> {
    std::coroutine_handle<> continuation = std::noop_coroutine();
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // A task that completes without suspending returns here, so loops do not grow the stack.
  bool await_ready() {
    handle_.resume();
    return handle_.done();
  }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().continuation = caller; }
  Value await_resume() { return handle_.promise().take_result(); }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace twinblock
