#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "capi/process_events.h"
#include "client/queues/client_queue.h"
#include "config/cluster_config.h"
#include "io/task_scope.h"
#include "server/transport/cluster_transport.h"

namespace twinblock {

// A ClientNode and its event loop, run by a thread of its own or by the thread that created it. Or one of the
// queues of a node and its event loop, run by the thread that created it.
class NodeLoop {
 public:
  static Result<std::unique_ptr<NodeLoop>> create(const NodeConfig& config, bool has_own_thread);
  // For the calling thread.
  Result<std::unique_ptr<NodeLoop>> create_queue_loop() const;
  ~NodeLoop();

  // Fails if this thread may not submit work, or may not block.
  Status check_caller(bool is_blocking) const;
  // In a forked child. The ring and the sockets are the parent's, so even the destructor must not run.
  bool is_inherited() const { return fork_generation_ != get_fork_generation(); }
  bool is_loop_thread() const { return get_unique_thread_id() == loop_thread_id_; }

  // From another thread.
  void post(std::function<void()> function) { state_->environment->post(std::move(function)); }
  // Starts the task that `create_task` returns on the loop, from any thread that check_caller() accepts.
  template <typename Function>
  void start_task(Function create_task) {
    if (!is_loop_thread())
      return post([this, create_task = std::move(create_task)]() mutable { spawn(create_task()); });
    run_task(create_task);
  }
  // The same, on the loop's thread.
  template <typename Function>
  void run_task(Function&& create_task) {
    const auto lock = lock_activity();
    spawn(create_task());
    if (!is_in_callback_) state_->environment->signal_wait_descriptor();
  }
  // Runs the task that `create_task` returns on the loop, and waits for it.
  Status run_blocking(const std::function<Task<Status>()>& create_task);
  // Returns how many application callbacks ran.
  Result<size_t> poll(TimePoint deadline);
  Result<int> get_poll_descriptor();

  // On the loop's thread.
  Environment& get_environment() const { return *state_->environment; }
  ClientNode& get_node() const { return *state_->node; }
  ClientQueue& get_queue() const { return *state_->queue; }
  // Null unless the node supports queues.
  std::shared_ptr<SharedAttachment> get_shared_attachment(AttachmentId attachment_id) const {
    return has_own_thread_ ? state_->node->get_shared_attachment(attachment_id) : nullptr;
  }
  void spawn(Task<> task) { state_->tasks->spawn(std::move(task)); }
  template <typename Function>
  void run_application_callback(Function callback) {
    is_in_callback_ = true;
    activity_mutex_.unlock();
    const SharedNode* const outer_node = std::exchange(get_queue_callback_node(), queue_node_.get());
    callback();
    get_queue_callback_node() = outer_node;
    TWINBLOCK_CHECK(!is_inherited() && "a child that was forked inside a callback must not return from it");
    lock_activity().release();
    is_in_callback_ = false;
    ++callback_count_;
  }

 private:
  // Created and destroyed on the loop's thread.
  struct State {
    std::unique_ptr<UringEnvironment> environment;
    std::unique_ptr<ClusterTransport> transport;
    std::unique_ptr<MultiQueueNode> node;  // Exactly one of these two is set.
    std::unique_ptr<ClientQueue> queue;
    std::unique_ptr<TaskScope> tasks;
  };
  class Completion;

  // Unlike std::thread::id, it is not reused after the thread has ended.
  static uint64_t get_unique_thread_id();
  // The node of the queue whose callback this thread is running, or null.
  static const SharedNode*& get_queue_callback_node();
  Status start_loop();
  Status create_state();
  Status start_thread();
  void run_thread(Completion& startup);
  std::unique_lock<std::timed_mutex> lock_activity();
  void pause_thread();
  void resume_thread();
  void halt_thread();
  static Task<> complete_task(Task<Status> task, Completion& completion);

  std::unique_ptr<State> state_;
  NodeConfig config_;
  std::shared_ptr<SharedNode> queue_node_;  // Set for the loop of a queue.
  uint64_t fork_generation_ = get_fork_generation();
  uint64_t loop_thread_id_ = 0;
  bool has_own_thread_ = false;
  std::mutex stop_mutex_;  // Keeps the loop alive until the call that posts the stop has returned.
  bool is_stopping_ = false;
  bool is_in_callback_ = false;
  size_t callback_count_ = 0;
  std::atomic<bool> is_halted_ = false;
  // The loop's thread holds it while it runs the library's code and is not paused.
  std::timed_mutex activity_mutex_;
  std::unique_lock<std::timed_mutex> pause_lock_;
  std::atomic<uint32_t> resume_count_ = 0;
  std::atomic<bool> is_paused_ = false;
  std::optional<ProcessHook> process_hook_;
  std::thread thread_;
};

}  // namespace twinblock
