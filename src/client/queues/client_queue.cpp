#include "client/queues/client_queue.h"

#include "client/control/target_reporter.h"
#include "client/io/volume_attachment.h"

namespace twinblock {
namespace {

class Queue final : public ClientQueue, private NodeServices {
 public:
  Queue(Environment& environment, Network& data_network, PostFunction post, std::shared_ptr<SharedNode> node)
      : environment_(environment),
        post_(std::move(post)),
        node_(std::move(node)),
        connections_(environment, data_network, DialPolicy::kEager),
        clock_(environment, [this] { run_tick(); }, [this](Duration) { handle_pause(); }) {
    update_revocations();
  }
  ~Queue() override {
    connections_.flush_settles();
    send_report();
  }

  Attachment& get_attachment(const std::shared_ptr<SharedAttachment>& shared) override {
    std::unique_ptr<VolumeAttachment>& attachment = attachments_[shared->id];
    if (!attachment) {
      update_revocations();
      NodeServices& services = *this;
      attachment = std::make_unique<VolumeAttachment>(services, shared);
    }
    attachment->get_control().apply_shared_changes();
    return *attachment;
  }

 private:
  PauseClock& get_clock() override { return clock_; }
  GroupDirectory& get_groups() override { return groups_; }
  IoMetrics& get_io_metrics(bool is_write) override { return is_write ? write_metrics_ : read_metrics_; }
  SlowRequestRecorder& get_slow_request_recorder() override { return slow_requests_; }
  ConnectionPool& get_connections() override { return connections_; }
  const PostFunction& get_post_function() const override { return post_; }
  Task<Result<pb::ControlMessage>> call_manager(pb::ControlMessage /*request*/,
                                                Duration /*timeout*/) override {
    co_return Status(ErrorCode::kInvalidArgument, "a queue has no manager session");
  }
  Task<Status> detach(AttachmentId attachment_id, VolumeId volume_id, Duration timeout) override;
  void start_release(AttachmentId attachment_id, VolumeId volume_id) override {
    node_->call_handler([=](SharedNode::Handler& node) { node.start_release(attachment_id, volume_id); });
  }
  // The node confirms each change, which applies to all queues from its publication.
  void confirm_access(const pb::HeldAttachment& /*attachment*/) override {}
  // Only this queue destroys its attachments.
  void remove_attachment(AttachmentId /*attachment_id*/) override {}

  void run_tick();
  void send_report(std::vector<pb::ControlMessage> manager_messages = {});
  void update_revocations();
  void handle_pause();

  Environment& environment_;
  PostFunction post_;
  std::shared_ptr<SharedNode> node_;
  ConnectionPool connections_;
  GroupDirectory groups_{connections_};
  PauseClock clock_;
  TargetReporter target_reporter_{connections_, groups_};
  IoMetrics read_metrics_;
  IoMetrics write_metrics_;
  // An idle queue has no tick, so it passes each on at once. The recorder only limits their rate.
  SlowRequestRecorder slow_requests_{[this](const pb::SlowRequest& request) {
    node_->call_handler([request](SharedNode::Handler& node) { node.add_slow_request(request); });
  }};
  std::shared_ptr<const pb::CredentialRevocations> revocations_;
  std::map<AttachmentId, std::unique_ptr<VolumeAttachment>> attachments_;
};

Task<Status> Queue::detach(AttachmentId attachment_id, VolumeId volume_id, Duration timeout) {
  Status result(ErrorCode::kTimeout, "the node's thread has not completed the detach");
  WaitQueue completion(environment_);
  const Mailbox mailbox(post_);
  const auto on_completion = [&result, &completion, sender = mailbox.get_sender()](const Status& status) {
    sender.send([&result, &completion, status] {
      result = status;
      completion.notify_one();
    });
  };
  node_->call_handler([=](SharedNode::Handler& node) {
    node.start_detach(attachment_id, volume_id, timeout, on_completion);
  });
  co_await completion.wait(environment_.get_time() + timeout);
  co_return result;
}

void Queue::run_tick() {
  update_revocations();
  connections_.run_tick();
  const TimePoint now = environment_.get_time();
  for (const auto& [id, attachment] : attachments_) attachment->run_tick(now);
  send_report(target_reporter_.run_tick(now));
  std::erase_if(attachments_, [](const auto& entry) {
    return entry.second->is_fenced() && !entry.second->get_control().has_started_io();
  });
}

void Queue::send_report(std::vector<pb::ControlMessage> manager_messages) {
  const auto report = std::make_shared<QueueReport>();
  read_metrics_.move_counts_to(report->read_metrics);
  write_metrics_.move_counts_to(report->write_metrics);
  for (const auto& [id, attachment] : attachments_)
    attachment->get_control().get_load_meter().move_counts_to(report->loads[id]);
  slow_requests_.clear();
  report->manager_messages = std::move(manager_messages);
  node_->call_handler([report](SharedNode::Handler& node) { node.add_queue_report(*report); });
}

void Queue::update_revocations() {
  auto revocations = node_->get_revocations();
  if (revocations == revocations_) return;
  revocations_ = std::move(revocations);
  connections_.update_revoked_serials(*revocations_);
}

// F2. The node's thread publishes its own fence before the time of its next tick.
void Queue::handle_pause() {
  const Duration node_gap = environment_.get_time() - node_->last_tick_time.load();
  for (const auto& [id, attachment] : attachments_) {
    attachment->get_control().apply_shared_fence();
    attachment->get_control().handle_pause(node_gap);
  }
}

}  // namespace

std::unique_ptr<ClientQueue> create_client_queue(Environment& environment, Network& data_network,
                                                 PostFunction post, std::shared_ptr<SharedNode> node) {
  return std::make_unique<Queue>(environment, data_network, std::move(post), std::move(node));
}

}  // namespace twinblock
