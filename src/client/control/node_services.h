#pragma once

#include "client/io/io_metrics.h"
#include "client/io/slow_request_recorder.h"
#include "client/mirror/mirror_group.h"
#include "client/queues/mailbox.h"
#include "protocol/control.pb.h"

namespace twinblock {

constexpr Duration kMaxManagerCallTimeout = 30s;

// What a ClientNode or a ClientQueue provides to its attachments.
class NodeServices {
 public:
  virtual ~NodeServices() = default;

  virtual PauseClock& get_clock() = 0;
  virtual GroupDirectory& get_groups() = 0;
  virtual IoMetrics& get_io_metrics(bool is_write) = 0;
  virtual SlowRequestRecorder& get_slow_request_recorder() = 0;
  virtual ConnectionPool& get_connections() = 0;
  // Empty for a node without queues.
  virtual const PostFunction& get_post_function() const = 0;
  virtual Task<Result<pb::ControlMessage>> call_manager(pb::ControlMessage request, Duration timeout) = 0;
  // Returns once the fence of F1 is complete.
  virtual Task<Status> detach(AttachmentId attachment_id, VolumeId volume_id, Duration timeout) = 0;
  // Repeats detach() in the background until a manager answers.
  virtual void start_release(AttachmentId attachment_id, VolumeId volume_id) = 0;
  // F7. See pb::ActivityReport.
  virtual void confirm_access(const pb::HeldAttachment& attachment) = 0;
  virtual void remove_attachment(AttachmentId attachment_id) = 0;
};

}  // namespace twinblock
