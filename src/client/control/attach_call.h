// One attach request, with the messages that keep it from having an effect after it has failed. A request can
// be delayed for any time, so no timeout could do that.
//
// - A request that fails or is abandoned is cancelled, which removes an attachment that was granted
//   meanwhile. A leader executes a node's requests in order, and ignores those of older connections and
//   terms, so the cancellation follows every copy of the request and precedes the node's next attach.
// - A preemption cannot be undone, so it takes two requests. The first changes nothing, and learns the
//   attachments to fence. The second names them, and expires on the leader's clock. If it is not answered,
//   the call fails only when a leader has answered the cancellation, or long after that expiry.
#pragma once

#include "base/ids.h"
#include "io/task_scope.h"
#include "protocol/manager_connection.h"

namespace twinblock {

class AttachCall {
 public:
  // The cancellation runs in `tasks`. `message_count` counts requests and replies, and
  // `session_count` the connections to a leader.
  AttachCall(Environment& environment, ManagerConnection& manager, TaskScope& tasks, uint64_t& message_count,
             const uint64_t& session_count)
      : environment_(environment),
        manager_(manager),
        tasks_(tasks),
        message_count_(message_count),
        session_count_(session_count) {}
  AttachCall(const AttachCall&) = delete;
  AttachCall& operator=(const AttachCall&) = delete;
  ~AttachCall();

  // Call once. Sets the timeout of `request`, and its idempotency key if that is 0.
  Task<Result<pb::AttachReply>> request_attachment(pb::AttachRequest request, Duration timeout);
  // F2: completes a granted attach. See AttachRequest.node_contacts_replicas.
  Task<Status> confirm_receipt(AttachmentId attachment_id, bool has_contacted_replicas, TimePoint deadline);

 private:
  Task<Result<pb::ControlMessage>> send_request(TimePoint deadline);
  void confirm_preemption(const pb::AttachReply& reply, TimePoint attach_deadline);
  pb::ControlMessage create_cancellation();

  Environment& environment_;
  ManagerConnection& manager_;
  TaskScope& tasks_;
  uint64_t& message_count_;
  const uint64_t& session_count_;
  uint64_t first_session_ = std::max<uint64_t>(session_count_, 1);
  TimePoint start_time_ = environment_.get_time();
  pb::AttachRequest request_;
  uint64_t first_transmission_count_ = manager_.get_transmission_count();
  bool needs_cancellation_ = false;
  TimePoint preemption_end_time_ = TimePoint::min();  // Until then, a request may still start a fence.
};

}  // namespace twinblock
