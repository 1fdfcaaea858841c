// A ClientNode whose attachments can also be used through queues, each on a thread of its own.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "client/control/client_node.h"
#include "client/control/load_meter.h"
#include "client/queues/mailbox.h"
#include "protocol/control.pb.h"

namespace twinblock {

class SharedAttachment;

// What a queue has measured since its last report.
struct QueueReport {
  IoMetrics read_metrics;
  IoMetrics write_metrics;
  std::map<AttachmentId, LoadMeter> loads;
  std::vector<pb::ControlMessage> manager_messages;
};

// What the queues of a node use of it. Thread-safe, and it may outlive the node.
class SharedNode {
 public:
  // Is called on the node's thread.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void add_queue_report(QueueReport& report) = 0;
    virtual void add_slow_request(const pb::SlowRequest& request) = 0;
    // See NodeServices::detach().
    virtual void start_detach(AttachmentId attachment_id, VolumeId volume_id, Duration timeout,
                              std::function<void(Status)> on_completion) = 0;
    virtual void start_release(AttachmentId attachment_id, VolumeId volume_id) = 0;
  };

  SharedNode(Handler& handler, Mailbox::Sender sender, TimePoint now)
      : last_tick_time(now), handler_(handler), sender_(std::move(sender)) {}

  // Does nothing once the node is destroyed.
  void call_handler(std::function<void(Handler&)> function) const {
    sender_.send([&handler = handler_, function = std::move(function)] { function(handler); });
  }
  void set_revoked_serials(const std::set<uint64_t>& serials) {
    auto revocations = std::make_shared<pb::CredentialRevocations>();
    revocations->mutable_certificate_serials()->Add(serials.begin(), serials.end());
    const std::lock_guard lock(mutex_);
    revocations_ = std::move(revocations);
  }
  // The complete list, or null. Each change gives another object.
  std::shared_ptr<const pb::CredentialRevocations> get_revocations() {
    const std::lock_guard lock(mutex_);
    return revocations_;
  }

  // F2: tells a pause of the process from a queue that was not polled.
  std::atomic<TimePoint> last_tick_time;

 private:
  Handler& handler_;
  Mailbox::Sender sender_;
  std::mutex mutex_;
  std::shared_ptr<const pb::CredentialRevocations> revocations_;
};

// Its attachments must not use AttachOptions::returns_before_fence or Attachment::abort_io().
class MultiQueueNode : public ClientNode {
 public:
  // The arguments of ClientQueue.
  virtual std::shared_ptr<SharedNode> get_shared_node() const = 0;
  virtual std::shared_ptr<SharedAttachment> get_shared_attachment(AttachmentId attachment_id) const = 0;
};

// `post` reaches the thread of `environment`. If it is empty, the node supports no queues and locks no mutex.
std::unique_ptr<MultiQueueNode> create_multi_queue_node(Environment& environment, ClusterNetworks networks,
                                                        ClientNodeOptions options, PostFunction post);

}  // namespace twinblock
