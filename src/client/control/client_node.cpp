#include "client/control/client_node.h"

#include <spdlog/spdlog.h>

#include "base/version.h"
#include "client/control/attach_call.h"
#include "client/control/delegated_repairs.h"
#include "client/control/hold_responder.h"
#include "client/control/shard_probe.h"
#include "client/control/target_reporter.h"
#include "client/io/volume_attachment.h"
#include "client/queues/multi_queue_node.h"
#include "protocol/manager_connection.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

constexpr Duration kReleaseRetryDelay = 1s;  // A manager with stale metadata refuses at once.
constexpr Duration kCancellationPollInterval = 5ms;
constexpr Duration kManagerSilenceLimit = 1500ms;
// Every 1.5 s, against the 8 s of F2. More frequent probes outnumber the IO of a node with many attachments.
constexpr uint64_t kTicksPerKeepalive = 6;

Task<> complete_call(Task<Status> call, std::function<void(Status)> on_completion) {
  on_completion(co_await call);
}

class Node final : public MultiQueueNode,
                   private NodeServices,
                   private SharedNode::Handler,
                   private ManagerConnection::Handler {
 public:
  // Without `post`, it supports no queues.
  Node(Environment& environment, ClusterNetworks networks, ClientNodeOptions options, PostFunction post)
      : environment_(environment),
        post_(std::move(post)),
        name_(std::move(options.node_name)),
        connections_(environment, networks.data, DialPolicy::kEager),
        groups_(connections_),
        clock_(
            environment, [this] { run_tick(); }, [this](Duration gap) { handle_pause(gap); }),
        delegated_repairs_(environment, networks.data),
        manager_(environment, networks.control, options.manager_addresses, this),
        tasks_(environment) {
    connections_.set_dead_connection_callback([this] { manager_.replace_silent_links(); });
    if (!post_) return;
    SharedNode::Handler& handler = *this;
    shared_node_ =
        std::make_shared<SharedNode>(handler, mailbox_.emplace(post_).get_sender(), environment.get_time());
  }
  ~Node() override { TWINBLOCK_CHECK(attachments_.empty()); }

  Task<Result<std::unique_ptr<Attachment>>> attach(AttachOptions options) override;
  Task<Status> wait_for_cancellations() override;

  Task<Status> detach_by_id(AttachmentId attachment_id, VolumeId volume_id) override {
    return detach(attachment_id, volume_id, kMaxManagerCallTimeout);
  }
  Task<Status> check_manager(Duration timeout) override;
  Task<Result<pb::AttachmentList>> list_attachments(pb::AttachmentQuery query, Duration timeout) override;
  void set_new_leader_callback(const std::function<void()>& callback) override {
    new_leader_callback_ = callback;
  }
  Task<Result<pb::NodeRecordReply>> access_node_record(pb::NodeRecordRequest request,
                                                       Duration timeout) override;
  Task<Result<pb::AdminReply>> call_admin(pb::AdminRequest request, Duration timeout) override {
    manager_message_count_ += 2;
    return manager_.call_admin(std::move(request), environment_.get_time() + timeout);
  }
  HiddenPauseMeter* find_hidden_pause_meter() override {
    return post_ ? nullptr : &clock_.get_hidden_pauses();
  }
  const IoMetrics& get_read_metrics() const override { return read_metrics_; }
  const IoMetrics& get_write_metrics() const override { return write_metrics_; }
  ClientStatistics get_statistics() const override {
    return {manager_message_count_, connections_.get_attempt_counts()};
  }
  void collect_metrics(MetricsSink& sink) const override;
  std::shared_ptr<SharedNode> get_shared_node() const override { return shared_node_; }
  std::shared_ptr<SharedAttachment> get_shared_attachment(AttachmentId attachment_id) const override {
    return attachments_.at(attachment_id)->get_control().get_shared_attachment();
  }

 private:
  // A delta can overtake the task that waits for the AttachReply before it, so that task replays them.
  struct DeltaLog : AutoUnlinkHook {
    std::vector<std::shared_ptr<const pb::TopologyDelta>> deltas;
  };

  PauseClock& get_clock() override { return clock_; }
  GroupDirectory& get_groups() override { return groups_; }
  ConnectionPool& get_connections() override { return connections_; }
  const PostFunction& get_post_function() const override { return post_; }
  std::vector<pb::SlowRequest> list_slow_requests() const override {
    return slow_requests_.list_requests(environment_.get_time());
  }
  SlowRequestRecorder& get_slow_request_recorder() override { return slow_requests_; }
  IoMetrics& get_io_metrics(bool is_write) override { return is_write ? write_metrics_ : read_metrics_; }
  Task<Result<pb::ControlMessage>> call_manager(pb::ControlMessage request, Duration timeout) override;
  Task<Status> detach(AttachmentId attachment_id, VolumeId volume_id, Duration timeout) override;
  void start_release(AttachmentId attachment_id, VolumeId volume_id) override {
    tasks_.spawn(release_attachment(attachment_id, volume_id));
  }
  void confirm_access(const pb::HeldAttachment& attachment) override;
  void remove_attachment(AttachmentId attachment_id) override;

  void add_queue_report(QueueReport& report) override;
  void add_slow_request(const pb::SlowRequest& request) override {
    slow_requests_.add_request(request, environment_.get_time());
  }
  void start_detach(AttachmentId attachment_id, VolumeId volume_id, Duration timeout,
                    std::function<void(Status)> on_completion) override {
    tasks_.spawn(complete_call(detach(attachment_id, volume_id, timeout), std::move(on_completion)));
  }

  void on_leader_connected() override;
  void on_leader_message(pb::ControlMessage& message) override;
  void fill_report(pb::PeerReport& report) override;

  Task<Result<std::unique_ptr<VolumeAttachment>>> create_attachment(const AttachOptions& options,
                                                                    AttachCall& call);
  AttachmentControl* find_attachment(AttachmentId attachment_id) const;
  void send_to_manager(const pb::ControlMessage& message);
  void register_node();
  void apply_delta(const pb::TopologyDelta& delta);
  void run_tick();
  void update_revocations(const pb::CredentialRevocations& revocations);
  void report_observed_commits(const pb::TopologyDelta& delta);
  void report_activity();
  void handle_pause(Duration gap);
  Task<> release_attachment(AttachmentId attachment_id, VolumeId volume_id);

  Environment& environment_;
  PostFunction post_;
  std::string name_;
  std::function<void()> new_leader_callback_;
  ConnectionPool connections_;
  GroupDirectory groups_;
  PauseClock clock_;
  std::map<AttachmentId, VolumeAttachment*> attachments_;
  IntrusiveList<DeltaLog> delta_logs_;
  SlowRequestRecorder slow_requests_;
  TimePoint load_report_time_ = environment_.get_time();
  TargetReporter target_reporter_{connections_, groups_};
  ShardProbes probes_{connections_};
  uint64_t tick_count_ = 0;
  uint64_t session_count_ = 0;
  uint64_t manager_message_count_ = 0;
  IoMetrics read_metrics_;
  IoMetrics write_metrics_;
  DelegatedRepairs delegated_repairs_;
  HoldResponder holds_{environment_, std::bind_front(&Node::find_attachment, this),
                       std::bind_front(&Node::send_to_manager, this)};
  ManagerConnection manager_;
  TaskScope tasks_;
  Duration cancellation_timeout_{};
  TaskScope cancellations_{environment_};
  std::set<uint64_t> revoked_serials_;  // These three are for the queues.
  std::optional<Mailbox> mailbox_;
  std::shared_ptr<SharedNode> shared_node_;
};

