#include "client/control/attachment_control.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "protocol/fence_timeout.h"
#include "protocol/hold_times.h"

namespace twinblock {
namespace {

constexpr Duration kContactTimeout = 1s;
constexpr Duration kFenceQueryDelay = 1s;

}  // namespace

AttachmentControl::AttachmentControl(NodeServices& node, const AttachOptions& options,
                                     AttachmentId attachment_id, std::function<void()> on_io_stopped)
    : AttachmentControl(node, options, attachment_id, std::move(on_io_stopped), nullptr) {}

AttachmentControl::AttachmentControl(NodeServices& queue, const std::shared_ptr<SharedAttachment>& shared,
                                     std::function<void()> on_io_stopped)
    : AttachmentControl(queue, shared->options, shared->id, std::move(on_io_stopped), shared) {}

AttachmentControl::AttachmentControl(NodeServices& node, const AttachOptions& options,
                                     AttachmentId attachment_id, std::function<void()> on_io_stopped,
                                     const std::shared_ptr<SharedAttachment>& queue_source)
    : node_(node),
      environment_(node.get_clock().get_environment()),
      link_(create_link(options, attachment_id, queue_source)),
      mode_(options.mode),
      attach_timeout_(options.attach_timeout),
      on_io_stopped_(std::move(on_io_stopped)),
      io_state_(node.get_clock(), options.io_timeout, link_.get(),
                link_ ? &link_->get_shared()->written_blocks : nullptr,
                link_ ? &link_->get_shared()->layers : nullptr) {
  io_state_.requester.post = node.get_post_function();
  io_state_.is_exclusive = mode_ == pb::ATTACHMENT_MODE_EXCLUSIVE;
  io_state_.requester.attachment_id = attachment_id;
  io_state_.requester.can_write = mode_ != pb::ATTACHMENT_MODE_READ_ONLY;
  io_state_.requester.on_fenced_by_target = [this] { fence("was fenced: a target rejects it"); };
  io_state_.requester.on_access_reported = [this](const WriteAccess& access) {
    if (access > access_)
      set_access(update_access([&](const WriteAccess& known) { return std::max(known, access); }));
  };
}

std::unique_ptr<AttachmentLink> AttachmentControl::create_link(
    const AttachOptions& options, AttachmentId attachment_id,
    const std::shared_ptr<SharedAttachment>& queue_source) {
  if (!node_.get_post_function()) return nullptr;
  TWINBLOCK_CHECK(!options.returns_before_fence);
  return std::make_unique<AttachmentLink>(
      queue_source ? queue_source : std::make_shared<SharedAttachment>(options, attachment_id),
      queue_source != nullptr, node_.get_post_function(), [this] { apply_shared_changes(); });
}

void AttachmentControl::set_initial_state(const pb::VolumeState& state) {
  limits_.set_share_count(state.total_attachment_count());
  update_state(state);
  change_notification_.unlink();
  has_unconfirmed_access_ = false;
  if (link_) apply_shared_changes();
}

AttachmentControl::~AttachmentControl() {
  TWINBLOCK_CHECK(started_io_count_ == 0);
  if (link_ && !is_queue()) link_->publish_fence("is closed");
  node_.remove_attachment(get_id());
}

void AttachmentControl::apply_shared_changes() {
  if (!link_->take_change()) return;
  write_gate_.notify_waiters();
  if (is_queue()) update_state(*link_->get_volume_state());
  if (const WriteAccess access = link_->get_access(); access != access_) set_access(access);
  apply_shared_fence();
  if (const std::optional<bool> is_confirmed = link_->get_detach_result()) end_fence_wait(*is_confirmed);
  if (is_fenced()) return;
  limits_.update_waiting_requests();
  for (const auto& [group_id, channel] : channels_) channel->get_rollback_guard().apply_shared_changes();
}

void AttachmentControl::apply_shared_fence() {
  if (link_ && link_->get_shared()->is_fenced() && !is_fenced()) fence(link_->get_fence_reason());
}

void AttachmentControl::collect_queue_observations() {
  if (!link_) return;
  for (const auto& [group_id, channel] : channels_) channel->get_rollback_guard().collect_observations();
}

std::optional<Epoch> AttachmentControl::find_oldest_write_epoch(GroupId group_id) const {
  const auto channel = channels_.find(group_id);
  return channel == channels_.end() ? std::nullopt : std::optional(channel->second->get_oldest_write_epoch());
}

void AttachmentControl::run_tick(TimePoint now) {
  load_meter_.run_tick(now, has_started_io());
  if (!link_ || is_queue() || is_fenced()) return;
  for (const auto& [group_id, channel] : channels_) channel->resend_old_unlocks();
}

void AttachmentControl::handle_pause(Duration gap) {
  if (mode_ != pb::ATTACHMENT_MODE_SHARED || is_fenced()) return;
  // The state_ of an idle queue is outdated, and apply_shared_changes() must not run inside observe_time().
  if (gap < get_fence_timeout(is_queue() ? link_->get_volume_state()->volume() : state_.volume())) return;
  mark_coverage("client_self_fence");
  fence(fmt::format("fenced itself after a pause of {} ms", gap / 1ms));
  node_.start_release(get_id(), get_volume_id());
}

void AttachmentControl::set_limit_share_count(uint32_t share_count) {
  limits_.set_share_count(share_count);
  if (link_) link_->notify_other_threads();
}

pb::HeldAttachment AttachmentControl::describe_attachment() const {
  pb::HeldAttachment held;
  held.set_attachment_id(to_integer(get_id()));
  held.set_volume_id(to_integer(get_volume_id()));
  held.set_state_version(state_.state_version());
  held.set_access_generation(access_.generation);
  held.set_is_idle(limits_.is_idle());
  return held;
}

void AttachmentControl::update_state(const pb::VolumeState& state) {
  if (layout_ && state.state_version() <= state_.state_version()) return;
  const pb::VolumeRecord& volume = state.volume();
  const bool has_changed = volume.size_bytes() != state_.volume().size_bytes() ||
                           state.reservation().type() != state_.reservation().type() ||
                           state.reservation().generation() != state_.reservation().generation();
  if (has_changed) environment_.schedule(change_notification_);
  if (!is_queue() && (volume.iops_limit() != state_.volume().iops_limit() ||
                      volume.bytes_per_second_limit() != state_.volume().bytes_per_second_limit())) {
    limits_.set_rates(volume.iops_limit(), volume.bytes_per_second_limit());
  }
  state_ = state;
  if (link_ && !is_queue()) link_->publish_volume_state(state);
  if (is_fenced()) return;

  layout_.emplace(volume);
  adopt_layers(layout_->get_layers());
  size_bytes_ = std::min(volume.size_bytes(), layout_->get_block_count() * kBlockSize);
  for (const GroupId group_id : layout_->get_group_ids()) {
    std::unique_ptr<GroupChannel>& channel = channels_[group_id];
    if (!channel)
      channel = std::make_unique<GroupChannel>(io_state_, node_.get_groups().acquire_group(group_id),
                                               get_volume_id());
  }
  if (is_queue()) return;  // The node's thread publishes the access and the fence.

  const auto record =
      std::ranges::find(state.attachments(), to_integer(get_id()), &pb::AttachmentRecord::attachment_id);
  if (record != state.attachments().end()) {
    const WriteAccess access = get_write_access(*record);
    if (std::exchange(manager_access_, access) != access) {
      set_access(update_access(
          [&](const WriteAccess& known) { return access.generation < known.generation ? known : access; }));
    }
  } else if (to_integer(get_id()) <= state.last_attachment_id()) {
    fence("was fenced by the manager");
  }
}

void AttachmentControl::switch_to_layer(LayerNumber layer) {
  LayerList layers = get_layers();
  if (layers.get_prepared_layer() != layer) return;
  layers.switch_to_prepared_layer();
  adopt_layers(layers);
  // S8: a writer that has missed the release must be refused by all replicas, before it has sent a write.
  if (mode_ != pb::ATTACHMENT_MODE_SHARED || !is_rule_enabled(ProtocolRule::kS8ProbeGroups)) return;
  for (const auto& [group_id, channel] : channels_) io_state_.background_tasks.spawn(switch_group(*channel));
}

// After a failure, the published record switches the replicas.
Task<> AttachmentControl::switch_group(GroupChannel& channel) {
  const IoContext io(io_state_.requester, io_state_.clock, io_state_.clock.observe_time() + kHoldExpiryDelay);
  std::ignore = co_await channel.switch_replicas(io, get_volume_id());
}

WriteAccess AttachmentControl::update_access(const std::function<WriteAccess(const WriteAccess&)>& update) {
  return link_ ? link_->update_access(update) : update(access_);
}

void AttachmentControl::set_access(const WriteAccess& access) {
  access_ = access;
  io_state_.requester.can_write = access.can_write;
  io_state_.requester.access_generation = access.generation;
  has_unconfirmed_access_ = true;
  environment_.schedule(change_notification_);
}

// F7. The callback makes the caller bind new commands to the access, so the confirmation follows it.
void AttachmentControl::notify_change() {
  if (change_callback_) change_callback_();
  if (std::exchange(has_unconfirmed_access_, false)) node_.confirm_access(describe_attachment());
}

void AttachmentControl::stop_io(std::string_view reason) {
  if (is_detaching_) reason = "is detached";
  io_state_.requester.fence_status = make_error(ErrorCode::kFenced, "attachment {} of volume {} {}",
                                                to_integer(get_id()), state_.volume().name(), reason);
  if (link_) link_->publish_fence(reason);
  for (const auto& [group_id, channel] : channels_) {
    channel->get_group().abort_steps(io_state_.requester);
    channel->get_rollback_guard().end_waits();
    channel->end_lock_waits();
  }
  fence_notification_.notify_all();
  limits_.end_all_waits();
  write_gate_.notify_waiters();
  on_io_stopped_();
  environment_.schedule(group_release_);
}

void AttachmentControl::abort_io() {
  TWINBLOCK_CHECK(!link_ && "the queues would stop later than this call");
  fence_progress_ = FenceProgress::kAborted;
  fence_notification_.notify_all();
  if (is_fenced()) return;
  stop_io("was aborted");
  if (mode_ == pb::ATTACHMENT_MODE_SHARED && !is_detaching_) node_.start_release(get_id(), get_volume_id());
}

void AttachmentControl::fence(std::string_view reason) {
  if (is_fenced()) return;
  stop_io(reason);
  if (is_detaching_ || is_queue()) return;
  spdlog::warn("{}; all of its IO fails", io_state_.requester.fence_status);
  environment_.schedule(change_notification_);
}

void AttachmentControl::start_resumption(AttachmentId resumed_id) {
  is_awaiting_fence_ =
      mode_ != pb::ATTACHMENT_MODE_READ_ONLY && is_rule_enabled(ProtocolRule::kF1WaitBeforeAttach);
  io_state_.background_tasks.spawn(run_resumption(resumed_id));
}

Task<> AttachmentControl::run_resumption(AttachmentId resumed_id) {
  pb::ControlMessage message;
  pb::DetachRequest& request = *message.mutable_detach_request();
  request.set_attachment_id(to_integer(resumed_id));
  request.set_volume_id(to_integer(get_volume_id()));
  pb::FencedGroups& known_groups = *request.mutable_known_fenced_groups();
  while (is_awaiting_fence()) {
    const auto reply = co_await node_.call_manager(message, kMaxManagerCallTimeout);
    if (!reply.is_ok()) {
      co_await sleep_for(environment_, kFenceQueryDelay);
      continue;
    }
    if (!reply->has_fenced_groups()) break;
    for (const uint32_t group_id : reply->fenced_groups().group_ids()) {
      if (resumed_group_ids_.insert(GroupId{group_id}).second) known_groups.add_group_ids(group_id);
    }
    fence_notification_.notify_all();
  }
  is_awaiting_fence_ = false;
  fence_notification_.notify_all();
  for (size_t index = 0; index < channels_.size() && !is_fenced(); ++index) send_keepalive();
}

// F1. `operation` is a lazy task, so it sends nothing before the wait has ended.
Task<Status> AttachmentControl::run_after_group_fence(const IoContext& io, GroupId group_id,
                                                      Task<Status> operation) {
  while (is_awaiting_fence() && !resumed_group_ids_.contains(group_id)) {
    if (io.has_expired()) {
      co_return make_error(ErrorCode::kTimeout,
                           "IO timed out: group {} has not fenced the attachment of the previous process",
                           to_integer(group_id));
    }
    co_await fence_notification_.wait(io.get_deadline());
  }
  if (is_awaiting_fence()) mark_coverage("client_io_in_resumed_group");
  co_return co_await operation;
}

// The manager answers the detach of a fenced attachment once that fence is complete.
Task<> AttachmentControl::track_fence() {
  while (!(co_await node_.detach(get_id(), get_volume_id(), kMaxManagerCallTimeout)).is_ok())
    co_await sleep_for(environment_, kFenceQueryDelay);
  fence_progress_ = FenceProgress::kComplete;
  fence_notification_.notify_all();
}

void AttachmentControl::end_fence_wait(bool is_confirmed) {
  if (fence_progress_ < FenceProgress::kComplete)
    fence_progress_ = is_confirmed ? FenceProgress::kComplete : FenceProgress::kTimedOut;
  fence_notification_.notify_all();
}

// C4. This node learns of a fence when it starts. Until it is complete, another replica may still accept a
// write that was sent, and a repair may spread it.
Task<Status> AttachmentControl::wait_for_complete_fence(const IoContext& io) {
  if (fence_progress_ == FenceProgress::kUnknown) {
    fence_progress_ = FenceProgress::kAwaited;
    io_state_.background_tasks.spawn(track_fence());
  }
  while (fence_progress_ == FenceProgress::kAwaited || fence_progress_ == FenceProgress::kTimedOut) {
    if (io.has_expired() || fence_progress_ == FenceProgress::kTimedOut) {
      mark_coverage("c4_fence_unconfirmed");
      co_return make_error(
          ErrorCode::kTimeout,
          "{}, but no manager has confirmed that every target enforces it: the write may still take effect",
          io_state_.requester.fence_status);
    }
    co_await fence_notification_.wait(io.get_deadline());
  }
  co_return io_state_.requester.fence_status;
}

// The manager no longer updates the groups of a fenced attachment, so keeping them would mean dialing removed
// targets.
void AttachmentControl::release_groups() {
  if (started_io_count_ > 0) return;
  io_state_.background_tasks.cancel_all();
  channels_.clear();
}

Status AttachmentControl::check_usable() {
  apply_shared_fence();
  if (is_detaching_ && !is_fenced()) {
    return make_error(ErrorCode::kFenced, "volume {} is being detached", state_.volume().name());
  }
  return io_state_.requester.fence_status;
}

Task<Status> AttachmentControl::flush() {
  io_state_.clock.observe_time();
  co_return check_usable();
}

// Every replica of every group refuses an attachment whose fence has been reported (G3), so any group will
// do.
Task<Status> AttachmentControl::check_attachment() {
  const TimePoint now = io_state_.clock.observe_time();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_usable());
  const ChannelUse channel_use(*this);
  auto channel = std::ranges::find_if(
      channels_, [](const auto& entry) { return entry.second->get_group().is_responsive(); });
  if (channel == channels_.end()) channel = channels_.begin();
  const IoContext io(io_state_.requester, io_state_.clock, now + io_state_.io_timeout);
  co_return co_await channel->second->probe_replicas(io, get_volume_id());
}

