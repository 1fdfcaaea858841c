#include "capi/node_loop.h"

#include <pthread.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <mutex>

#include "base/logging.h"

namespace twinblock {
namespace {

// Longer than a typical IO. Waking a sleeping thread would take about as long as the IO itself.
constexpr Duration kSpinTime = 200us;
constexpr Duration kHaltCheckInterval = 100ms;

Status make_exit_error() {
  return {ErrorCode::kUnavailable, "the node has stopped because the process exits"};
}

}  // namespace

// Hands one status to a waiting thread.
class NodeLoop::Completion {
 public:
  void complete(Status status) {
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
    is_complete_ = true;
    condition_.notify_one();
  }
  bool is_complete() const { return is_complete_; }

  Status wait(const std::atomic<bool>& is_halted) {
    const TimePoint spin_end = std::chrono::steady_clock::now() + kSpinTime;
    while (!is_complete_ && std::chrono::steady_clock::now() < spin_end) std::this_thread::yield();
    // Also waits for complete() to stop using this object.
    std::unique_lock lock(mutex_);
    while (!condition_.wait_for(lock, kHaltCheckInterval, [this] { return is_complete(); })) {
      if (is_halted) return make_exit_error();
    }
    return status_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<bool> is_complete_ = false;
  Status status_;
};

Result<std::unique_ptr<NodeLoop>> NodeLoop::create(const NodeConfig& config, bool has_own_thread) {
  auto loop = std::make_unique<NodeLoop>();
  loop->has_own_thread_ = has_own_thread;
  loop->config_ = config;
  TWINBLOCK_RETURN_IF_ERROR(loop->start_loop());
  return loop;
}

Result<std::unique_ptr<NodeLoop>> NodeLoop::create_queue_loop() const {
  if (!has_own_thread_)
    return Status(ErrorCode::kInvalidArgument, "twinblock_open_queue requires TWINBLOCK_THREADING_LIBRARY");
  auto loop = std::make_unique<NodeLoop>();
  loop->config_ = config_;
  loop->queue_node_ = state_->node->get_shared_node();
  TWINBLOCK_RETURN_IF_ERROR(loop->start_loop());
  return loop;
}

const SharedNode*& NodeLoop::get_queue_callback_node() {
  thread_local const SharedNode* node = nullptr;
  return node;
}

Status NodeLoop::start_loop() {
  TWINBLOCK_RETURN_IF_ERROR(has_own_thread_ ? start_thread() : create_state());
  process_hook_.emplace(ProcessHook::Functions{std::bind_front(&NodeLoop::pause_thread, this),
                                               std::bind_front(&NodeLoop::resume_thread, this),
                                               std::bind_front(&NodeLoop::halt_thread, this)});
  return {};
}

NodeLoop::~NodeLoop() {
  if (!thread_.joinable()) return;
  process_hook_.reset();
  if (is_halted_) {
    std::ignore = state_.release();  // Only its thread may destroy it.
    thread_.detach();
    return;
  }
  if (const std::lock_guard lock(stop_mutex_); state_) post([this] { is_stopping_ = true; });
  thread_.join();
}

uint64_t NodeLoop::get_unique_thread_id() {
  static std::atomic<uint64_t> last_id = 0;
  thread_local const uint64_t kId = ++last_id;
  return kId;
}

Status NodeLoop::create_state() {
  loop_thread_id_ = get_unique_thread_id();
  auto runtime = create_cluster_runtime(config_.cluster);
  if (!runtime.is_ok()) return runtime.get_status();
  state_ = std::make_unique<State>(State{std::move(runtime->environment), std::move(runtime->transport)});
  const ClusterNetworks networks = state_->transport->get_networks();
  const PostFunction post = std::bind_front(&UringEnvironment::post, state_->environment.get());
  if (queue_node_) {
    state_->queue = create_client_queue(get_environment(), networks.data, post, queue_node_);
  } else {
    state_->node = create_multi_queue_node(get_environment(), networks,
                                           {config_.node_name, config_.cluster.manager_addresses},
                                           has_own_thread_ ? post : nullptr);
  }
  state_->tasks = std::make_unique<TaskScope>(get_environment());
  return {};
}

Status NodeLoop::start_thread() {
  Completion startup;
  try {
    thread_ = std::thread(&NodeLoop::run_thread, this, std::ref(startup));
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(), "create the thread of the event loop");
  }
  return startup.wait(is_halted_);
}

void NodeLoop::run_thread(Completion& startup) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // They belong to the application's threads.
  pthread_setname_np(pthread_self(), "twinblock");
  const Status status = create_state();
  startup.complete(status);
  if (!status.is_ok()) return;
  const std::lock_guard activity_lock(activity_mutex_);
  while (!is_stopping_) state_->environment->run_once(kNoDeadline);
  const std::lock_guard lock(stop_mutex_);
  state_.reset();
}