Task<Result<std::unique_ptr<VolumeAttachment>>> Node::create_attachment(const AttachOptions& options,
                                                                        AttachCall& call) {
  pb::AttachRequest request;
  request.set_volume_name(options.volume_name);
  request.set_mode(options.mode);
  request.set_preempt(options.preempt);
  request.set_expected_attachment_id(to_integer(options.expected_attachment_id));
  if (options.mode != pb::ATTACHMENT_MODE_READ_ONLY)
    request.set_is_recorder(options.inspecting_attachment_id != AttachmentId{});
  request.set_inspecting_attachment_id(to_integer(options.inspecting_attachment_id));
  request.set_resumed_attachment_id(to_integer(options.resumed_attachment_id));
  if (options.resumed_attachment_id != AttachmentId{}) request.set_resume_kind(pb::RESUME_KIND_REPLACE);
  request.set_idempotency_key(options.resume_key);
  request.set_node_awaits_fence(options.returns_before_fence);
  request.set_node_contacts_replicas(options.mode == pb::ATTACHMENT_MODE_EXCLUSIVE &&
                                     options.resumed_attachment_id == AttachmentId{} &&
                                     !options.returns_before_fence);

  DeltaLog log;
  delta_logs_.push_back(log);
  const uint64_t first_session = std::max<uint64_t>(session_count_, 1);
  const auto reply = co_await call.request_attachment(std::move(request), options.attach_timeout);
  if (!reply.is_ok()) co_return reply.get_status();

  NodeServices& services = *this;
  auto attachment = std::make_unique<VolumeAttachment>(services, options, *reply);
  attachments_[attachment->get_id()] = attachment.get();
  for (const pb::GroupRecord& group : reply->groups()) groups_.update_group(group);
  for (const pb::Replica& shard : reply->standby_shards())
    connections_.get_connection(shard.target_name(), shard.address()).open_standby();
  for (const auto& delta : log.deltas) apply_delta(*delta);
  // The reply may have come from an earlier leader than the one that has this node's subscriptions.
  if (session_count_ != first_session) register_node();
  co_return std::move(attachment);
}