Task<Result<pb::Reservation>> AttachmentControl::change_reservation(pb::ReservationRequest request,
                                                                    ReservationApproval approve) {
  const TimePoint deadline = environment_.get_time() + std::min(attach_timeout_, kMaxManagerCallTimeout);
  Semaphore::Permit permit = co_await reservation_window_.acquire_permit(deadline);
  if (!permit) co_return Status(ErrorCode::kTimeout, "the reservation command timed out behind earlier ones");
  std::optional<ReservationWindow::PendingChange> change;
  if (request.action() != pb::RESERVATION_ACTION_REPORT)
    change.emplace(reservation_window_, std::move(permit));
  if (!is_detaching_ || request.action() != pb::RESERVATION_ACTION_REPORT)
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await flush());
  request.set_attachment_id(to_integer(get_id()));
  request.set_volume_id(to_integer(get_volume_id()));
  request.set_idempotency_key(environment_.get_random()());
  pb::ControlMessage message;
  *message.mutable_reservation_request() = std::move(request);
  // F4: the first transmission has an expired deadline, and so only obtains the leader's time.
  if (approve) message.mutable_reservation_deadline();
  Result<pb::ControlMessage> reply = ErrorCode::kTimeout;
  do {
    if (reply.is_ok()) {
      pb::LeaderTime& time = *message.mutable_reservation_deadline() = reply->leader_time();
      time.set_time_ns(time.time_ns() + kReservationLifetime / 1ns);
    }
    if (approve) TWINBLOCK_CO_RETURN_IF_ERROR(co_await approve());
    reply = co_await node_.call_manager(message, deadline - environment_.get_time());
  } while (reply.is_ok() && reply->has_leader_time());
  if (!reply.is_ok()) co_return reply.get_status();
  if (reply->has_reservation_reply()) update_state(reply->reservation_reply());
  if (has_unconfirmed_access_) co_await sleep_for(environment_, 0s);  // The change callback runs first.
  co_return reply->reservation_reply().reservation();
}

