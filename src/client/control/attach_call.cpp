#include "client/control/attach_call.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kPreemptionLifetime = 5s;
// The sum is below the default timeout. A store can stall for longer, so the error then names the doubt.
constexpr Duration kMaxCommitTime = 20s;
// Half of the silence after which a manager takes an attachment that a replica has not seen for lost (F2).
constexpr Duration kMaxContactDelay = 4s;

// The caller takes a refused resume as the end of its old attachment, so it waits for a leader that can
// decide. kBusy is an overload. A corrupt TLS record gives the same error as a refused credential.
bool should_retry_resume(ErrorCode code, int retry_count) {
  constexpr int kMaxDenialRetryCount = 5;
  return code == ErrorCode::kUnavailable || code == ErrorCode::kBusy ||
         (code == ErrorCode::kPermissionDenied && retry_count < kMaxDenialRetryCount);
}

// Returns false at `deadline`, or if the leader refuses it because its metadata may be stale. Such a leader
// has executed no request.
Task<bool> deliver_cancellation(Environment& environment, ManagerConnection& manager,
                                pb::ControlMessage message, TimePoint deadline) {
  while (environment.get_time() < deadline) {
    const auto reply = co_await manager.call(message, deadline);
    const ErrorCode code = reply.get_code();
    if (!reply.is_ok()) spdlog::warn("cannot cancel an attach request: {}", reply.get_status());
    if (code != ErrorCode::kTimeout && code != ErrorCode::kBusy) co_return code != ErrorCode::kUnavailable;
    co_await sleep_until(environment, std::min(deadline, environment.get_time() + kRetryDelay));
  }
  co_return false;
}

// After a refusal, an earlier leader's attachment may still exist, or a metadata recovery may restore it.
Task<> repeat_cancellation(Environment& environment, ManagerConnection& manager, pb::ControlMessage message) {
  while (!co_await deliver_cancellation(environment, manager, message, kNoDeadline))
    co_await sleep_for(environment, kRetryDelay);
}

}  // namespace

// Attempts during an outage send nothing, so cancellations do not accumulate.
AttachCall::~AttachCall() {
  if (needs_cancellation_ && manager_.get_transmission_count() != first_transmission_count_)
    tasks_.spawn(repeat_cancellation(environment_, manager_, create_cancellation()));
}

pb::ControlMessage AttachCall::create_cancellation() {
  message_count_ += 2;
  pb::ControlMessage message;
  *message.mutable_detach_request()->mutable_cancelled_request() = request_;
  return message;
}

Task<Result<pb::ControlMessage>> AttachCall::send_request(TimePoint deadline) {
  message_count_ += 2;
  // The manager times out first, because its error names the cause.
  request_.set_timeout_ms(
      std::clamp<int64_t>((deadline - environment_.get_time()) / 1ms * 9 / 10, 1, UINT32_MAX));
  pb::ControlMessage message;
  *message.mutable_attach_request() = request_;
  return manager_.call(std::move(message), deadline);
}

void AttachCall::confirm_preemption(const pb::AttachReply& reply, TimePoint attach_deadline) {
  mark_coverage("client_confirmed_preemption");
  request_.set_last_preemptible_attachment_id(reply.last_preemptible_attachment_id());
  request_.clear_preemption_deadline();
  preemption_end_time_ = kNoDeadline;
  if (!reply.has_leader_time()) return;
  pb::LeaderTime& deadline = *request_.mutable_preemption_deadline() = reply.leader_time();
  const Duration lifetime = std::min(kPreemptionLifetime, attach_deadline - environment_.get_time());
  deadline.set_time_ns(deadline.time_ns() + lifetime / 1ns);
  preemption_end_time_ = environment_.get_time() + lifetime + kMaxCommitTime;
}

Task<Result<pb::AttachReply>> AttachCall::request_attachment(pb::AttachRequest request, Duration timeout) {
  const TimePoint deadline = environment_.get_time() + timeout;
  request_ = std::move(request);
  const bool is_preemption = request_.preempt();
  if (request_.idempotency_key() == 0) request_.set_idempotency_key(environment_.get_random()());
  if (is_rule_enabled(ProtocolRule::kConfirmPreemption)) request_.set_last_preemptible_attachment_id(0);
  needs_cancellation_ = is_rule_enabled(ProtocolRule::kCancelAttach);
  auto reply = co_await send_request(deadline);
  for (int retry_count = 0;
       request_.resume_kind() != pb::RESUME_KIND_NONE && should_retry_resume(reply.get_code(), retry_count) &&
       environment_.get_time() + kRetryDelay < deadline;
       ++retry_count) {
    if (retry_count == 0)
      spdlog::warn("cannot resume volume {} yet: {}", request_.volume_name(), reply.get_status());
    co_await sleep_for(environment_, kRetryDelay);
    reply = co_await send_request(deadline);
  }
  while (reply.is_ok() && (reply->attach_reply().last_preemptible_attachment_id() != 0 ||
                           reply->attach_reply().has_preempted())) {
    const bool has_preempted = reply->attach_reply().has_preempted();
    if (has_preempted) {
      request_.set_preempt(false);
      preemption_end_time_ = TimePoint::min();
    }
    if (environment_.get_time() >= deadline) {
      reply = Status(ErrorCode::kTimeout, "the manager did not complete the request in time");
      break;
    }
    if (!has_preempted) confirm_preemption(reply->attach_reply(), deadline);
    reply = co_await send_request(deadline);
  }
  if (reply.is_ok() && reply->has_attach_reply()) co_return std::move(*reply->mutable_attach_reply());
  // The only transmission was refused, so there is nothing to cancel.
  if ((reply.get_code() == ErrorCode::kBusy || reply.get_code() == ErrorCode::kNotFound) &&
      session_count_ == first_session_ && request_.preempt() == is_preemption)
    needs_cancellation_ = false;
  if (needs_cancellation_ && environment_.get_time() < preemption_end_time_) {
    spdlog::warn("the preemption of volume {} has failed; waiting until a manager has cancelled it",
                 request_.volume_name());
    needs_cancellation_ =
        !co_await deliver_cancellation(environment_, manager_, create_cancellation(), preemption_end_time_);
    if (needs_cancellation_ && !reply.is_ok()) {
      co_return make_error(reply.get_code(),
                           "{}; the preemption may have started: see `twinblock volume show {}`",
                           reply.get_status(), request_.volume_name());
    }
  }
  co_return reply.is_ok() ? Status(ErrorCode::kIoError, "the manager's reply has no attachment")
                          : reply.get_status();
}

Task<Status> AttachCall::confirm_receipt(AttachmentId attachment_id, bool has_contacted_replicas,
                                         TimePoint deadline) {
  if (request_.node_contacts_replicas() &&
      (!has_contacted_replicas || environment_.get_time() > start_time_ + kMaxContactDelay)) {
    request_.set_node_contacts_replicas(false);
    request_.set_preempt(false);
    request_.set_expected_attachment_id(
        to_integer(attachment_id));  // It must not attach again after a fence.
    const Status status = (co_await send_request(deadline)).get_status();
    TWINBLOCK_CO_RETURN_IF_ERROR(status);
  }
  needs_cancellation_ = false;
  co_return Status();
}

}  // namespace twinblock
