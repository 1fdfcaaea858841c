// NVMe reservations (NVM Express Base Specification, "Reservations"), with a node name in place of a host.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "protocol/node_control.pb.h"

namespace twinblock::manager {

constexpr int kMaxRegistrantCount = 1024;

bool is_preemption(const pb::ReservationRequest& request);
bool is_registration(const pb::ReservationRequest& request);

// Applies the request of `node_name` to the reservation and to the access of each attachment. Fails with
// kReservationConflict or kInvalidArgument, and then changes nothing.
Status apply_reservation_request(const std::string& node_name, const pb::ReservationRequest& request,
                                 pb::VolumeState& state);

// F6: the attachments of one node share its registration, so none can take access away from another. A
// request that replaces or preempts the key of the sender's older attachments must therefore fence them. Call
// this before the request is applied.
std::vector<AttachmentId> list_displaced_attachments(const pb::AttachmentRecord& sender,
                                                     const pb::ReservationRequest& request,
                                                     const pb::VolumeState& state);

// The fields that an attachment passes to the one that resumes it. The commands that a node keeps across a
// restart are bound to them (F4, F7), and a restart does not make a process newer (F6).
pb::AttachmentRecord extract_resumed_fields(const pb::AttachmentRecord& attachment);

// Derives can_read and can_write, and raises access_generation if write access is lost.
void update_access(const pb::Reservation& reservation, pb::AttachmentRecord& attachment);

}  // namespace twinblock::manager