Task<Status> AttachmentControl::detach() {
  is_detaching_ = true;
  // The last quarter of the time is for the manager. A pause of this process fails no IO.
  const Duration reserved_time = attach_timeout_ / 4;
  const IoContext drain(io_state_.requester, io_state_.clock,
                        io_state_.clock.observe_time() + attach_timeout_ - reserved_time);
  while (started_io_count_ > 0 && !drain.has_expired())
    co_await idle_notification_.wait(drain.get_deadline());
  const Duration timeout =
      reserved_time + std::max<Duration>(drain.get_deadline() - environment_.get_time(), 0s);
  // Unlocks that are still in flight are abandoned: the fence drops the locks.
  fence("is detached");
  Status status = co_await node_.detach(get_id(), get_volume_id(), std::min(timeout, kMaxManagerCallTimeout));
  end_fence_wait(status.is_ok());
  if (link_) link_->publish_detach_result(status.is_ok());
  while (started_io_count_ > 0) co_await idle_notification_.wait();
  // Otherwise the volume could stay busy for as long as this node lives.
  if (status.get_code() == ErrorCode::kTimeout || status.get_code() == ErrorCode::kUnavailable ||
      status.get_code() == ErrorCode::kBusy)
    node_.start_release(get_id(), get_volume_id());
  co_return status;
}

