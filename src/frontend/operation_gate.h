#pragma once

#include "client/io/attachment.h"
#include "frontend/resend/write_table.h"
#include "io/synchronization.h"

namespace twinblock {

// Numbers the reads and writes of an export, and lets an operation run alone in its range. It and the
// operations that overlap it start in arrival order.
class OperationGate {
  using RangeHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  enum class Mode : uint8_t { kConcurrent, kAlone };
  // By default. With an extended timeout, an operation that takes longer is stalled.
  static constexpr Duration kRequestTimeout = get_expiry_delay(kDefaultIoTimeout);

  // Operations that run alone in the same range do not wait for each other if they have the same one of
  // these.
  struct SharingKey {
    const void* owner = nullptr;  // Null shares with none.
    uint64_t content_id = 0;

    bool operator==(const SharingKey&) const = default;
  };

  // One read or write, from its arrival to its completion or cancellation.
  class Operation : public AutoUnlinkHook, public RangeHook {
   public:
    Operation(OperationGate& gate, Mode mode, const ByteRange& range) : Operation(gate, mode, range, {}) {}
    Operation(OperationGate& gate, Mode mode, const ByteRange& range, const SharingKey& sharing_key)
        : gate_(gate), mode_(mode), range_(range), sharing_key_(sharing_key), start_(gate.environment_) {
      enter_gate();
    }
    Operation(const Operation&) = delete;
    ~Operation() { leave_gate(); }

    void leave_gate() {
      if (is_in_gate()) gate_.remove_operation(*this);
    }
    // Queues it behind all others. Precondition: it is neither running nor waiting.
    void enter_gate() { gate_.add_operation(*this); }
    bool is_in_gate() const { return AutoUnlinkHook::is_linked(); }
    bool has_started() const { return start_sequence_ != 0; }
    Task<Status> wait_for_start() {
      if (!has_started() && is_in_gate()) co_await start_.wait();
      co_return has_started() ? ErrorCode::kOk : ErrorCode::kTimeout;
    }
    uint64_t get_start_sequence() const { return start_sequence_; }

   private:
    friend class OperationGate;

    OperationGate& gate_;
    Mode mode_;
    ByteRange range_;
    SharingKey sharing_key_;
    TimePoint arrival_time_ = gate_.attachment_.get_running_time(gate_.environment_);
    uint64_t arrival_sequence_ = 0;
    uint64_t start_sequence_ = 0;
    size_t blocker_count_ = 0;  // The earlier operations in the gate that conflict with it.
    WaitQueue start_;
  };

  OperationGate(Environment& environment, const Attachment& attachment)
      : environment_(environment), attachment_(attachment) {}

  // G5: a timeout also fails the operations that have waited for as long. Under a volume's limit they
  // have no timer, so each would wait for a timeout of its own in turn.
  void report_status(const Status& status);
  Duration get_request_timeout() const { return request_timeout_; }
  bool has_extended_timeout() const { return request_timeout_ > kRequestTimeout; }
  // Whether the oldest running operation arrived more than `age` ago.
  bool has_stalled_operation(Duration age = kRequestTimeout) const {
    return !running_.empty() && is_stalled(running_.front(), age);
  }
  TimePoint get_last_stall_time() const {
    return has_stalled_operation() ? environment_.get_time() : last_stall_time_;
  }
  uint64_t advance_sequence() { return ++sequence_; }
  // Precondition: an operation is running.
  uint64_t get_oldest_sequence() const { return running_.front().start_sequence_; }

 private:
  struct Offset {
    using type = uint64_t;  // NOLINT(readability-identifier-naming): Boost requires it.
    type operator()(const Operation& operation) const { return operation.range_.offset_bytes; }
  };
  using Operations = boost::container::small_vector<Operation*, 8>;

  bool is_stalled(const Operation& operation, Duration age) const {
    return has_extended_timeout() &&
           attachment_.get_running_time(environment_) - operation.arrival_time_ > age;
  }
  void add_operation(Operation& operation);
  void remove_operation(Operation& operation);
  void index_operation(Operation& operation);
  void start_operation(Operation& operation);
  Operations find_conflicts(const Operation& operation);

  Environment& environment_;
  const Attachment& attachment_;
  Duration request_timeout_ = get_expiry_delay(attachment_.get_io_timeout());
  TimePoint last_stall_time_ = TimePoint::min();
  uint64_t sequence_ = 0;
  size_t alone_count_ = 0;  // The operations in the gate that have Mode::kAlone.
  IntrusiveList<Operation> waiting_;
  IntrusiveList<Operation> running_;
  // All operations in the gate, or none while alone_count_ is 0.
  boost::intrusive::multiset<Operation, boost::intrusive::key_of_value<Offset>,
                             boost::intrusive::constant_time_size<false>>
      range_index_;
  uint64_t max_indexed_size_bytes_ = 0;
};

}  // namespace twinblock
