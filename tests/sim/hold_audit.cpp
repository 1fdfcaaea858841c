#include "sim/hold_audit.h"

#include <fmt/format.h>

namespace twinblock::sim {

void HoldAudit::observe_control_message(const Process& peer, const pb::ControlMessage& message) {
  if (message.has_hold_request()) observe_request(peer, message.hold_request());
  if (message.has_hold_report()) observe_report(peer, message.hold_report());
}

void HoldAudit::observe_request(const Process& node, const pb::HoldRequest& request) {
  ++context_.hold_step_counts[request.step()];
  if (request.step() == pb::HOLD_STEP_PING) return;
  NodeHold& hold = holds_[{&node, request.attempt_id()}];
  for (const pb::AttachmentLayer& entry : request.attachments()) {
    NodeHold*& last_hold = last_holds_[AttachmentId{entry.attachment_id()}];
    if (last_hold != nullptr) last_hold->is_ending = true;
    if (request.step() == pb::HOLD_STEP_HOLD) last_hold = &hold;
  }
  if (request.step() == pb::HOLD_STEP_RELEASE) hold.release_time = context_.get_elapsed_time();
  if (request.step() != pb::HOLD_STEP_HOLD) return;
  hold.node = &node;
  hold.drain_timeout = request.drain_timeout_ms() * 1ms;
  hold.earliest_expiry = node.get_time() + hold.drain_timeout + 1500ms;
}

void HoldAudit::observe_report(const Process& node, const pb::HoldReport& report) {
  const auto entry = holds_.find({&node, report.attempt_id()});
  if (entry == holds_.end() || !report.is_accepted()) return;
  NodeHold& hold = entry->second;
  const Duration now = context_.get_elapsed_time();
  if (report.step() == pb::HOLD_STEP_HOLD) {
    hold.confirmation_time = now;
    hold.latest_start = node.get_time();
    context_.count_event("check.S7");
  }
  if (report.step() != pb::HOLD_STEP_RELEASE) return;
  context_.count_event("check.S8");
  if (hold.first_write_time_after_release.value_or(now) < now) {
    context_.report_violation("S7",
                              fmt::format("{} sent a write at {:.6f} s, after the release was sent to all "
                                          "nodes, and accepted that release later",
                                          node.get_name(), to_seconds(*hold.first_write_time_after_release)));
  }
  if (hold.latest_start && node.get_time() > *hold.latest_start + hold.drain_timeout + 500ms)
    context_.report_violation("S8", fmt::format("{} accepted a late release", node.get_name()));
}

void HoldAudit::observe_write(const RequestHeader& header) {
  const auto entry = last_holds_.find(header.attachment_id);
  if (entry == last_holds_.end() || entry->second == nullptr) return;
  NodeHold& hold = *entry->second;
  const Duration now = context_.get_elapsed_time();
  if (hold.release_time.value_or(now) < now && !hold.first_write_time_after_release)
    hold.first_write_time_after_release = now;
  if (hold.is_ending || hold.confirmation_time.value_or(now) == now ||
      hold.node->get_time() >= hold.earliest_expiry)
    return;
  context_.report_violation(
      "S7", fmt::format("attachment {} sent a write, although {} had confirmed its hold at {:.6f} s",
                        to_integer(header.attachment_id), hold.node->get_name(),
                        to_seconds(*hold.confirmation_time)));
}

}  // namespace twinblock::sim
