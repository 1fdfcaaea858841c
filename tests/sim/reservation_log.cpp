#include "sim/reservation_log.h"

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
  Command& command = commands_.emplace_back(
      Command{attachment.get_volume_state().volume().volume_id(), context_.get_time_ns()});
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

void ReservationLog::add_fences(history::History& history) const {
  for (const Command& command : commands_) {
    if (!command.result) continue;
    int64_t end_ns = history::kNever;
    for (const Command& other : commands_) {
      const bool has_no_effect = !other.result && other.response_ns != history::kNever;
      if (&other != &command && other.volume_id == command.volume_id && !has_no_effect &&
          other.response_ns > command.invoke_ns) {
        end_ns = std::min(end_ns, other.invoke_ns);
      }
    }
    if (end_ns < command.response_ns) continue;
    for (const history::AttachEvent& attach : history.attaches) {
      if (attach.volume_id != command.volume_id || has_write_access(*command.result, attach.node)) continue;
      context_.count_event("check.reservation_fence");
      history.fences.push_back(
          {attach.volume_id, attach.attachment_id, {}, command.invoke_ns, command.response_ns, end_ns});
    }
  }
}

Task<Status> clear_reservation(Attachment& attachment) {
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
