#include "manager/request_admission.h"

#include "manager/term_handler.h"

namespace twinblock::manager {
namespace {

bool is_node_request(RequestKind kind) { return kind >= RequestKind::kNode; }
bool has_priority(RequestKind kind) { return kind >= RequestKind::kContinuation; }
bool is_cancellation(RequestKind kind) { return kind >= RequestKind::kCancellation; }

}  // namespace

RequestAdmission::Request::Request(RequestAdmission& admission, SenderMap::iterator origin,
                                   RequestClass classification, Execution task, ReplyCallback reply_callback)
    : sender(origin),
      request_class(classification),
      execution(std::move(task)),
      callback(std::move(reply_callback)),
      arrival_time(admission.get_time()),
      timeout_callback([this, &admission] { admission.handle_timeout(*this); }) {}

void RequestAdmission::submit_request(const std::string& principal, RequestClass request_class,
                                      Execution execution, ReplyCallback callback) {
  const RequestKind kind = request_class.kind;
  const auto sender = senders_.try_emplace({principal, is_node_request(kind)}).first;
  ++outstanding_request_count_;
  ++sender->second.outstanding_request_count;
  const size_t limit_factor = has_priority(kind) ? 2 : 1;
  if (outstanding_request_count_ > limit_factor * kMaxOutstandingRequestCount ||
      sender->second.outstanding_request_count > limit_factor * kMaxOutstandingRequestsPerSender) {
    // To an attach, kBusy means that another node holds the volume, which no caller retries.
    const ErrorCode code = kind == RequestKind::kAttach ? ErrorCode::kUnavailable : ErrorCode::kBusy;
    return send_reply(sender, std::move(callback),
                      make_error_reply({code, "the manager has too many outstanding requests"}));
  }
  Request& request =
      requests_.emplace_back(*this, sender, request_class, std::move(execution), std::move(callback));
  request.position = std::prev(requests_.end());
  if (kind == RequestKind::kStatus) return tasks_.spawn(execute_request(request));
  enqueue_request(request);
  admit_requests();
  if (has_waiting_requests()) state_.request_round();
}

void RequestAdmission::enqueue_request(Request& request) {
  Sender& sender = request.sender->second;
  const auto [kind, attach_key, deadline] = request.request_class;
  const auto earlier_attach = sender.waiting_attaches.extract(attach_key);
  if (earlier_attach && is_cancellation(kind)) {
    refuse_request(*earlier_attach.mapped(),
                   {ErrorCode::kTimeout, "the node has cancelled the attach request"});
  } else if (earlier_attach) {
    earlier_attach.mapped()->timer.cancel();
    earlier_attach.mapped()->timeout_callback.unlink();
    earlier_attach.mapped()->unlink();
    continuations_.push_back(*earlier_attach.mapped());
  }
  if (earlier_attach || has_priority(kind)) return continuations_.push_back(request);
  sender.queue.push_back(request);
  if (!sender.is_linked()) sender_rotation_.push_back(sender);
  if (kind != RequestKind::kAttach) return;
  if (attach_key != 0) sender.waiting_attaches[attach_key] = &request;
  state_.environment.arm_timer(request.timer, request.arrival_time + (deadline - request.arrival_time) / 2);
}

void RequestAdmission::handle_timeout(Request& request) {
  if (get_time() < request.request_class.deadline) {
    request.unlink();
    late_attaches_.push_back(request);
    return state_.environment.arm_timer(request.timer, request.request_class.deadline);
  }
  ++expired_request_count_;
  refuse_request(request, {ErrorCode::kTimeout,
                           "the attach request has expired in the manager's queue; see `twinblock cluster "
                           "status`"});
}

void RequestAdmission::start_round(Scope scope) {
  scope_ = scope;
  admitted_count_ = 0;
  if (has_waiting_requests()) state_.environment.schedule(admission_callback_);
}

bool RequestAdmission::is_in_scope(RequestKind kind) const {
  return scope_ >= (is_node_request(kind) ? Scope::kAll : Scope::kAdministrative);
}

RequestAdmission::Request* RequestAdmission::select_next_request() {
  if (scope_ == Scope::kStatusOnly) return nullptr;
  if (scope_ == Scope::kAll && !continuations_.empty()) return &continuations_.front();
  for (auto next = sender_rotation_.begin(); next != sender_rotation_.end();) {
    Sender& sender = *next++;
    if (sender.queue.empty()) {
      sender.unlink();
      continue;
    }
    auto& request = static_cast<Request&>(sender.queue.front());
    if (!is_in_scope(request.request_class.kind)) continue;
    sender.unlink();
    sender_rotation_.push_back(sender);
    return &request;
  }
  // The last one has the most time left.
  return scope_ == Scope::kAll && !late_attaches_.empty() ? &late_attaches_.back() : nullptr;
}

void RequestAdmission::admit_requests() {
  while (admitted_count_ < kMaxRequestsPerRound) {
    Request* request = select_next_request();
    if (request == nullptr) return;
    if (request->request_class.kind != RequestKind::kEmptyCancellation) ++admitted_count_;
    tasks_.spawn(execute_request(*request));
  }
  if (has_waiting_requests()) state_.request_round();
}

Task<> RequestAdmission::execute_request(Request& request) {
  const SenderMap::iterator sender = request.sender;
  Execution execution = std::move(request.execution);
  ReplyCallback callback = std::move(request.callback);
  erase_request(request);
  auto reply = co_await execution;
  send_reply(sender, std::move(callback),
             reply.is_ok() ? std::move(*reply) : make_error_reply(reply.get_status()));
}

void RequestAdmission::refuse_node_requests(TimePoint arrival_time, const Status& reason) {
  TWINBLOCK_CHECK(!reason.is_ok());
  for (auto next = requests_.begin(); next != requests_.end() && next->arrival_time < arrival_time;) {
    Request& request = *next++;
    if (is_node_request(request.request_class.kind)) refuse_request(request, reason);
  }
}

void RequestAdmission::refuse_request(Request& request, const Status& reason) {
  const SenderMap::iterator sender = request.sender;
  ReplyCallback callback = std::move(request.callback);
  erase_request(request);
  send_reply(sender, std::move(callback), make_error_reply(reason));
}

void RequestAdmission::erase_request(Request& request) {
  auto& attaches = request.sender->second.waiting_attaches;
  const auto entry = attaches.find(request.request_class.attach_key);
  if (entry != attaches.end() && entry->second == &request) attaches.erase(entry);
  requests_.erase(request.position);
}

void RequestAdmission::send_reply(SenderMap::iterator sender, ReplyCallback callback,
                                  pb::ControlMessage reply) {
  --outstanding_request_count_;
  if (--sender->second.outstanding_request_count == 0) senders_.erase(sender);
  outbox_.send_reply(std::move(callback), std::move(reply));
}

void RequestAdmission::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("twinblock_manager_outstanding_requests", "Requests that have not been answered yet.", {},
                 static_cast<double>(outstanding_request_count_));
  sink.add_counter("twinblock_manager_expired_requests_total",
                   "Attach requests that timed out before they started, in this term.", {},
                   static_cast<double>(expired_request_count_));
}

}  // namespace twinblock::manager
