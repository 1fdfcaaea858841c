#include "frontend/daemon/pending_attachment.h"

#include "base/check.h"

namespace twinblock {
namespace {

// The timeout is counted in intervals, so that a pause of this process takes only one.
constexpr Duration kTimeoutInterval = 250ms;

Task<Status> return_success() { co_return {}; }

}  // namespace

PendingAttachment::PendingAttachment(Environment& environment, const pb::ExportRecord& record)
    : environment_(environment),
      saved_id_(AttachmentId{record.attachment_id()}),
      mode_(record.mode()),
      io_timeout_(decode_io_timeout(record.io_timeout_ms())),
      saved_access_generation_(record.access_generation()) {
  pb::VolumeRecord& volume = *saved_state_.mutable_volume();
  volume.set_name(record.volume_name());
  volume.set_volume_id(record.volume_id());
  volume.set_uuid(record.volume_uuid());
  volume.set_size_bytes(record.volume_size_bytes());
  saved_state_.set_total_attachment_count(2);  // F5: an unknown state counts as another attachment.
}

void PendingAttachment::resolve(std::unique_ptr<Attachment> attachment) {
  TWINBLOCK_CHECK(resolved_ == nullptr);
  resolved_ = std::move(attachment);
  running_time_offset_ = environment_.get_time() - resolved_->get_running_time(environment_);
  resolved_->set_change_callback([this] {
    if (change_callback_) change_callback_();
  });
  if (is_detaching_) resolved_->begin_detach();
  if (is_aborted_) resolved_->abort_io();
  if (change_callback_) change_callback_();
  state_changes_.notify_all();
}

void PendingAttachment::abort_io() {
  is_aborted_ = true;
  if (resolved_) resolved_->abort_io();
  state_changes_.notify_all();
}

void PendingAttachment::begin_detach() {
  is_detaching_ = true;
  if (resolved_) resolved_->begin_detach();
}

Task<Status> PendingAttachment::detach() { return resolved_ ? resolved_->detach() : return_success(); }

Task<Status> PendingAttachment::flush() { return resolved_ ? resolved_->flush() : return_success(); }

Task<Status> PendingAttachment::wait_for_resolution(Access access) {
  for (Duration elapsed{}; resolved_ == nullptr; elapsed += kTimeoutInterval) {
    if (is_aborted_) co_return ErrorCode::kFenced;
    if (elapsed >= get_expiry_delay(io_timeout_)) co_return ErrorCode::kTimeout;
    co_await state_changes_.wait(environment_.get_time() + kTimeoutInterval);
  }
  // F4: a write is bound to the access generation at its start.
  if (access == Access::kWrite && resolved_->get_access_generation() != saved_access_generation_)
    co_return ErrorCode::kReservationConflict;
  co_return {};
}

template <typename Value, typename Operation, typename... Buffers>
Task<Value> PendingAttachment::run_after_resolution(Access access, Operation operation, Buffers... inputs) {
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await wait_for_resolution(access));
  co_return co_await operation(ByteSpan(inputs)...);
}

template <typename Value, typename Operation, typename... Spans>
Task<Value> PendingAttachment::run_operation(Access access, Operation operation, Spans... inputs) {
  if (resolved_) return operation(inputs...);
  return run_after_resolution<Value>(access, std::move(operation), Buffer(inputs)...);
}

Task<Status> PendingAttachment::read(uint64_t offset_bytes, MutableByteSpan data) {
  return run_operation<Status>(Access::kRead, [=, this] { return resolved_->read(offset_bytes, data); });
}

Task<Status> PendingAttachment::write(uint64_t offset_bytes, ByteSpan data, WriteOptions options) {
  const auto operation = [=, this](ByteSpan input) { return resolved_->write(offset_bytes, input, options); };
  return run_operation<Status>(Access::kWrite, operation, data);
}

Task<Status> PendingAttachment::write_zeroes(uint64_t offset_bytes, uint64_t size_bytes,
                                             WriteOptions options) {
  return run_operation<Status>(
      Access::kWrite, [=, this] { return resolved_->write_zeroes(offset_bytes, size_bytes, options); });
}

Task<Status> PendingAttachment::compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                                  WriteOptions options) {
  const auto operation = [=, this](ByteSpan expected_input, ByteSpan input) {
    return resolved_->compare_and_write(offset_bytes, expected_input, input, options);
  };
  return run_operation<Status>(Access::kWrite, operation, expected, data);
}

Task<Status> PendingAttachment::compare_and_exchange(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                                     MutableByteSpan current, WriteOptions options) {
  const auto operation = [=, this](ByteSpan expected_input, ByteSpan input) {
    return resolved_->compare_and_exchange(offset_bytes, expected_input, input, current, options);
  };
  return run_operation<Status>(Access::kWrite, operation, expected, data);
}

Task<Status> PendingAttachment::check_attachment() {
  return run_operation<Status>(Access::kRead, [this] { return resolved_->check_attachment(); });
}

Task<Result<BlockStatus>> PendingAttachment::get_block_status(ByteRange range) {
  return run_operation<Result<BlockStatus>>(Access::kRead,
                                            [=, this] { return resolved_->get_block_status(range); });
}

Task<Result<pb::Reservation>> PendingAttachment::change_reservation(pb::ReservationRequest request) {
  return run_operation<Result<pb::Reservation>>(Access::kRead,
                                                [=, this] { return resolved_->change_reservation(request); });
}

Task<Result<pb::Reservation>> PendingAttachment::change_approved_reservation(pb::ReservationRequest request,
                                                                             ReservationApproval approve) {
  return run_operation<Result<pb::Reservation>>(
      Access::kRead, [=, this] { return resolved_->change_approved_reservation(request, approve); });
}

}  // namespace twinblock
