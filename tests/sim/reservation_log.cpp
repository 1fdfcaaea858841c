#include "sim/reservation_log.h"

#include "manager/metadata.pb.h"

namespace twinblock::sim {
namespace {

// The NVMe access table, written independently of the manager's.
bool has_write_access(const pb::Reservation& reservation, const std::string& node_name) {
  if (reservation.type() == pb::RESERVATION_TYPE_NONE) return true;
  return std::ranges::any_of(reservation.registrants(), [&](const pb::Registrant& registrant) {
    return registrant.node_name() == node_name &&
           (registrant.is_holder() || reservation.type() > pb::RESERVATION_TYPE_EXCLUSIVE_ACCESS);
  });
}

}  // namespace

Task<> ReservationLog::execute_random_command(Attachment& attachment, size_t client_index) {
  Random& random = context_.random;
  pb::ReservationRequest request;
  request.set_action(choose_value(
      random,
      {pb::RESERVATION_ACTION_REGISTER, pb::RESERVATION_ACTION_REGISTER, pb::RESERVATION_ACTION_REGISTER,
       pb::RESERVATION_ACTION_ACQUIRE, pb::RESERVATION_ACTION_ACQUIRE, pb::RESERVATION_ACTION_PREEMPT,
       pb::RESERVATION_ACTION_PREEMPT_AND_ABORT, pb::RESERVATION_ACTION_RELEASE,
       pb::RESERVATION_ACTION_UNREGISTER, pb::RESERVATION_ACTION_CLEAR}));
  request.set_type(request.action() == pb::RESERVATION_ACTION_RELEASE
                       ? attachment.get_volume_state().reservation().type()
                       : static_cast<pb::ReservationType>(1 + random.draw_below(pb::ReservationType_MAX)));
  if (request.action() == pb::RESERVATION_ACTION_REGISTER) {
    request.set_other_key(client_index + 1);
  } else {
    request.set_current_key(client_index + 1);
    request.set_other_key(1 + random.draw_below(context_.scenario.client_count));
  }
  return execute_command(attachment, request);
}

Task<> ReservationLog::execute_command(Attachment& attachment, pb::ReservationRequest request) {
  Command& command = commands_.emplace_back(
      Command{attachment.get_volume_state().volume().volume_id(), context_.get_time_ns()});
  command.is_preemption = request.action() == pb::RESERVATION_ACTION_PREEMPT ||
                          request.action() == pb::RESERVATION_ACTION_PREEMPT_AND_ABORT;
  command.attachment_id = to_integer(attachment.get_id());
  spdlog::info("reservation command: {}", request.ShortDebugString());
  const Result<pb::Reservation> result = co_await attachment.change_reservation(request);
  spdlog::info("reservation result: {}",
               result.is_ok() ? result->ShortDebugString() : result.get_status().get_message());
  if (result.is_ok() || result.get_code() == ErrorCode::kReservationConflict ||
      result.get_code() == ErrorCode::kInvalidArgument) {
    command.response_ns = context_.get_time_ns();
  }
  if (result.is_ok()) command.result = *result;
}

// Whether the result of `command` is known to be the state from its response until the next command starts.
bool ReservationLog::is_isolated(const Command& command, const std::vector<const Command*>& commands) {
  return command.result && std::ranges::all_of(commands, [&](const Command* other) {
           return other == &command || other->response_ns < command.invoke_ns ||
                  other->invoke_ns > command.response_ns;
         });
}

void ReservationLog::check_denial(const history::AttachEvent& attach, int64_t start_ns,
                                  int64_t end_ns) const {
  context_.count_event("check.reservation_denial");
  for (const history::Operation& operation : context_.get_operations()) {
    if (operation.attachment_id == attach.attachment_id && operation.kind != history::OperationKind::kRead &&
        operation.outcome == history::Outcome::kOk && operation.invoke_ns > start_ns &&
        operation.response_ns < end_ns) {
      context_.report_violation("reservation",
                                "a node without write access wrote: " + format_operation(operation));
    }
  }
}

// F7: it writes nothing from another node's preemption of its key until its node may have registered again.
void ReservationLog::check_preempted_export(const history::History& history,
                                            const history::AttachEvent& attach,
                                            const std::vector<const Command*>& commands) const {
  bool was_registered = false;
  bool is_preempted = false;
  for (size_t index = 0; index < commands.size(); ++index) {
    const Command& command = *commands[index];
    if (command.invoke_ns < export_times_ns_.at(attach.attachment_id) || !is_isolated(command, commands)) {
      was_registered = is_preempted = false;
      continue;
    }
    const auto sender =
        std::ranges::find(history.attaches, command.attachment_id, &history::AttachEvent::attachment_id);
    const bool is_from_other_node = sender != history.attaches.end() && sender->node != attach.node;
    const bool is_registered =
        std::ranges::count(command.result->registrants(), attach.node, &pb::Registrant::node_name) > 0;
    is_preempted =
        !is_registered && (is_preempted || (was_registered && command.is_preemption && is_from_other_node));
    was_registered = is_registered;
    if (!is_preempted) continue;
    context_.count_event("check.preempted_export");
    check_denial(attach, command.response_ns,
                 index + 1 == commands.size() ? history::kNever : commands[index + 1]->invoke_ns);
  }
}

void ReservationLog::record_committed_states(const Cluster& cluster) {
  for (const VolumeScenario& scenario : context_.scenario.volumes) {
    if (scenario.use != VolumeUse::kReservations || !cluster.volumes.contains(scenario.name)) continue;
    const pb::VolumeRecord& volume = cluster.volumes.at(scenario.name);
    const auto entry = cluster.metadata.content.find(fmt::format("volume/{}", volume.volume_id()));
    pb::StoredVolume stored;
    TWINBLOCK_CHECK(entry == cluster.metadata.content.end() || stored.ParseFromString(entry->second));
    const pb::VolumeState& state = stored.state();
    auto& [highest_version, changes] = committed_states_[volume.volume_id()];
    const std::optional<pb::Reservation>& previous = changes.back().reservation;
    if (state.volume().uuid() != volume.uuid() || state.state_version() < highest_version) {
      if (previous) changes.push_back({context_.get_time_ns()});
      continue;
    }
    highest_version = state.state_version();
    if (!previous || previous->SerializeAsString() != state.reservation().SerializeAsString())
      changes.push_back({context_.get_time_ns(), state.reservation()});
  }
}

// The results do not order overlapping or unanswered commands. The commits show when the denial that
// `command` has reported began and ended.
void ReservationLog::check_committed_denial(history::History& history, const history::AttachEvent& attach,
                                            const Command& command) const {
  if (!committed_states_.contains(attach.volume_id)) return;
  const std::vector<CommittedState>& changes = committed_states_.at(attach.volume_id).changes;
  const auto is_denial = [&](const CommittedState& state) {
    return state.reservation && !has_write_access(*state.reservation, attach.node);
  };
  const auto is_result = [&](const CommittedState& state) {
    return state.reservation->generation() == command.result->generation() &&
           state.reservation->type() == command.result->type();
  };
  for (auto first = std::ranges::find_if(changes, is_denial); first != changes.end();) {
    const auto end = std::find_if_not(first, changes.end(), is_denial);
    const int64_t end_ns = end == changes.end() ? history::kNever : end->commit_ns;
    if (first->commit_ns < command.response_ns && end_ns > command.invoke_ns &&
        std::any_of(first, end, is_result)) {
      context_.count_event("check.committed_denial");
      check_denial(attach, command.response_ns, end_ns);
      if (std::prev(first)->reservation)
        history.fences.push_back({attach.volume_id,
                                  attach.attachment_id,
                                  {},
                                  command.invoke_ns,
                                  command.response_ns,
                                  first->commit_ns});
      return;
    }
    first = std::find_if(end, changes.end(), is_denial);
  }
}

void ReservationLog::check_commands(history::History& history) const {
  std::map<uint64_t, std::vector<const Command*>> commands_by_volume;
  for (const Command& command : commands_) {
    if (command.result || command.response_ns == history::kNever)
      commands_by_volume[command.volume_id].push_back(&command);
  }
  for (const history::AttachEvent& attach : history.attaches) {
    const std::vector<const Command*>& commands = commands_by_volume[attach.volume_id];
    if (export_times_ns_.contains(attach.attachment_id)) check_preempted_export(history, attach, commands);
    bool had_access = true;
    for (size_t index = 0; index < commands.size(); ++index) {
      const Command& command = *commands[index];
      if (command.result && !has_write_access(*command.result, attach.node))
        check_committed_denial(history, attach, command);
      const bool is_known = is_isolated(command, commands);
      const bool has_access = is_known && has_write_access(*command.result, attach.node);
      const bool is_last = index + 1 == commands.size();
      if (is_known && !has_access) {
        check_denial(attach, command.response_ns, is_last ? history::kNever : commands[index + 1]->invoke_ns);
        // A write that was in flight when access ended must not land even after access returns.
        if (had_access || is_last) {
          history.fences.push_back({attach.volume_id,
                                    attach.attachment_id,
                                    {},
                                    command.invoke_ns,
                                    command.response_ns,
                                    is_last ? history::kNever : command.invoke_ns});
        }
      }
      had_access = has_access;
    }
  }
}

Task<Status> ReservationLog::clear_reservation(Attachment& attachment) {
  commands_.push_back({attachment.get_volume_state().volume().volume_id(), context_.get_time_ns()});
  constexpr uint64_t kKey = 1000;
  pb::ReservationRequest request;
  request.set_action(pb::RESERVATION_ACTION_REGISTER);
  request.set_other_key(kKey);
  TWINBLOCK_CO_RETURN_IF_ERROR((co_await attachment.change_reservation(request)).get_status());
  request.set_action(pb::RESERVATION_ACTION_CLEAR);
  request.set_current_key(kKey);
  co_return (co_await attachment.change_reservation(request)).get_status();
}

}  // namespace twinblock::sim
