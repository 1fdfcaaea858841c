// The queue in front of a leader's requests. It keeps the rate of completed requests at its peak while more
// arrive than fit in their timeout, and are retried (journal/decisions/request-storms.md).
//
// Principals take turns. The node requests of one principal start in their order of arrival, except that:
// - A continuation or cancellation precedes all other kinds, because it finishes work that has started.
// - An attach that has used half of its timeout waits behind all other requests, because it is likely to
//   expire while it runs. At its deadline it fails without having started.
//
// Neither reorders the requests of one attach, on which client/control/attach_call.h relies: a cancellation
// removes the waiting attach, and a resend moves it to the continuations first.
#pragma once

#include <list>
#include <map>
#include <string>

#include "base/metrics_sink.h"
#include "io/task_scope.h"
#include "manager/outbox.h"

namespace twinblock::manager {

enum class RequestKind : uint8_t {
  kStatus,  // Waits for no other request.
  kAdministrative,
  // The others are node requests.
  kNode,
  kAttach,
  kContinuation,
  kCancellation,
  kEmptyCancellation,  // Of an attach without an attachment. It adds nothing to a commit.
};

struct RequestClass {
  RequestKind kind = RequestKind::kNode;
  uint64_t attach_key = 0;           // The idempotency key of the attach to which the request belongs, or 0.
  TimePoint deadline = kNoDeadline;  // Enforced only for RequestKind::kAttach.
};

class RequestAdmission {
 public:
  // Bounds the size of a commit, and so the time for which a failover can wait behind requests.
  static constexpr int kMaxRequestsPerRound = 256;
  // Continuations and cancellations may use twice as many, so that new requests cannot exclude them.
  static constexpr size_t kMaxOutstandingRequestCount = 1 << 18;
  static constexpr size_t kMaxOutstandingRequestsPerSender = 1 << 16;

  enum class Scope : uint8_t { kStatusOnly, kAdministrative, kAll };
  using Execution = Task<Result<pb::ControlMessage>>;

  RequestAdmission(ClusterState& state, Outbox& outbox) : state_(state), outbox_(outbox) {}

  // Runs `execution` when the request is admitted, and sends its result or the refusal to `callback`.
  void submit_request(const std::string& principal, RequestClass request_class, Execution execution,
                      ReplyCallback callback);
  // Admits up to kMaxRequestsPerRound requests of `scope` until the next call. None starts during this call.
  void start_round(Scope scope);
  // Fails the waiting node requests that arrived before `arrival_time`.
  void refuse_node_requests(TimePoint arrival_time, const Status& reason);

  bool has_waiting_requests() const { return !requests_.empty(); }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Request;
  // The node requests or the administrative requests of one principal.
  struct Sender : AutoUnlinkHook {
    IntrusiveList<AutoUnlinkHook> queue;
    std::map<uint64_t, Request*> waiting_attaches;  // By attach key. None of them is in continuations_.
    size_t outstanding_request_count = 0;
  };
  using SenderMap = std::map<std::pair<std::string, bool>, Sender>;

  struct Request : AutoUnlinkHook {
    Request(RequestAdmission& admission, SenderMap::iterator origin, RequestClass classification,
            Execution task, ReplyCallback reply_callback);

    SenderMap::iterator sender;
    RequestClass request_class;
    Execution execution;
    ReplyCallback callback;
    TimePoint arrival_time;
    std::list<Request>::iterator position;
    Callback timeout_callback;
    Timer timer{timeout_callback};
  };

  TimePoint get_time() const { return state_.environment.get_time(); }
  bool is_in_scope(RequestKind kind) const;
  void enqueue_request(Request& request);
  void handle_timeout(Request& request);
  Request* select_next_request();
  void admit_requests();
  Task<> execute_request(Request& request);
  void refuse_request(Request& request, const Status& reason);
  void erase_request(Request& request);
  void send_reply(SenderMap::iterator sender, ReplyCallback callback, pb::ControlMessage reply);

  ClusterState& state_;
  Outbox& outbox_;
  Scope scope_ = Scope::kStatusOnly;
  int admitted_count_ = 0;  // In this round.
  size_t outstanding_request_count_ = 0;
  uint64_t expired_request_count_ = 0;
  SenderMap senders_;
  std::list<Request> requests_;  // The waiting ones, in their order of arrival.
  IntrusiveList<Request> continuations_;
  IntrusiveList<Sender> sender_rotation_;
  IntrusiveList<Request> late_attaches_;
  Callback admission_callback_{[this] { admit_requests(); }};
  TaskScope tasks_{state_.environment};
};

}  // namespace twinblock::manager