std::unique_lock<std::timed_mutex> NodeLoop::lock_activity() {
  std::unique_lock lock(activity_mutex_, std::try_to_lock);
  if (lock.owns_lock()) return lock;
  is_paused_ = true;
  lock.lock();
  is_paused_ = false;
  is_paused_.notify_one();
  return lock;
}

void NodeLoop::pause_thread() {
  if (is_halted_ || is_loop_thread()) return;
  // Otherwise successive forks could keep the loop from running at all.
  is_paused_.wait(true);
  pause_lock_ = std::unique_lock(activity_mutex_, std::try_to_lock);
  if (pause_lock_.owns_lock()) return;
  post([this, resume_count = resume_count_.load()] {
    if (resume_count_ != resume_count) return;
    is_paused_ = true;
    activity_mutex_.unlock();
    resume_count_.wait(resume_count);
    activity_mutex_.lock();
    is_paused_ = false;
    is_paused_.notify_one();
  });
  // ThreadSanitizer does not know the function that a deadline on the steady clock uses.
  pause_lock_ = std::unique_lock(activity_mutex_, std::chrono::system_clock::now() + kHaltTimeout);
}

void NodeLoop::resume_thread() {
  pause_lock_ = {};
  ++resume_count_;
  resume_count_.notify_one();
}

void NodeLoop::halt_thread() {
  if (!has_own_thread_) return;
  if (is_loop_thread()) {
    is_halted_ = true;
    return;
  }
  post([this] {
    is_halted_ = true;
    for (;;) pause();
  });
  const TimePoint deadline = std::chrono::steady_clock::now() + kHaltTimeout;
  while (!is_halted_ && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(kSpinTime);
}

Status NodeLoop::check_caller(bool is_blocking) const {
  if (is_inherited()) {
    return {ErrorCode::kInvalidArgument,
            "the node belongs to the parent process; open a new node after fork"};
  }
  if (is_halted_) return make_exit_error();
  if (is_in_log_handler())
    return {ErrorCode::kInvalidArgument, "a log callback must not use a node or a volume"};
  if (!is_loop_thread()) {
    // The call could wait for a request of that queue, which nobody polls meanwhile.
    if (const SharedNode* node = get_queue_callback_node();
        has_own_thread_ && is_blocking && node != nullptr && node == state_->node->get_shared_node().get())
      return {ErrorCode::kInvalidArgument, "a callback must not call a blocking function of its node"};
    if (has_own_thread_) return {};
    if (queue_node_) return {ErrorCode::kInvalidArgument, "only the thread that opened the queue may use it"};
    return {ErrorCode::kInvalidArgument,
            "with TWINBLOCK_THREADING_CALLER, only the thread that opened the node may use it"};
  }
  if (is_blocking && is_in_callback_) {
    return make_error(ErrorCode::kInvalidArgument, "a callback must not call a blocking function of its {}",
                      queue_node_ ? "queue" : "node");
  }
  return {};
}

Task<> NodeLoop::complete_task(Task<Status> task, Completion& completion) {
  // The task refers to the waiting thread's stack, so it is destroyed before that thread continues.
  Status status = co_await Task<Status>(std::move(task));
  completion.complete(std::move(status));
}

Status NodeLoop::run_blocking(const std::function<Task<Status>()>& create_task) {
  TWINBLOCK_RETURN_IF_ERROR(check_caller(true));
  Completion completion;
  const auto spawn_task = [&] { spawn(complete_task(create_task(), completion)); };
  if (has_own_thread_) {
    post(std::cref(spawn_task));
  } else {
    const auto lock = lock_activity();
    spawn_task();
    while (!completion.is_complete()) state_->environment->run_once(kNoDeadline);
    state_->environment->signal_wait_descriptor();
  }
  return completion.wait(is_halted_);
}

Result<size_t> NodeLoop::poll(TimePoint deadline) {
  if (has_own_thread_)
    return Status(ErrorCode::kInvalidArgument, "twinblock_poll requires TWINBLOCK_THREADING_CALLER");
  TWINBLOCK_RETURN_IF_ERROR(check_caller(true));
  const auto lock = lock_activity();
  callback_count_ = 0;
  do {
    state_->environment->run_once(deadline);
  } while (callback_count_ == 0 && get_environment().get_time() < deadline);
  state_->environment->update_wait_descriptor();
  return callback_count_;
}

Result<int> NodeLoop::get_poll_descriptor() {
  if (has_own_thread_)
    return Status(ErrorCode::kInvalidArgument,
                  "twinblock_get_poll_descriptor requires TWINBLOCK_THREADING_CALLER");
  TWINBLOCK_RETURN_IF_ERROR(check_caller(false));
  return state_->environment->get_wait_descriptor();
}

}  // namespace twinblock
