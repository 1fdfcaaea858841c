#include "client/control/hold_responder.h"

#include "base/simulation_hooks.h"
#include "protocol/hold_times.h"

namespace twinblock {

void HoldResponder::handle_request(const pb::HoldRequest& request) {
  switch (request.step()) {
    case pb::HOLD_STEP_PING:
      return send_report(request, can_hold(request));
    case pb::HOLD_STEP_HOLD:
      return tasks_.spawn(hold_attachments(request));
    case pb::HOLD_STEP_RELEASE:
      return release_attachments(request);
    case pb::HOLD_STEP_CANCEL:
      return cancel_hold(request);
    default:
      return send_report(request, false);
  }
}

// The last writes of a fenced attachment may be on their way, although none of its chunks is running.
AttachmentControl* HoldResponder::find_holdable_attachment(const pb::AttachmentLayer& entry) const {
  AttachmentControl* attachment = find_attachment_(AttachmentId{entry.attachment_id()});
  if (attachment == nullptr) return nullptr;
  attachment->apply_shared_fence();
  if (attachment->is_fenced()) return nullptr;
  const LayerList& layers = attachment->get_layers();
  const LayerNumber layer{entry.layer()};
  return layer == layers.get_live_layer() || layer == layers.get_prepared_layer() ? attachment : nullptr;
}

bool HoldResponder::can_hold(const pb::HoldRequest& request) const {
  return std::ranges::all_of(request.attachments(), [this](const pb::AttachmentLayer& entry) {
    return find_holdable_attachment(entry) != nullptr;
  });
}

Task<> HoldResponder::hold_attachments(pb::HoldRequest request) {
  if (!can_hold(request)) co_return send_report(request, false);
  const TimePoint drain_deadline =
      environment_.get_time() + std::min<Duration>(request.drain_timeout_ms() * 1ms, kMaxDrainTimeout);
  const WriteHold hold{request.attempt_id(), drain_deadline + kReleaseWindow,
                       drain_deadline + kHoldExpiryDelay};
  for (const pb::AttachmentLayer& entry : request.attachments()) {
    find_attachment_(AttachmentId{entry.attachment_id()})
        ->get_write_gate()
        .start_hold(hold, drain_notification_);
  }
  // An attachment that has drained stays so. If its hold ends meanwhile, it refuses the release.
  for (auto entry = request.attachments().begin(); entry != request.attachments().end();) {
    AttachmentControl* attachment = find_holdable_attachment(*entry);
    if (attachment == nullptr || !attachment->get_write_gate().has_hold(hold.attempt_id))
      co_return send_report(request, false);
    if (!attachment->get_write_gate().has_running_chunks() || !is_rule_enabled(ProtocolRule::kS7Drain)) {
      ++entry;
      continue;
    }
    mark_coverage("s7_drain_awaited");
    // The leader cancels the attempt at its own deadline.
    if (!co_await drain_notification_.wait(drain_deadline)) co_return;
  }
  send_report(request, true);
}

void HoldResponder::release_attachments(const pb::HoldRequest& request) {
  bool is_accepted = true;
  for (const pb::AttachmentLayer& entry : request.attachments()) {
    AttachmentControl* attachment = find_holdable_attachment(entry);
    const auto adopt_layer = [&] { attachment->switch_to_layer(LayerNumber{entry.layer()}); };
    is_accepted &=
        attachment != nullptr && attachment->get_write_gate().release_hold(request.attempt_id(), adopt_layer);
  }
  send_report(request, is_accepted);
}

void HoldResponder::cancel_hold(const pb::HoldRequest& request) {
  for (const pb::AttachmentLayer& entry : request.attachments()) {
    if (AttachmentControl* attachment = find_attachment_(AttachmentId{entry.attachment_id()}))
      attachment->get_write_gate().end_hold(request.attempt_id());
  }
}

void HoldResponder::send_report(const pb::HoldRequest& request, bool is_accepted) {
  pb::ControlMessage message;
  pb::HoldReport& report = *message.mutable_hold_report();
  report.set_attempt_id(request.attempt_id());
  report.set_step(request.step());
  report.set_is_accepted(is_accepted);
  for (const pb::AttachmentLayer& entry : request.attachments()) {
    AttachmentControl* attachment = find_holdable_attachment(entry);
    if (attachment == nullptr || request.step() == pb::HOLD_STEP_PING) continue;
    pb::AttachmentLayer& live_layer = *report.add_live_layers();
    live_layer.set_attachment_id(entry.attachment_id());
    live_layer.set_layer(to_integer(attachment->get_layers().get_live_layer()));
  }
  send_to_manager_(message);
}

}  // namespace twinblock
