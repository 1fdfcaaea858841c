// S7: pauses the write chunks of one attachment on all of its threads, and tells when none is running.
//
// The race: the node's thread starts a hold while a queue starts a chunk, and an idle queue answers no
// message. Each thread therefore stores before it loads. The node stores is_held_ and then loads each queue's
// has_running_chunks_, and a queue stores that flag and then loads is_held_. So either the node waits for the
// chunk, or the chunk waits for the end of the hold.
//
// A release publishes the new layer before it clears is_held_, and a chunk takes its layer after the gate.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/simulation_hooks.h"
#include "client/io/io_context.h"
#include "client/queues/optional_mutex.h"
#include "io/synchronization.h"

namespace twinblock {

class AttachmentLink;
class WriteGate;

struct WriteHold {
  uint64_t attempt_id = 0;
  TimePoint release_deadline;
  TimePoint end_time;  // The first write that waits until then ends the hold, on any thread.
};

// The part that all threads of an attachment share.
class SharedWriteGate {
 public:
  explicit SharedWriteGate(bool has_queues) : mutex_(has_queues) {}

 private:
  friend class WriteGate;

  std::atomic<bool> is_held_ = false;  // It changes only under the mutex.
  OptionalMutex mutex_;
  WriteHold hold_;
  std::vector<const WriteGate*> gates_;
};

// The part of one thread.
class WriteGate {
 public:
  // Counts as a running chunk from a successful try_enter() to its destruction.
  class Pass {
   public:
    Pass() = default;
    Pass(Pass&& other) noexcept : gate_(std::exchange(other.gate_, nullptr)) {}
    Pass& operator=(Pass&&) = delete;
    ~Pass() {
      if (gate_ != nullptr) gate_->leave();
    }

    // After a failure, call wait_until_open() and try again.
    bool try_enter(WriteGate& gate) {
      if (gate.try_enter()) gate_ = &gate;
      return gate_ != nullptr;
    }

   private:
    WriteGate* gate_ = nullptr;
  };

  // `link` is null for a node without queues.
  WriteGate(Environment& environment, AttachmentLink* link);
  WriteGate(const WriteGate&) = delete;
  WriteGate& operator=(const WriteGate&) = delete;
  ~WriteGate();

  // Fails at the deadline of `io`, or with its fence.
  Task<Status> wait_until_open(const IoContext& io);
  // Call after the fence, and after another thread has published a change.
  void notify_waiters();

  // The others are for the node's thread.
  // Replaces an earlier hold. Notifies `drain_notification`, which must outlive the gate, when a thread's
  // last chunk has ended.
  void start_hold(const WriteHold& hold, WaitQueue& drain_notification);
  bool has_hold(uint64_t attempt_id) const;
  // Of any thread. Once it is false during a hold, no chunk runs until that ends.
  bool has_running_chunks() const;
  // S8. Unless the hold has ended or its release is late, calls `adopt_layer`, ends it and returns true.
  bool release_hold(uint64_t attempt_id, const std::function<void()>& adopt_layer);
  // Does nothing if another hold has replaced it.
  void end_hold(uint64_t attempt_id);

 private:
  bool is_open() const { return !shared_.is_held_.load(); }
  bool try_enter() {
    if (running_chunk_count_++ == 0) set_running(true);
    if (is_open() || !is_rule_enabled(ProtocolRule::kS7Hold)) [[likely]]
      return true;
    leave();
    return false;
  }
  void leave() {
    if (--running_chunk_count_ > 0) return;
    set_running(false);
    if (!is_open()) [[unlikely]]
      report_drain();
  }
  // Only the exchange between threads needs the barrier.
  void set_running(bool is_running) {
    if (link_ != nullptr) return has_running_chunks_.store(is_running);
    has_running_chunks_.store(is_running, std::memory_order_relaxed);
  }
  void report_drain();
  // Precondition: the mutex is held.
  bool is_held_by(uint64_t attempt_id) const;
  // Ends a hold that has expired. Returns the end time of any other.
  std::optional<TimePoint> poll_hold();
  void notify_all_threads();

  Environment& environment_;
  AttachmentLink* const link_;
  SharedWriteGate own_shared_{false};
  SharedWriteGate& shared_;
  size_t running_chunk_count_ = 0;
  std::atomic<bool> has_running_chunks_ = false;
  WaitQueue changes_{environment_};
  WaitQueue* drain_notification_ = nullptr;
};

}  // namespace twinblock
