#pragma once

#include <array>
#include <coroutine>
#include <optional>

#include "client/mirror/mirror_group.h"
#include "client/mirror/replica_views.h"

namespace twinblock {

constexpr uint32_t kMinLargeReadBlockCount = 16;

// C1: requests to replicas of one epoch. Awaiting the fan-out yields success once all that were sent have
// been answered, kStaleEpoch as soon as a newer record is known, kStaleLayer once the attachment has adopted
// a list that closes or removes its layer (S5), or another error. It resends by itself after a lost
// connection, kRetry (T6) or a temporary refusal. After a success it may be used for more requests.
//
// Nothing is sent after the fan-out has failed or was destroyed. T6 depends on that.
class ReplicaFanOut final : private Runnable, private MirrorGroup::Observer {
 public:
  // The replies to reads are verified and stored in `views`, if it is not null.
  ReplicaFanOut(const EpochContext& context, const BlockRange& range, ReplicaViews* views = nullptr);
  ReplicaFanOut(const ReplicaFanOut&) = delete;
  ReplicaFanOut& operator=(const ReplicaFanOut&) = delete;
  ~ReplicaFanOut() override { release_space(window_mask_ | reserved_mask_); }

  // Changes apply to later transmissions.
  RequestHeader& get_header() { return header_; }
  // The spans must outlive the fan-out.
  void set_payload(RunSpan runs, ByteSpan data) {
    runs_ = runs;
    data_ = data;
  }

  void send(ReplicaMask mask, Opcode opcode, ReadMode read_mode = ReadMode::kData);
  // Sends a client's write to all replicas, once each has the space for it (C7).
  void send_write(Opcode opcode);
  // Sends only probes, so the fan-out ends with kStaleEpoch or another error.
  void wait_for_next_epoch();

  // Precondition: the replica has answered.
  const ReplyHeader& get_reply(int replica_index) const { return calls_[replica_index]->reply; }
  // Replicas whose last answer was kLockBusy or kLockNotHeld. Those do not fail the fan-out.
  ReplicaMask get_refused_mask() const { return refused_mask_; }
  // Includes the text with which a replica has refused a probe.
  const Status& get_last_refusal() const { return last_refusal_; }
  // Whether the data of send_write() may be on the way to a replica.
  bool has_sent_write() const { return has_sent_write_; }
  ReplicaMask get_superseded_mask() const { return superseded_mask_; }

  struct Awaiter {
    ReplicaFanOut& fan_out;
    bool await_ready() const { return fan_out.is_complete(); }
    void await_suspend(std::coroutine_handle<> handle) const { fan_out.suspend(handle); }
    Status await_resume() const { return fan_out.status_; }
  };
  Awaiter operator co_await() { return {*this}; }

 private:
  struct ReplicaCall final : TargetConnection::Call {
    ReplicaCall(ReplicaFanOut& owner, int index) : fan_out(owner), replica_index(index) {}
    OutgoingRequest build_request() const override;
    void on_reply(const DataReply& received) override { fan_out.handle_reply(*this, received); }

    ReplicaFanOut& fan_out;
    int replica_index;
    uint64_t approved_grant_count = UINT64_MAX;
    Opcode opcode{};
    ReadMode read_mode{};
    ReplyHeader reply;
  };

  // Asks a replica that has answered whether its epoch has changed, while another one is silent. The
  // manager's notification may be late or may never come.
  struct EpochPoll final : TargetConnection::Poll {
    explicit EpochPoll(ReplicaFanOut& owner) : fan_out(owner) {}
    OutgoingRequest build_request() const override;
    void on_reply(const DataReply& received) override {
      TaggedHook<PollTag>::unlink();
      fan_out.adopt_newer_record(received);
    }

    ReplicaFanOut& fan_out;
  };

  bool is_complete() const { return !status_.is_ok() || (pending_mask_ == 0 && !is_waiting_for_epoch_); }
  bool carries_data(const ReplicaCall& call) const;
  void submit_calls(ReplicaMask mask);
  bool approve_calls(WriteGuard& guard, ReplicaMask mask);
  // Sends the next request for a window or a reservation, or else the write.
  void acquire_space();
  void finish_space_call(const ReplicaCall& call);
  void prepare_reservation_wait(int replica_index);
  void release_space(ReplicaMask mask);
  void send_deferred_writes();
  void handle_reply(ReplicaCall& call, const DataReply& reply);
  void handle_rejection(ReplicaCall& call, const DataReply& reply);
  void adopt_newer_record(const DataReply& reply);
  void handle_stale_layer(const ReplicaCall& call, const DataReply& reply, Status refusal);
  static std::optional<LagKind> get_lag_kind(const ReplicaCall& call);
  void measure_reply(const ReplicaCall& call, TimePoint now);
  // Keeps the wait if it is the longest of the IO. `reply` is null if the replica has not answered.
  void record_wait(int replica_index, const ReplyHeader* reply, Duration duration);
  void record_read(int replica_index, TimePoint now);
  void record_lag(const ReplicaCall& call, TimePoint now);
  void poll_epoch(TimePoint now);
  Status store_view(const ReplicaCall& call, const DataReply& reply);
  void complete_call(const ReplicaCall& call);
  void delay_call(const ReplicaCall& call, Status reason);
  Status describe_timeout() const;
  void suspend(std::coroutine_handle<> handle);
  void arm_timer();
  void wake();

  void run() override;
  const Requester& get_requester() const override { return context_.io.get_requester(); }
  void abort(Status status) override;

  const EpochContext& context_;
  ReplicaViews* views_;
  RequestHeader header_;
  RunSpan runs_;
  ByteSpan data_;
  ReplicaMask pending_mask_ = 0;
  ReplicaMask delayed_mask_ = 0;   // Pending, and to be resent at resend_time_.
  ReplicaMask deferred_mask_ = 0;  // Writes that wait for the answer of a full replica.
  ReplicaMask refused_mask_ = 0;
  ReplicaMask superseded_mask_ = 0;
  ReplicaMask window_mask_ = 0;    // The write counts against their windows.
  ReplicaMask reserved_mask_ = 0;  // They may have a reservation that no write in flight will use.
  ReplicaMask granted_mask_ = 0;   // They have confirmed it.
  TimePoint renewal_time_;
  bool is_acquiring_space_ = false;
  bool has_sent_write_ = false;
  bool is_waiting_for_epoch_ = false;
  Duration resend_delay_{};
  // Unset once a request has been sent later than the others, which makes their latencies incomparable.
  std::optional<TimePoint> send_time_;
  std::optional<TimePoint> first_reply_time_;
  TimePoint round_start_time_;  // When the fan-out last had no pending call.
  TimePoint resend_time_ = kNoDeadline;

  TimePoint poll_time_;
  Duration check_interval_{};
  int last_polled_index_ = -1;
  std::optional<EpochPoll> epoch_poll_;
  Status status_;
  Status last_refusal_;
  std::coroutine_handle<> handle_;
  Timer timer_{*this};
  std::array<std::optional<ReplicaCall>, kMaxReplicaCount> calls_;
  std::array<uint64_t, kMaxReplicaCount> fixed_grant_counts_{};
  uint64_t guard_ticket_ = 0;
};

// T4: tells every replica, lazily, that all of them hold `runs`.
void settle_runs(const EpochContext& context, const BlockRange& range, RunSpan runs);

// For an epoch that cannot serve the IO. Returns kStaleEpoch once there is a newer one, or another error.
Task<Status> wait_for_next_epoch(const EpochContext& context, const BlockRange& range);

}  // namespace twinblock
