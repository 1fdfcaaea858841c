#pragma once

#include "base/status.h"
#include "io/synchronization.h"

namespace twinblock {

// Numbers the reads and writes of an export, and lets one of them run alone. They start in arrival order.
class OperationGate {
 public:
  enum class Mode : uint8_t { kConcurrent, kAlone };
  static constexpr Duration kRequestTimeout = 9750ms;

  // One read or write, from its arrival to its completion or cancellation.
  class Operation : public AutoUnlinkHook {
   public:
    Operation(OperationGate& gate, Mode mode) : gate_(gate), mode_(mode), start_(gate.environment_) {
      enter_gate();
    }
    Operation(const Operation&) = delete;
    ~Operation() { leave_gate(); }

    void leave_gate() {
      unlink();
      gate_.start_operations();
    }
    // Queues it behind all others. Precondition: it is neither running nor waiting.
    void enter_gate() {
      start_sequence_ = 0;
      gate_.waiting_.push_back(*this);
      gate_.start_operations();
    }
    bool has_started() const { return start_sequence_ != 0; }
    Task<Status> wait_for_start() {
      if (!has_started() && is_linked()) co_await start_.wait();
      co_return has_started() ? ErrorCode::kOk : ErrorCode::kTimeout;
    }
    uint64_t get_start_sequence() const { return start_sequence_; }

   private:
    friend class OperationGate;

    OperationGate& gate_;
    Mode mode_;
    TimePoint deadline_ = gate_.environment_.get_time() + kRequestTimeout;
    uint64_t start_sequence_ = 0;
    WaitQueue start_;
  };

  explicit OperationGate(Environment& environment) : environment_(environment) {}

  // G5: a timeout also fails the operations that have waited for kRequestTimeout. Under a volume's limit they
  // have no timer, so each would wait for a timeout of its own in turn.
  void report_status(const Status& status) {
    if (status.get_code() != ErrorCode::kTimeout) return;
    for (; !waiting_.empty() && waiting_.front().deadline_ <= environment_.get_time(); waiting_.pop_front()) {
      waiting_.front().start_.notify_one();
    }
  }
  uint64_t advance_sequence() { return ++sequence_; }
  // Precondition: an operation is running.
  uint64_t get_oldest_sequence() const { return running_.front().start_sequence_; }

 private:
  bool can_start(Mode mode) const {
    return running_.empty() || (mode == Mode::kConcurrent && running_.front().mode_ == Mode::kConcurrent);
  }
  void start_operations() {
    while (!waiting_.empty() && can_start(waiting_.front().mode_)) {
      Operation& operation = waiting_.front();
      waiting_.pop_front();
      running_.push_back(operation);
      operation.start_sequence_ = advance_sequence();
      operation.start_.notify_one();
    }
  }

  Environment& environment_;
  uint64_t sequence_ = 0;
  IntrusiveList<Operation> waiting_;
  IntrusiveList<Operation> running_;
};

}  // namespace twinblock