Task<Result<std::unique_ptr<Attachment>>> Node::attach(AttachOptions options) {
  TWINBLOCK_CO_RETURN_IF_ERROR(validate_name("node", name_));
  TWINBLOCK_CO_RETURN_IF_ERROR(validate_name("volume", options.volume_name));
  const TimePoint deadline = environment_.get_time() + options.attach_timeout;
  AttachCall call(environment_, manager_, cancellations_, manager_message_count_, session_count_);
  auto attachment = co_await create_attachment(options, call);
  Status status = attachment.get_status();
  if (status.is_ok()) {
    bool has_contacted_replicas = false;
    if (options.returns_before_fence) {
      (*attachment)->get_control().start_resumption(options.resumed_attachment_id);
    } else {
      // The other half of the time is for the manager.
      has_contacted_replicas = co_await (*attachment)
                                   ->get_control()
                                   .contact_all_groups(deadline - (deadline - environment_.get_time()) / 2);
    }
    status = co_await call.confirm_receipt((*attachment)->get_id(), has_contacted_replicas, deadline);
  }
  if (!status.is_ok()) {
    cancellation_timeout_ = std::min(options.attach_timeout, kMaxManagerCallTimeout);
    co_return status;
  }
  co_return std::unique_ptr<Attachment>(std::move(*attachment));
}

Task<Status> Node::wait_for_cancellations() {
  const TimePoint deadline = environment_.get_time() + cancellation_timeout_;
  while (!cancellations_.is_empty()) {
    if (environment_.get_time() >= deadline) {
      co_return Status(ErrorCode::kTimeout,
                       "no manager has cancelled a failed attach request, so its attachment may exist; see "
                       "`twinblock volume show`");
    }
    co_await sleep_for(environment_, kCancellationPollInterval);
  }
  co_return Status();
}

Task<Result<pb::ControlMessage>> Node::call_manager(pb::ControlMessage request, Duration timeout) {
  manager_message_count_ += 2;
  return manager_.call(std::move(request), environment_.get_time() + timeout);
}

