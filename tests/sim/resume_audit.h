#pragma once

#include "protocol/control.pb.h"
#include "protocol/data_message.h"
#include "sim/run_context.h"

namespace twinblock::sim {

// F1: until a manager has answered for the whole fence of its predecessor, a resumed attachment uses a group
// only if that group's replicas were asked to repair the volume after the resume.
class ResumeAudit {
 public:
  explicit ResumeAudit(RunContext& context) : context_(context) {}

  // `peer` is the end of the connection that is not a manager.
  void observe_control_message(const Process& peer, const pb::ControlMessage& message);
  void observe_request(const RequestHeader& header);

 private:
  struct Resume {
    Duration start_time{};
    bool is_answered = false;
  };

  RunContext& context_;
  std::map<AttachmentId, Resume> resumes_;  // By predecessor.
  std::map<AttachmentId, AttachmentId> predecessor_ids_;
  std::map<std::pair<const Process*, uint64_t>, AttachmentId> predecessor_ids_by_request_;
  std::map<const Process*, uint64_t> instance_ids_;
  std::set<std::pair<AttachmentId, GroupId>> granted_groups_;
  std::map<std::pair<VolumeId, GroupId>, Duration> repair_times_;
};

}  // namespace twinblock::sim
