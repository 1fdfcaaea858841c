// A node's side of S7 and S8: holds and releases the write gates of its attachments, and reports to the
// leader. The gates have all state of an attempt, so a request for an unknown or replaced one changes
// nothing.
#pragma once

#include <functional>

#include "client/control/attachment_control.h"
#include "protocol/write_hold.pb.h"

namespace twinblock {

class HoldResponder {
 public:
  // `find_attachment` returns null for an id that the node lacks.
  HoldResponder(Environment& environment, std::function<AttachmentControl*(AttachmentId)> find_attachment,
                std::function<void(const pb::ControlMessage&)> send_to_manager)
      : environment_(environment),
        find_attachment_(std::move(find_attachment)),
        send_to_manager_(std::move(send_to_manager)) {}

  void handle_request(const pb::HoldRequest& request);

 private:
  // Null unless the attachment is open, and knows the layer as live or prepared.
  AttachmentControl* find_holdable_attachment(const pb::AttachmentLayer& entry) const;
  bool can_hold(const pb::HoldRequest& request) const;
  Task<> hold_attachments(pb::HoldRequest request);
  void release_attachments(const pb::HoldRequest& request);
  void cancel_hold(const pb::HoldRequest& request);
  void send_report(const pb::HoldRequest& request, bool is_accepted);

  Environment& environment_;
  std::function<AttachmentControl*(AttachmentId)> find_attachment_;
  std::function<void(const pb::ControlMessage&)> send_to_manager_;
  WaitQueue drain_notification_{environment_};
  TaskScope tasks_{environment_};
};

}  // namespace twinblock