// Every release answers the detach of attachment 0, which does not exist, and changes nothing.
Task<Status> Node::check_manager(Duration timeout) {
  const Status status = co_await detach(AttachmentId{}, VolumeId{}, timeout);
  co_return status.get_code() == ErrorCode::kNotFound ? Status() : status;
}

Task<Result<pb::AttachmentList>> Node::list_attachments(pb::AttachmentQuery query, Duration timeout) {
  pb::ControlMessage message;
  *message.mutable_attachment_query() = std::move(query);
  auto reply = co_await call_manager(std::move(message), timeout);
  if (!reply.is_ok()) co_return reply.get_status();
  co_return std::move(*reply->mutable_attachment_list());
}

Task<Result<pb::NodeRecordReply>> Node::access_node_record(pb::NodeRecordRequest request, Duration timeout) {
  if (manager_.get_feature_level() == FeatureLevel::kUnknown)
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await check_manager(timeout));
  if (manager_.get_feature_level() < FeatureLevel::kLevel4) co_return ErrorCode::kUnsupportedVersion;
  pb::ControlMessage message;
  *message.mutable_node_record_request() = std::move(request);
  auto reply = co_await call_manager(std::move(message), timeout);
  if (!reply.is_ok()) co_return reply.get_status();
  co_return std::move(*reply->mutable_node_record_reply());
}

AttachmentControl* Node::find_attachment(AttachmentId attachment_id) const {
  const auto entry = attachments_.find(attachment_id);
  return entry == attachments_.end() ? nullptr : &entry->second->get_control();
}

void Node::send_to_manager(const pb::ControlMessage& message) {
  if (!manager_.is_connected()) return;
  ++manager_message_count_;
  manager_.send(message);
}

Task<Status> Node::detach(AttachmentId attachment_id, VolumeId volume_id, Duration timeout) {
  connections_.flush_settles();  // Leaves less for the fence to repair.
  pb::ControlMessage message;
  message.mutable_detach_request()->set_attachment_id(to_integer(attachment_id));
  message.mutable_detach_request()->set_volume_id(to_integer(volume_id));
  const auto reply = co_await call_manager(std::move(message), timeout);
  co_return reply.get_status();
}

void Node::confirm_access(const pb::HeldAttachment& attachment) {
  pb::ControlMessage message;
  *message.mutable_activity_report()->add_access_changes() = attachment;
  send_to_manager(message);
}

void Node::remove_attachment(AttachmentId attachment_id) { attachments_.erase(attachment_id); }

void Node::on_leader_connected() {
  if (++session_count_ > 1) connections_.allow_mass_redial();
  register_node();
  if (session_count_ > 1 && new_leader_callback_) new_leader_callback_();
}

void Node::register_node() {
  pb::ControlMessage message;
  pb::RegisterNode& registration = *message.mutable_register_node();
  registration.set_node_name(name_);
  registration.set_confirms_access_changes(true);
  registration.set_accepts_repair_delegations(true);
  registration.set_answers_commit_queries(true);
  registration.set_supports_layers(true);
  registration.set_answers_shard_announcements(true);
  message.mutable_peer_report()->set_version(get_version());
  *registration.mutable_revocation_cursor() = manager_.get_revocation_cursor();
  for (const auto& [id, attachment] : attachments_) {
    if (!attachment->is_fenced())
      *registration.add_attachments() = attachment->get_control().describe_attachment();
  }
  for (const MirrorGroup* group : groups_.list_groups()) {
    pb::GroupEpoch& known = *registration.add_groups();
    known.set_group_id(to_integer(group->get_id()));
    known.set_epoch(to_integer(group->get_membership().epoch));
  }
  send_to_manager(message);
}

void Node::on_leader_message(pb::ControlMessage& message) {
  ++manager_message_count_;
  if (message.has_hold_request()) holds_.handle_request(message.hold_request());
  if (!message.has_topology_delta()) return;
  const std::shared_ptr<const pb::TopologyDelta> delta(message.release_topology_delta());
  for (DeltaLog& log : delta_logs_) log.deltas.push_back(delta);
  apply_delta(*delta);
  if (delta->has_revocations()) update_revocations(delta->revocations());
  for (const pb::RepairDelegation& delegation : delta->repair_delegations())
    delegated_repairs_.add_delegation(delegation);
  for (const pb::Replica& shard : delta->announced_shards()) connections_.dial_announced_shard(shard);
  if (!delta->commit_queries().empty()) report_observed_commits(*delta);
}

