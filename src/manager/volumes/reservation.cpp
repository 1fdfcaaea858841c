#include "manager/volumes/reservation.h"

#include <algorithm>
#include <map>

#include "base/simulation_hooks.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxHostIdBytes = 16;
// An attachment that has lost this many keys may have had any.
constexpr int kMaxRemovedKeyCount = 8;

bool is_all_registrants_type(pb::ReservationType type) {
  return type == pb::RESERVATION_TYPE_WRITE_EXCLUSIVE_ALL_REGISTRANTS ||
         type == pb::RESERVATION_TYPE_EXCLUSIVE_ACCESS_ALL_REGISTRANTS;
}

bool is_holder_only_type(pb::ReservationType type) {
  return type == pb::RESERVATION_TYPE_WRITE_EXCLUSIVE || type == pb::RESERVATION_TYPE_EXCLUSIVE_ACCESS;
}

bool restricts_reads(pb::ReservationType type) {
  return type == pb::RESERVATION_TYPE_EXCLUSIVE_ACCESS ||
         type == pb::RESERVATION_TYPE_EXCLUSIVE_ACCESS_REGISTRANTS_ONLY ||
         type == pb::RESERVATION_TYPE_EXCLUSIVE_ACCESS_ALL_REGISTRANTS;
}

auto find_registrant(auto& registrants, const std::string& node_name) {
  return std::ranges::find(registrants, node_name, &pb::Registrant::node_name);
}

// Each method validates before it changes anything.
class ReservationCommand {
 public:
  ReservationCommand(const std::string& node_name, const pb::ReservationRequest& request,
                     pb::Reservation& reservation)
      : node_name_(node_name),
        request_(request),
        reservation_(reservation),
        registrants_(*reservation.mutable_registrants()) {}

  Status execute() {
    const pb::ReservationAction action = request_.action();
    if (action == pb::RESERVATION_ACTION_REGISTER) return advance_generation(register_node());
    const bool can_ignore_key =
        action == pb::RESERVATION_ACTION_UNREGISTER || action == pb::RESERVATION_ACTION_REPLACE;
    if (request_.ignore_current_key() && !can_ignore_key) {
      return {ErrorCode::kInvalidArgument, "ignore_current_key applies only to registration"};
    }
    const auto sender = find_registrant(registrants_, node_name_);
    // NVMe lets a host replace its key with IEKEY whether or not it is registered.
    if (sender == registrants_.end() && action == pb::RESERVATION_ACTION_REPLACE &&
        request_.ignore_current_key()) {
      return advance_generation(register_node());
    }
    if (sender == registrants_.end()) return make_conflict("is not registered");
    if (!request_.ignore_current_key() && sender->key() != request_.current_key()) {
      return make_conflict("is registered with another key");
    }
    switch (action) {
      case pb::RESERVATION_ACTION_UNREGISTER:
        remove_registrants(
            [&](const pb::Registrant& registrant) { return registrant.node_name() == node_name_; });
        return advance_generation({});
      case pb::RESERVATION_ACTION_REPLACE:
        sender->set_key(request_.other_key());
        return advance_generation({});
      case pb::RESERVATION_ACTION_ACQUIRE:
        return acquire(*sender);
      case pb::RESERVATION_ACTION_PREEMPT:
      case pb::RESERVATION_ACTION_PREEMPT_AND_ABORT:
        return advance_generation(preempt());
      case pb::RESERVATION_ACTION_RELEASE:
        return release(*sender);
      case pb::RESERVATION_ACTION_CLEAR:
        remove_registrants([](const pb::Registrant& /*registrant*/) { return true; });
        return advance_generation({});
      default:
        return make_error(ErrorCode::kInvalidArgument, "reservation action {} is unknown",
                          static_cast<int>(action));
    }
  }

  bool is_removed(const std::string& node_name) const { return removed_keys_.contains(node_name); }
  uint64_t get_removed_key(const std::string& node_name) const { return removed_keys_.at(node_name); }
  bool is_preempted(const std::string& node_name) const {
    return is_preemption(request_) && node_name != node_name_ && is_removed(node_name);
  }

 private:
  Status make_conflict(std::string_view reason) const {
    return make_error(ErrorCode::kReservationConflict, "reservation conflict: node {} {}", node_name_,
                      reason);
  }

