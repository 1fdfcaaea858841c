#include "manager/snapshots/hold_coordinator.h"

#include "base/simulation_hooks.h"
#include "manager/snapshots/cut_refusals.h"
#include "protocol/hold_times.h"
#include "protocol/layer_list.h"

namespace twinblock::manager {
namespace {

// A node refuses a ping until it has the reply to its attach, and the record with the prepared layer.
constexpr int kMaxPingCount = 16;

// A reservation can give any of these write access at any time.
bool is_writer(const Attachment* attachment) { return attachment->mode != pb::ATTACHMENT_MODE_READ_ONLY; }

// F1: a term's first fence stands for the attachments that restored metadata may lack.
bool has_pending_writer_fence(const Volume& volume) {
  return volume.completed_fence_version == 0 ||
         (volume.stored->fence_version() != 0 && volume.fence_kind != FenceKind::kReader);
}

uint32_t get_release_layer(const Volume& volume) {
  return to_integer(LayerList(volume.get_record().layers()).get_highest_layer());
}

Status make_node_error(ErrorCode code, const std::string& node_name, std::string_view reason) {
  return make_error(code, "node {0} {1}; if it has failed, run `twinblock node fence {0}`", node_name,
                    reason);
}

std::string_view describe_missing_answer(pb::HoldStep step) {
  if (step == pb::HOLD_STEP_HOLD) return "has not finished its running writes in time";
  return step == pb::HOLD_STEP_PING ? "does not answer" : "has not reported the end of the write pause";
}

// S7: the set of writers cannot grow while this exists.
class AttachPause {
 public:
  explicit AttachPause(std::span<const std::shared_ptr<Volume>> volumes) : volumes_(volumes) {
    for (const auto& volume : volumes_) TWINBLOCK_CHECK(!std::exchange(volume->is_in_hold_attempt, true));
  }
  AttachPause(const AttachPause&) = delete;
  AttachPause& operator=(const AttachPause&) = delete;
  ~AttachPause() {
    for (const auto& volume : volumes_) {
      volume->is_in_hold_attempt = false;
      volume->changes.notify_all();
    }
  }