void Node::update_revocations(const pb::CredentialRevocations& revocations) {
  connections_.update_revoked_serials(revocations);
  if (!shared_node_) return;
  apply_revocations(revocations, revoked_serials_);
  shared_node_->set_revoked_serials(revoked_serials_);
}

void Node::add_queue_report(QueueReport& report) {
  report.read_metrics.move_counts_to(read_metrics_);
  report.write_metrics.move_counts_to(write_metrics_);
  for (auto& [id, load] : report.loads) {
    if (const auto entry = attachments_.find(id); entry != attachments_.end())
      load.move_counts_to(entry->second->get_control().get_load_meter());
  }
  for (const pb::ControlMessage& message : report.manager_messages) send_to_manager(message);
}

void Node::fill_report(pb::PeerReport& report) {
  for (const auto& [id, attachment] : attachments_) attachment->get_control().add_load_to_report(report);
  const TimePoint now = environment_.get_time();
  const Duration interval = now - std::exchange(load_report_time_, now);
  if (!report.volume_loads().empty()) report.set_interval_ms(interval / 1ms);
  slow_requests_.add_to_report(now, report);
}

void Node::apply_delta(const pb::TopologyDelta& delta) {
  for (const uint64_t id : delta.fenced_attachment_ids()) {
    const auto entry = attachments_.find(AttachmentId{id});
    if (entry != attachments_.end()) entry->second->get_control().fence("was fenced by the manager");
  }
  // Before the groups, because a resize can add some.
  for (const pb::VolumeState& state : delta.volumes()) {
    for (const auto& [id, attachment] : attachments_) {
      if (attachment->get_control().get_volume_id() == VolumeId{state.volume().volume_id()})
        attachment->get_control().update_state(state);
    }
  }
  for (const pb::LimitShare& share : delta.limit_shares()) {
    const auto entry = attachments_.find(AttachmentId{share.attachment_id()});
    if (entry != attachments_.end()) entry->second->get_control().set_limit_share_count(share.share_count());
  }
  for (const pb::GroupRecord& group : delta.groups()) groups_.update_group(group);
  for (const pb::Replica& shard : delta.probed_shards()) probes_.request_probe(shard);
}

void Node::run_tick() {
  if (shared_node_) shared_node_->last_tick_time = environment_.get_time();
  probes_.run_tick();
  delegated_repairs_.run_tick();
  connections_.run_tick();
  for (const pb::ControlMessage& message : target_reporter_.run_tick(environment_.get_time()))
    send_to_manager(message);
  if (target_reporter_.check_own_network(environment_.get_time(), manager_.get_last_contact_time())) {
    pb::ControlMessage ping;
    ping.mutable_ping();
    manager_.send(ping);
  }
  report_activity();
  ++tick_count_;
  if (environment_.get_time() - manager_.get_last_contact_time() < kManagerSilenceLimit) return;
  uint64_t phase = tick_count_;  // Spreads the attachments over the ticks.
  for (const auto& [id, attachment] : attachments_) {
    if (++phase % kTicksPerKeepalive == 0 && !attachment->is_fenced())
      attachment->get_control().send_keepalive();
  }
}

void Node::report_observed_commits(const pb::TopologyDelta& delta) {
  for (const auto& [id, attachment] : attachments_) attachment->get_control().collect_queue_observations();
  pb::ControlMessage message;
  for (pb::ObservedCommit commit : delta.commit_queries()) {
    commit.set_commit_sequence(groups_.get_observed_commit(commit));
    commit.set_oldest_write_epoch(UINT32_MAX);
    for (const auto& [id, attachment] : attachments_) {
      if (const auto epoch = attachment->get_control().find_oldest_write_epoch(GroupId{commit.group_id()}))
        commit.set_oldest_write_epoch(std::min(commit.oldest_write_epoch(), to_integer(*epoch)));
    }
    *message.mutable_node_report()->add_observed_commits() = std::move(commit);
  }
  send_to_manager(message);
}