  Status advance_generation(Status status) {
    if (status.is_ok()) reservation_.set_generation(reservation_.generation() + 1);
    return status;
  }

  Status validate_type() const {
    if (request_.type() != pb::RESERVATION_TYPE_NONE && pb::ReservationType_IsValid(request_.type()))
      return {};
    return make_error(ErrorCode::kInvalidArgument, "reservation type {} is not in the range 1 to 6",
                      static_cast<int>(request_.type()));
  }

  void set_reservation(pb::ReservationType type) {
    reservation_.set_type(type);
    for (pb::Registrant& registrant : registrants_) {
      registrant.set_is_holder(is_all_registrants_type(type) ||
                               (type != pb::RESERVATION_TYPE_NONE && registrant.node_name() == node_name_));
    }
  }

  // The reservation ends with its last holder.
  void remove_registrants(const std::function<bool(const pb::Registrant&)>& should_remove) {
    for (auto registrant = registrants_.begin(); registrant != registrants_.end();) {
      const bool is_removed = should_remove(*registrant);
      if (is_removed) removed_keys_[registrant->node_name()] = registrant->key();
      registrant = is_removed ? registrants_.erase(registrant) : std::next(registrant);
    }
    if (std::ranges::none_of(registrants_, &pb::Registrant::is_holder))
      set_reservation(pb::RESERVATION_TYPE_NONE);
  }

  Status register_node() {
    if (const auto sender = find_registrant(registrants_, node_name_); sender != registrants_.end()) {
      return sender->key() == request_.other_key() ? Status()
                                                   : make_conflict("is registered with another key");
    }
    if (request_.host_id().size() > kMaxHostIdBytes) {
      return make_error(ErrorCode::kInvalidArgument, "host_id has {} bytes; the limit is {}",
                        request_.host_id().size(), kMaxHostIdBytes);
    }
    if (registrants_.size() >= kMaxRegistrantCount) {
      return make_error(ErrorCode::kInvalidArgument, "the volume has reached the limit of {} registrants",
                        kMaxRegistrantCount);
    }
    pb::Registrant& registrant = *registrants_.Add();
    registrant.set_node_name(node_name_);
    registrant.set_key(request_.other_key());
    registrant.set_host_id(request_.host_id());
    registrant.set_is_holder(is_all_registrants_type(reservation_.type()));
    return {};
  }

  Status acquire(const pb::Registrant& sender) {
    TWINBLOCK_RETURN_IF_ERROR(validate_type());
    if (reservation_.type() == pb::RESERVATION_TYPE_NONE) {
      set_reservation(request_.type());
      return {};
    }
    if (!sender.is_holder()) return make_conflict("does not hold the reservation");
    return reservation_.type() == request_.type() ? Status()
                                                  : make_conflict("holds a reservation of another type");
  }

  Status preempt() {
    TWINBLOCK_RETURN_IF_ERROR(validate_type());
    const uint64_t key = request_.other_key();
    const auto has_key = [&](const pb::Registrant& registrant) { return registrant.key() == key; };
    const bool has_many_holders = is_all_registrants_type(reservation_.type());
    const auto holder = std::ranges::find_if(registrants_, &pb::Registrant::is_holder);
    if (has_many_holders ? key == 0 : holder != registrants_.end() && has_key(*holder)) {
      remove_registrants([&](const pb::Registrant& registrant) {
        return registrant.node_name() != node_name_ && (has_many_holders || has_key(registrant));
      });
      set_reservation(request_.type());
      return {};
    }
    if (key == 0 && holder != registrants_.end()) {
      return {ErrorCode::kInvalidArgument, "the key to preempt is 0, which is not the key of the holder"};
    }
    // Unlike SCSI, NVMe reports an unknown key only for the all-registrants types.
    if (has_many_holders && std::ranges::none_of(registrants_, has_key))
      return make_conflict("names a key that is not registered");
    remove_registrants(has_key);
    return {};
  }

  Status release(const pb::Registrant& sender) {
    if (!sender.is_holder()) return {};
    if (request_.type() != reservation_.type()) {
      return make_error(ErrorCode::kInvalidArgument, "the reservation has type {}, not {}",
                        static_cast<int>(reservation_.type()), static_cast<int>(request_.type()));
    }
    set_reservation(pb::RESERVATION_TYPE_NONE);
    return {};
  }