 private:
  std::span<const std::shared_ptr<Volume>> volumes_;
};

}  // namespace

Status check_writer_nodes(const ClusterState& state, const Volume& volume) {
  for (const Attachment* attachment : volume.attachments) {
    if (!is_writer(attachment)) continue;
    const Node* node = attachment->node;
    if (node == nullptr || state.get_time() - node->last_contact_time >= kNodeSilenceThreshold) {
      return make_node_error(ErrorCode::kUnavailable, volume.get_attachment_record(*attachment).node_name(),
                             fmt::format("may write volume {}, and is silent", volume.get_name()));
    }
    TWINBLOCK_RETURN_IF_ERROR(check_node_supports_layers(volume, *node));
  }
  return {};
}

// Attempt ids start at random, because a node may still be held by an earlier leader.
HoldCoordinator::Exchange::Exchange(HoldCoordinator& owner, std::span<const std::shared_ptr<Volume>> volumes,
                                    Duration drain_timeout)
    : coordinator(owner),
      attempt_id(owner.last_attempt_id_ == 0 ? owner.state_.environment.get_random()()
                                             : owner.last_attempt_id_ + 1),
      answers(owner.state_.environment) {
  owner.last_attempt_id_ = attempt_id;
  owner.exchanges_[attempt_id] = this;
  for (const auto& volume : volumes) {
    const uint32_t layer = get_release_layer(*volume);
    for (const Attachment* attachment : volume->attachments) {
      if (!is_writer(attachment)) continue;
      TWINBLOCK_CHECK(attachment->node != nullptr);
      const auto [entry, is_new] = participants.try_emplace(attachment->node->id);
      if (is_new) entry->second.node_name = attachment->node->name;
      pb::HoldRequest& request = *entry->second.message.mutable_hold_request();
      request.set_attempt_id(attempt_id);
      request.set_drain_timeout_ms(drain_timeout / 1ms);
      pb::AttachmentLayer& writer = *request.add_attachments();
      writer.set_attachment_id(to_integer(attachment->id));
      writer.set_layer(layer);
      writer_ids.push_back(attachment->id);
    }
  }
}

void HoldCoordinator::Exchange::record_answer(Participant& participant, Status answer) {
  if (std::exchange(participant.is_awaited, false)) --awaited_count;
  if (first_refusal.is_ok()) first_refusal = std::move(answer);
  answers.notify_all();
}

void HoldCoordinator::handle_report(const Node& node, const pb::HoldReport& report) {
  const auto entry = exchanges_.find(report.attempt_id());
  if (entry == exchanges_.end() || entry->second->step != report.step()) return;
  Exchange& exchange = *entry->second;
  const auto participant = exchange.participants.find(node.id);
  if (participant == exchange.participants.end() || !participant->second.is_awaited) return;
  for (const pb::AttachmentLayer& live_layer : report.live_layers()) {
    const Attachment* attachment = state_.find_attachment(live_layer.attachment_id());
    if (attachment == nullptr || attachment->node != &node ||
        live_layer.layer() != get_release_layer(*attachment->volume))
      continue;
    if (report.step() == pb::HOLD_STEP_RELEASE) {
      exchange.adopted_ids.insert(attachment->id);
    } else if (attachment->volume->get_record().layers().prepared_layer() != 0) {
      exchange.has_early_adopter = true;
    }
  }
  exchange.record_answer(participant->second, report.is_accepted()
                                                  ? Status()
                                                  : make_node_error(ErrorCode::kUnavailable, node.name,
                                                                    "has refused a step of the write pause"));
}

void HoldCoordinator::handle_close(SessionId id) {
  for (const auto& [attempt_id, exchange] : exchanges_) {
    const auto participant = exchange->participants.find(id);
    // A node that has reported its release is no longer needed.
    if (participant == exchange->participants.end() ||
        (exchange->step == pb::HOLD_STEP_RELEASE && !participant->second.is_awaited))
      continue;
    exchange->record_answer(
        participant->second,
        make_node_error(ErrorCode::kUnavailable, participant->second.node_name, "has disconnected"));
  }
}

Status HoldCoordinator::check_writers(std::span<const std::shared_ptr<Volume>> volumes) const {
  for (const auto& volume : volumes) {
    TWINBLOCK_RETURN_IF_ERROR(check_writer_nodes(state_, *volume));
    if (!volume->is_deleted && has_pending_writer_fence(*volume) &&
        is_rule_enabled(ProtocolRule::kS7AwaitFences)) {
      return make_error(ErrorCode::kTimeout,
                        "a fence of volume {} is incomplete; see `twinblock cluster status`",
                        volume->get_name());
    }
  }
  return {};
}

Status HoldCoordinator::check_unchanged_writers(std::span<const std::shared_ptr<Volume>> volumes,
                                                const Exchange& exchange) const {
  TWINBLOCK_RETURN_IF_ERROR(exchange.first_refusal);
  TWINBLOCK_RETURN_IF_ERROR(check_writers(volumes));
  size_t writer_count = 0;
  for (const auto& volume : volumes) writer_count += std::ranges::count_if(volume->attachments, is_writer);
  if (writer_count >= exchange.writer_ids.size()) return {};
  return {ErrorCode::kUnavailable, "an attachment has ended during the write pause"};
}

// On success, `exchange` has the current writers.
Task<Status> HoldCoordinator::ping_writers(std::span<const std::shared_ptr<Volume>> volumes,
                                           Duration drain_timeout, std::optional<Exchange>& exchange) {
  const TimePoint deadline = state_.environment.get_time() + drain_timeout;
  const Duration interval = drain_timeout / kMaxPingCount;
  for (;;) {
    Status status = check_writers(volumes);
    if (!status.is_ok() && status.get_code() != ErrorCode::kTimeout) co_return status;
    if (status.is_ok()) {
      status =
          co_await run_step(exchange.emplace(*this, volumes, drain_timeout), pb::HOLD_STEP_PING, deadline);
      if (status.is_ok()) status = check_unchanged_writers(volumes, *exchange);
    }
    if (status.is_ok()) co_return status;
    if (state_.environment.get_time() + interval >= deadline)
      co_return Status(ErrorCode::kTimeout, std::string(status.get_message()));
    co_await sleep_for(state_.environment, interval);
  }
}

void HoldCoordinator::send_step(Exchange& exchange, pb::HoldStep step) {
  exchange.step = step;
  exchange.first_refusal = {};
  exchange.awaited_count = exchange.participants.size();
  for (auto& [id, participant] : exchange.participants) participant.is_awaited = true;
  for (auto& [id, participant] : exchange.participants) {
    participant.message.mutable_hold_request()->set_step(step);
    sessions_.send(id, participant.message);
  }
}

// A refusal ends a ping or a hold at once. After a release, each further report lets more volumes switch.
Task<Status> HoldCoordinator::run_step(Exchange& exchange, pb::HoldStep step, TimePoint deadline) {
  send_step(exchange, step);
  while (exchange.awaited_count > 0 && (exchange.first_refusal.is_ok() || step == pb::HOLD_STEP_RELEASE)) {
    if (!co_await exchange.answers.wait(deadline)) break;
    if (step == pb::HOLD_STEP_HOLD && !is_rule_enabled(ProtocolRule::kS7AwaitAllNodes))
      co_return exchange.first_refusal;
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(exchange.first_refusal);
  for (const auto& [id, participant] : exchange.participants) {
    if (participant.is_awaited)
      co_return make_node_error(ErrorCode::kTimeout, participant.node_name, describe_missing_answer(step));
  }
  co_return Status();
}

Task<HoldResult> HoldCoordinator::run_attempt(std::span<const std::shared_ptr<Volume>> volumes,
                                              Duration drain_timeout) {
  TWINBLOCK_CHECK(drain_timeout >= kMinDrainTimeout && drain_timeout <= kMaxDrainTimeout);
  const AttachPause attach_pause(volumes);
  std::optional<Exchange> exchange;
  HoldResult result{co_await ping_writers(volumes, drain_timeout, exchange)};
  if (!result.status.is_ok()) co_return result;

  const TimePoint start_time = state_.environment.get_time();
  result.status = co_await run_step(*exchange, pb::HOLD_STEP_HOLD, start_time + drain_timeout);
  // A release that a node refuses costs a layer, and a cancellation does not.
  if (result.status.is_ok()) result.status = check_unchanged_writers(volumes, *exchange);
  if (result.status.is_ok() &&
      state_.environment.get_time() > start_time + drain_timeout + kReleaseWindow / 2)
    result.status = {ErrorCode::kTimeout, "the manager was paused during the write pause"};
  if (!result.status.is_ok()) {
    mark_coverage("s7_hold_cancelled");
    send_step(*exchange, pb::HOLD_STEP_CANCEL);
    co_return result;
  }

  result.is_released = true;
  result.writer_ids = std::move(exchange->writer_ids);
  result.has_early_adopter = exchange->has_early_adopter;
  result.status = co_await run_step(*exchange, pb::HOLD_STEP_RELEASE,
                                    state_.environment.get_time() + drain_timeout + kReleaseWindow);
  result.pause = state_.environment.get_time() - start_time;
  if (!result.status.is_ok()) mark_coverage("s8_release_unconfirmed");
  const auto has_adopted = [&](const Attachment* attachment) {
    return !is_writer(attachment) || exchange->adopted_ids.contains(attachment->id);
  };
  for (const auto& volume : volumes) {
    if (std::ranges::all_of(volume->attachments, has_adopted)) result.adopted_volumes.push_back(volume);
  }
  co_return result;
}

}  // namespace twinblock::manager