void Node::report_activity() {
  pb::ControlMessage message;
  const TimePoint now = environment_.get_time();
  for (const auto& [id, attachment] : attachments_) {
    attachment->run_tick(now);
    if (!attachment->get_control().get_limits().update_activity(now)) continue;
    pb::AttachmentActivity& activity = *message.mutable_activity_report()->add_attachments();
    activity.set_attachment_id(to_integer(id));
    activity.set_is_idle(attachment->get_control().get_limits().is_idle());
  }
  if (message.has_activity_report()) send_to_manager(message);
}

void Node::handle_pause(Duration gap) {
  for (const auto& [id, attachment] : attachments_) attachment->get_control().handle_pause(gap);
}

// Has the targets reject an attachment that fenced itself, and drop its locks.
Task<> Node::release_attachment(AttachmentId attachment_id, VolumeId volume_id) {
  co_await sleep_for(environment_, 0s);  // A pause is noticed in the middle of other work.
  for (;;) {
    const Status status = co_await detach(attachment_id, volume_id, kMaxManagerCallTimeout);
    const ErrorCode code = status.get_code();
    if (!status.is_ok()) spdlog::warn("cannot release attachment {}: {}", to_integer(attachment_id), status);
    if (code != ErrorCode::kTimeout && code != ErrorCode::kUnavailable && code != ErrorCode::kBusy) co_return;
    co_await sleep_for(environment_, kReleaseRetryDelay);
  }
}

void Node::collect_metrics(MetricsSink& sink) const {
  for (const auto& [operation, metrics] :
       {std::pair("read", &read_metrics_), std::pair("write", &write_metrics_)}) {
    const MetricsSink::Labels labels{{"node", name_}, {"operation", operation}};
    sink.add_histogram("twinblock_client_io_latency_seconds", "Latency of completed IO", labels,
                       metrics->latency);
    sink.add_counter("twinblock_client_io_bytes_total", "Bytes of completed IO", labels,
                     static_cast<double>(metrics->transferred_bytes));
    sink.add_counter("twinblock_client_io_errors_total", "IO that failed after it had started", labels,
                     static_cast<double>(metrics->error_count));
  }
  const MetricsSink::Labels labels{{"node", name_}};
  const auto fenced_count =
      std::ranges::count_if(attachments_, [](const auto& entry) { return entry.second->is_fenced(); });
  sink.add_gauge("twinblock_client_attachments", "Attachments, including fenced ones", labels,
                 static_cast<double>(attachments_.size()));
  sink.add_gauge("twinblock_client_fenced_attachments", "Attachments that are fenced", labels,
                 static_cast<double>(fenced_count));
  sink.add_gauge("twinblock_client_target_connections", "Target shards in use", labels,
                 static_cast<double>(connections_.get_connection_count()));
  sink.add_gauge("twinblock_client_unreachable_targets", "Targets that leave requests unanswered", labels,
                 static_cast<double>(target_reporter_.get_unreachable_count()));
  sink.add_gauge("twinblock_client_manager_connected", "1 while the leading manager is connected", labels,
                 manager_.is_connected() ? 1 : 0);
}

}  // namespace

std::unique_ptr<ClientNode> create_client_node(Environment& environment, ClusterNetworks networks,
                                               ClientNodeOptions options) {
  return std::make_unique<Node>(environment, networks, std::move(options), nullptr);
}

std::unique_ptr<MultiQueueNode> create_multi_queue_node(Environment& environment, ClusterNetworks networks,
                                                        ClientNodeOptions options, PostFunction post) {
  return std::make_unique<Node>(environment, networks, std::move(options), std::move(post));
}

}  // namespace twinblock
