#pragma once

#include <liburing.h>

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "platform/uring/ring_emulator.h"

namespace twinblock {

// An io_uring instance that one thread uses.
class Ring {
 public:
  // At most one request in the kernel. Destroying it cancels the request and discards its completions.
  class Operation {
   public:
    explicit Operation(Ring& ring) : ring_(ring) {}
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    virtual ~Operation() { cancel(); }

    bool is_pending() const { return id_ != 0; }
    // Precondition: !is_pending(). The request reaches the kernel with the next Ring::enter().
    void submit(const io_uring_sqe& request);
    // Does not wait, so the request must not refer to memory.
    void cancel();
    // Precondition: is_pending(). Lets the request run on, and keeps `resources` until it completes.
    void detach(std::shared_ptr<void> resources);

   protected:
    // Only records the result and schedules work, because any caller of Ring::enter() runs
    // it. A multishot request stays pending until its last completion.
    virtual void on_completion(int result) = 0;

   private:
    friend class Ring;
    Ring& ring_;
    uint64_t id_ = 0;
  };

  static Result<std::unique_ptr<Ring>> create();
  // Uses no io_uring system call, and does not support register_event_descriptor().
  static Result<std::unique_ptr<Ring>> create_emulated();
  ~Ring();

  // Whether enter() would find a completion. It makes no system call, so a polling loop can spin on it.
  bool has_events() const {
    if (emulator_) [[unlikely]]
      return emulator_->has_completions();
    return (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0 ||
           io_uring_cq_ready(&ring_) != 0;
  }
  bool has_unsubmitted_requests() const { return !emulator_ && io_uring_sq_ready(&ring_) != 0; }
  // Submits the queued requests, waits up to `timeout` for a completion, and dispatches all completions.
  void enter(Duration timeout);
  // As enter(0ns), but does not rely on has_events().
  void collect_completions();
  // The kernel signals this eventfd for each completion from now on, also for a deferred one.
  Status register_event_descriptor(int file_descriptor);

 private:
  // The generation distinguishes a late completion of a cancelled request from the next user of the slot.
  struct Slot {
    Operation* operation = nullptr;
    uint32_t generation = 1;
  };

  Ring() = default;
  void enqueue(const io_uring_sqe& request, uint64_t id);
  uint64_t allocate_slot(Operation& operation);
  void free_slot(uint64_t id);
  void dispatch_completions();
  void dispatch_emulated_completions(Duration timeout);
  void dispatch_completion(uint64_t id, int result, unsigned flags);

  io_uring ring_{.ring_fd = -1};
  std::unique_ptr<RingEmulator> emulator_;  // If set, it replaces ring_.
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::map<uint64_t, std::shared_ptr<void>> detached_resources_;  // By request id.
};

io_uring_sqe make_poll_request(int file_descriptor, unsigned event_mask, bool is_multishot);

}  // namespace twinblock
