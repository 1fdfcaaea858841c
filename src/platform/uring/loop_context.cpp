#include "platform/uring/loop_context.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <thread>

#include "io/synchronization.h"

namespace twinblock {
namespace {

constexpr Duration kThreadRetryDelay = 100ms;

bool try_start_thread(std::jthread& thread, const std::function<void()>& function) {
  try {
    thread = std::jthread(function);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot create a thread: {}", error.what());
  }
  return thread.joinable();
}

}  // namespace

void PostQueue::post(std::function<void()> function) {
  const std::lock_guard lock(mutex_);
  functions_.push_back(std::move(function));
  // Written under the lock, because the function may end the loop and destroy this queue.
  if (functions_.size() == 1) eventfd_write(event_.get(), 1);
}

void PostQueue::run_posted_functions() {
  eventfd_t count = 0;
  eventfd_read(event_.get(), &count);
  std::vector<std::function<void()>> functions;
  {
    const std::lock_guard lock(mutex_);
    functions.swap(functions_);
  }
  for (auto& function : functions) function();
}

Task<bool> wait_for_events(LoopContext& context, int file_descriptor, unsigned event_mask,
                           TimePoint deadline) {
  WaitQueue waiters(context.environment);
  Callback notify([&waiters] { waiters.notify_all(); });
  PollOperation poll(context, notify);
  poll.request_once(file_descriptor, event_mask);
  co_return co_await waiters.wait(deadline);
}

Task<bool> run_on_thread(LoopContext& context, std::function<void()> function, OnCancel on_cancel,
                         TimePoint deadline) {
  const auto waiters = std::make_shared<WaitQueue>(context.environment);
  const auto run_function = [function = std::move(function), post_queue = context.post_queue,
                             weak_waiters = std::weak_ptr(waiters)]() mutable {
    // Its captures, such as an exclusive file descriptor, must be gone before the caller continues.
    std::exchange(function, nullptr)();
    post_queue->post([weak_waiters] {
      if (const auto live_waiters = weak_waiters.lock()) live_waiters->notify_all();
    });
  };
  std::jthread thread;
  while (!try_start_thread(thread, run_function)) {
    const TimePoint now = context.environment.get_time();
    if (now >= deadline) co_return false;
    co_await sleep_until(context.environment, std::min(deadline, now + kThreadRetryDelay));
  }
  if (on_cancel == OnCancel::kDetach) thread.detach();
  co_return co_await waiters->wait(deadline);
}

}  // namespace twinblock
