#include "sim/resume_audit.h"

#include <fmt/format.h>

namespace twinblock::sim {

void ResumeAudit::observe_control_message(const Process& peer, const pb::ControlMessage& message) {
  const Duration now = context_.simulation.get_elapsed_time();
  for (const pb::RepairRequest& repair : message.target_update().repairs())
    repair_times_[{VolumeId{repair.volume_id()}, GroupId{repair.group_id()}}] = now;
  const AttachmentId granted_id{message.attach_reply().attachment_id()};
  for (const pb::GroupRecord& group : message.attach_reply().groups())
    granted_groups_.emplace(granted_id, GroupId{group.group_id()});

  const std::pair key(&peer, message.request_id());
  const pb::AttachRequest& attach = message.attach_request();
  if (message.has_hello()) {
    // A new process reuses request ids.
    std::erase_if(predecessor_ids_by_request_, [&](const auto& entry) {
      return entry.first.first == &peer && instance_ids_[&peer] != message.hello().instance_id();
    });
    instance_ids_[&peer] = message.hello().instance_id();
  } else if (attach.node_awaits_fence() && attach.mode() != pb::ATTACHMENT_MODE_READ_ONLY) {
    const AttachmentId id = predecessor_ids_by_request_[key] = AttachmentId{attach.resumed_attachment_id()};
    resumes_.try_emplace(id, Resume{now});
  } else if (message.detach_request().has_known_fenced_groups()) {
    predecessor_ids_by_request_[key] = AttachmentId{message.detach_request().attachment_id()};
  } else if (const auto request = predecessor_ids_by_request_.find(key);
             request != predecessor_ids_by_request_.end()) {
    if (message.has_attach_reply()) {
      predecessor_ids_[granted_id] = request->second;
    } else if (message.body_case() == pb::ControlMessage::BODY_NOT_SET ||
               message.error().code() == to_integer(ErrorCode::kNotFound)) {
      resumes_[request->second].is_answered = true;
    }
  }
}

void ResumeAudit::observe_request(const RequestHeader& header) {
  // A keepalive takes a token, which reveals no data.
  if (header.opcode == Opcode::kProbe || header.opcode == Opcode::kToken) return;
  const auto predecessor = predecessor_ids_.find(header.attachment_id);
  const SegmentId& segment = header.range.segment;
  if (predecessor == predecessor_ids_.end() ||
      !granted_groups_.contains({predecessor->second, segment.group_id}))
    return;
  const Resume& resume = resumes_.at(predecessor->second);
  if (resume.is_answered) return;
  context_.count_event("check.resumed_group");
  if (repair_times_[{segment.get_volume_id(), segment.group_id}] >= resume.start_time) return;
  context_.report_violation("F1", fmt::format("attachment {} used group {} before the fence of attachment {}",
                                              to_integer(header.attachment_id), to_integer(segment.group_id),
                                              to_integer(predecessor->second)));
}

}  // namespace twinblock::sim
