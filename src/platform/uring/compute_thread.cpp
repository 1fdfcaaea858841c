#include "platform/uring/compute_thread.h"

#include <pthread.h>

#include <atomic>
#include <csignal>

#include "io/synchronization.h"

namespace twinblock {
namespace {

// A forked child would inherit the library locks that a job holds, and exit handlers free what it uses. So
// both wait for the running jobs of all threads, and no further one starts.
std::atomic<int> pause_count;
std::atomic<int> running_job_count;
// A program with one thread of its own may fork. ThreadSanitizer ends the child of a process with several
// threads if it starts one, so a child that has lost a compute thread starts none.
std::atomic<int> thread_count;
bool has_lost_thread = false;

void pause_jobs() {
  ++pause_count;
  while (running_job_count > 0) std::this_thread::sleep_for(100us);
}

void resume_jobs() { --pause_count; }

void reset_after_fork() {
  pause_count = running_job_count = 0;
  has_lost_thread = thread_count > 0;
}

// Not at the first job: a fork that is already in progress ignores a handler that is registered meanwhile.
[[gnu::constructor]] void register_fork_handlers() {
  const int error_number = pthread_atfork(pause_jobs, resume_jobs, reset_after_fork);
  TWINBLOCK_CHECK(error_number == 0);
}

}  // namespace

struct ComputeThread::Job {
  std::function<void()> function;  // Null once it has run.
  std::weak_ptr<WaitQueue> waiters;
};

Task<> ComputeThread::run_computation(std::function<void()> function) {
  const auto waiters = std::make_shared<WaitQueue>(context_.environment);
  const auto job = std::make_shared<Job>(std::move(function), waiters);
  if (thread_.joinable() || try_start_thread()) {
    {
      const std::lock_guard lock(mutex_);
      jobs_.push_back(job);
    }
    job_additions_.notify_one();
    co_await waiters->wait();
  } else {
    co_await sleep_for(context_.environment, 0ns);  // IO goes first.
  }
  if (job->function) job->function();
}

bool ComputeThread::try_start_thread() {
  if (has_lost_thread) return false;
  static const bool kHasExitHandler = std::atexit(pause_jobs) == 0;
  TWINBLOCK_CHECK(kHasExitHandler);
  // The thread inherits the mask, and must not receive a signal that the program waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  try {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      run_jobs(stop_token);
      --thread_count;
    });
    ++thread_count;
  } catch (const std::system_error&) {
    thread_ = {};
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread_.joinable();
}

void ComputeThread::run_jobs(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "compute");
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);  // Its wake-up preempts no loop.
  for (;;) {
    std::unique_lock lock(mutex_);
    if (!job_additions_.wait(lock, stop_token, [this] { return !jobs_.empty(); })) return;
    const std::shared_ptr<Job> job = jobs_.front().lock();
    jobs_.pop_front();
    lock.unlock();
    if (job == nullptr) continue;

    ++running_job_count;
    if (pause_count == 0) std::exchange(job->function, nullptr)();
    --running_job_count;
    context_.post_queue->post([weak_waiters = job->waiters] {
      if (const auto waiters = weak_waiters.lock()) waiters->notify_all();
    });
  }
}

}  // namespace twinblock
