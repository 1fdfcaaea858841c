#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/metrics_sink.h"
#include "client/control/hidden_pause_meter.h"
#include "client/io/attachment.h"
#include "client/io/io_metrics.h"
#include "io/environment.h"
#include "io/network.h"
#include "protocol/diagnostics.pb.h"
#include "protocol/node_control.pb.h"
#include "protocol/node_record.pb.h"

namespace twinblock {

// Declared here, so that a change of admin.proto recompiles only the callers of call_admin().
namespace pb {
class AdminReply;
class AdminRequest;
}  // namespace pb

struct ClientNodeOptions {
  std::string node_name;
  std::vector<std::string> manager_addresses;
};

struct AttachOptions {
  std::string volume_name;
  pb::AttachmentMode mode = pb::ATTACHMENT_MODE_EXCLUSIVE;
  bool preempt = false;
  Duration io_timeout = kDefaultIoTimeout;  // G5. Time in which this process was paused does not count.
  Duration attach_timeout = 30s;
  // F3: an attachment of an earlier process, to be fenced and replaced atomically. Attaching fails with
  // kFenced if someone else has fenced it.
  AttachmentId resumed_attachment_id{};
  // If nonzero, a resume with the same key gets the same attachment, also in another process.
  uint64_t resume_key = 0;
  // A resume, or its refusal, does not wait for the fence. The attachment's IO does, within `io_timeout`.
  bool returns_before_fence = false;
  AttachmentId expected_attachment_id{};    // See pb::AttachRequest.
  AttachmentId inspecting_attachment_id{};  // Nonzero only for `history record`. See pb::AttachRequest.
};

struct ClientStatistics {
  uint64_t manager_message_count = 0;  // Sent and received, without pings.
  // By target name.
  std::map<std::string, uint64_t> connection_attempt_counts;
};

// One client node: its manager session, and one connection per target shard for all of its attachments. Many
// nodes can share an Environment. Single-threaded. The node must outlive its attachments.
class ClientNode {
 public:
  virtual ~ClientNode() = default;

  virtual Task<Result<std::unique_ptr<Attachment>>> attach(AttachOptions options) = 0;
  // Waits, for the timeout of the last failed attach, until the manager has cancelled all failed ones.
  virtual Task<Status> wait_for_cancellations() = 0;
  // As Attachment::detach(), for an attachment of this node that has no object. It may have ended already.
  virtual Task<Status> detach_by_id(AttachmentId attachment_id, VolumeId volume_id) = 0;
  // Succeeds if a leader executes a request of this node.
  virtual Task<Status> check_manager(Duration timeout) = 0;
  virtual Task<Result<pb::AttachmentList>> list_attachments(pb::AttachmentQuery query, Duration timeout) = 0;
  // Called after each registration with a leader but the first. That leader may have older metadata.
  virtual void set_new_leader_callback(const std::function<void()>& /*callback*/) {}
  // Fails with kUnsupportedVersion until the cluster has feature level 4.
  virtual Task<Result<pb::NodeRecordReply>> access_node_record(pb::NodeRecordRequest /*request*/,
                                                               Duration /*timeout*/) {
    co_return ErrorCode::kUnsupportedVersion;
  }
  // Needs the credential of an administrator.
  virtual Task<Result<pb::AdminReply>> call_admin(pb::AdminRequest request, Duration timeout) = 0;
  // Null for a node with queues.
  virtual HiddenPauseMeter* find_hidden_pause_meter() { return nullptr; }
  virtual const IoMetrics& get_read_metrics() const = 0;
  virtual const IoMetrics& get_write_metrics() const = 0;
  virtual std::vector<pb::SlowRequest> list_slow_requests() const = 0;
  virtual ClientStatistics get_statistics() const = 0;
  virtual void collect_metrics(MetricsSink& sink) const = 0;
};

std::unique_ptr<ClientNode> create_client_node(Environment& environment, ClusterNetworks networks,
                                               ClientNodeOptions options);

}  // namespace twinblock