  const std::string& node_name_;
  const pb::ReservationRequest& request_;
  pb::Reservation& reservation_;
  google::protobuf::RepeatedPtrField<pb::Registrant>& registrants_;
  std::map<std::string, uint64_t> removed_keys_;  // By node name.
};

bool may_have_lost_key(const pb::AttachmentRecord& attachment, uint64_t key) {
  const auto& keys = attachment.removed_registration_keys();
  return keys.size() >= kMaxRemovedKeyCount || std::ranges::count(keys, key) > 0;
}

uint64_t get_original_id(const pb::AttachmentRecord& attachment) {
  return attachment.original_attachment_id() != 0 ? attachment.original_attachment_id()
                                                  : attachment.attachment_id();
}

}  // namespace

bool is_preemption(const pb::ReservationRequest& request) {
  return request.action() == pb::RESERVATION_ACTION_PREEMPT ||
         request.action() == pb::RESERVATION_ACTION_PREEMPT_AND_ABORT;
}

bool is_registration(const pb::ReservationRequest& request) {
  return request.action() == pb::RESERVATION_ACTION_REGISTER ||
         request.action() == pb::RESERVATION_ACTION_REPLACE;
}

Status apply_reservation_request(const std::string& node_name, const pb::ReservationRequest& request,
                                 pb::VolumeState& state) {
  ReservationCommand command(node_name, request, *state.mutable_reservation());
  TWINBLOCK_RETURN_IF_ERROR(command.execute());
  for (pb::AttachmentRecord& attachment : *state.mutable_attachments()) {
    const uint32_t generation = attachment.access_generation();
    update_access(state.reservation(), attachment);
    if (command.is_preempted(attachment.node_name())) {
      attachment.set_access_generation(generation + 1);
      attachment.set_is_preempted(true);
    }
    if (!command.is_removed(attachment.node_name())) continue;
    const uint64_t key = command.get_removed_key(attachment.node_name());
    if (!may_have_lost_key(attachment, key)) attachment.add_removed_registration_keys(key);
  }
  return {};
}

std::vector<AttachmentId> list_displaced_attachments(const pb::AttachmentRecord& sender,
                                                     const pb::ReservationRequest& request,
                                                     const pb::VolumeState& state) {
  if (!is_rule_enabled(ProtocolRule::kF6)) return {};
  const auto registrant = find_registrant(state.reservation().registrants(), sender.node_name());
  const uint64_t key = request.other_key();
  const bool is_own_key = registrant != state.reservation().registrants().end() && key == registrant->key();
  const bool is_replacement = request.action() == pb::RESERVATION_ACTION_REPLACE;
  std::vector<AttachmentId> ids;
  for (const pb::AttachmentRecord& other : state.attachments()) {
    if (other.node_name() != sender.node_name() || get_original_id(other) >= get_original_id(sender) ||
        other.mode() == pb::ATTACHMENT_MODE_READ_ONLY)
      continue;
    if (is_replacement || (is_preemption(request) && (is_own_key || may_have_lost_key(other, key))))
      ids.push_back(AttachmentId{other.attachment_id()});
  }
  return ids;
}

pb::AttachmentRecord extract_resumed_fields(const pb::AttachmentRecord& attachment) {
  pb::AttachmentRecord fields;
  fields.set_access_generation(attachment.access_generation());
  *fields.mutable_removed_registration_keys() = attachment.removed_registration_keys();
  fields.set_original_attachment_id(get_original_id(attachment));
  fields.set_is_preempted(attachment.is_preempted());
  return fields;
}

void update_access(const pb::Reservation& reservation, pb::AttachmentRecord& attachment) {
  const pb::ReservationType type = reservation.type();
  const auto registrant = find_registrant(reservation.registrants(), attachment.node_name());
  const bool has_access =
      type == pb::RESERVATION_TYPE_NONE || (registrant != reservation.registrants().end() &&
                                            (registrant->is_holder() || !is_holder_only_type(type)));
  const bool can_write = has_access && attachment.mode() != pb::ATTACHMENT_MODE_READ_ONLY;
  if (attachment.can_write() && !can_write)
    attachment.set_access_generation(attachment.access_generation() + 1);
  attachment.set_can_write(can_write);
  attachment.set_can_read(has_access || !restricts_reads(type));
}

}  // namespace twinblock::manager
