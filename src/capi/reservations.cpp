#include "capi/handles.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

static_assert(TWINBLOCK_MAX_NAME_LENGTH == kMaxNameLength);
static_assert(TWINBLOCK_ACTION_CLEAR == int{pb::RESERVATION_ACTION_CLEAR} &&
              TWINBLOCK_RESERVATION_EXCLUSIVE_ACCESS_ALL_REGISTRANTS == int{pb::ReservationType_MAX});

Task<Status> request_reservation(Attachment& attachment, pb::ReservationRequest request,
                                 pb::Reservation& result) {
  auto reservation = co_await attachment.change_reservation(std::move(request));
  if (reservation.is_ok()) result = std::move(*reservation);
  co_return reservation.get_status();
}

twinblock_status run_reservation_request(twinblock_volume& volume, const pb::ReservationRequest& request,
                                         pb::Reservation& result) {
  return report_status(volume.node.loop->run_blocking(
      [&] { return request_reservation(*volume.attachment, request, result); }));
}

}  // namespace
}  // namespace twinblock

using namespace twinblock;

twinblock_status twinblock_change_reservation(twinblock_volume* volume,
                                              const twinblock_reservation_change* change) {
  if (volume == nullptr || change == nullptr) return report_null_argument("volume and change");
  const int action = load_enumerator(change->action);
  const int type = load_enumerator(change->type);
  if (action < TWINBLOCK_ACTION_REGISTER || action > TWINBLOCK_ACTION_CLEAR ||
      !pb::ReservationType_IsValid(type)) {
    return report_status(
        make_error(ErrorCode::kInvalidArgument, "unknown reservation action {} or type {}", action, type));
  }
  pb::ReservationRequest request;
  request.set_action(static_cast<pb::ReservationAction>(action));
  request.set_type(static_cast<pb::ReservationType>(type));
  request.set_current_key(change->current_key);
  request.set_other_key(change->other_key);
  request.set_ignore_current_key(change->ignore_current_key);
  pb::Reservation result;
  return run_reservation_request(*volume, request, result);
}

twinblock_status twinblock_get_reservation(twinblock_volume* volume, twinblock_reservation* reservation,
                                           twinblock_registrant* registrants, size_t registrant_capacity) {
  if (volume == nullptr || reservation == nullptr || (registrants == nullptr && registrant_capacity > 0)) {
    return report_null_argument("volume, reservation and registrants");
  }
  pb::ReservationRequest request;
  request.set_action(pb::RESERVATION_ACTION_REPORT);
  pb::Reservation result;
  if (const twinblock_status status = run_reservation_request(*volume, request, result)) return status;
  *reservation = {static_cast<twinblock_reservation_type>(result.type()), result.generation(),
                  static_cast<size_t>(result.registrants_size())};
  for (size_t index = 0; index < std::min(registrant_capacity, reservation->registrant_count); ++index) {
    const pb::Registrant& registrant = result.registrants(static_cast<int>(index));
    registrants[index] = {.is_holder = registrant.is_holder(), .key = registrant.key()};
    registrant.node_name().copy(registrants[index].node_name, TWINBLOCK_MAX_NAME_LENGTH);
  }
  return TWINBLOCK_OK;
}