Task<> AttachmentControl::contact_group(GroupChannel& channel, TimePoint deadline, bool* has_failed) {
  const IoContext io(io_state_.requester, io_state_.clock,
                     std::min(deadline, io_state_.clock.observe_time() + kContactTimeout));
  // A failure surfaces in the first IO to that group.
  const Status status = co_await channel.contact_replicas(io, get_volume_id());
  if (!status.is_ok() && has_failed != nullptr) *has_failed = true;
}

Task<bool> AttachmentControl::contact_all_groups(TimePoint deadline) {
  const ChannelUse channel_use(*this);
  bool has_failed = false;
  TaskScope tasks(environment_);
  for (const auto& [group_id, channel] : channels_)
    tasks.spawn(contact_group(*channel, deadline, &has_failed));
  co_await tasks.wait_for_all();
  co_return !has_failed;
}

Task<> AttachmentControl::wait_for_group(GroupId group_id) {
  if (is_fenced()) co_return;
  const ChannelUse channel_use(*this);
  const IoContext io(io_state_.requester, io_state_.clock, io_state_.clock.observe_time() + 1h);
  std::ignore =
      co_await run_after_resume(io, group_id, get_channel(group_id).probe_replicas(io, get_volume_id()));
}

void AttachmentControl::send_keepalive() {
  if (channels_.empty()) return;
  GroupChannel& channel = *channels_.nth(keepalive_count_++ % channels_.size())->second;
  io_state_.background_tasks.spawn(contact_group(channel, kNoDeadline));
}

}  // namespace twinblock
