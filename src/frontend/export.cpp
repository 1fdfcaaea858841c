#include "frontend/export.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/simulation_hooks.h"
#include "frontend/resend/export_session.h"

namespace twinblock {
namespace {

Task<Status> complete_with(Status status) { co_return status; }

}  // namespace

Export::Export(Environment& environment, std::string name, std::unique_ptr<Attachment> attachment,
               uint64_t instance_id, std::unique_ptr<WriteRecordStorage> storage)
    : environment_(environment),
      name_(std::move(name)),
      attachment_(std::move(attachment)),
      instance_id_(instance_id),
      reported_size_bytes_(get_size_bytes()),
      gate_(environment, *attachment_),
      resend_records_(environment, *attachment_, gate_, std::move(storage)) {
  attachment_->set_change_callback([this] { handle_attachment_change(); });
  handle_attachment_change();
}

void Export::handle_attachment_change() {
  if (attachment_->is_fenced()) fail("the attachment was fenced");
  for (AutoUnlinkHook& session : sessions_)
    static_cast<ExportSession&>(session).get_transport().check_access();
  const uint32_t generation = attachment_->get_access_generation();
  if (std::exchange(reported_access_generation_, generation) != generation && access_callback_)
    access_callback_();
  if (std::exchange(reported_size_bytes_, get_size_bytes()) != get_size_bytes() && resize_callback_) {
    resize_callback_();
  }
}

Status Export::mark_selected_as_default() {
  if (std::exchange(was_selected_as_default_, true) || !default_name_callbacks_.save_selection) return {};
  Status status = default_name_callbacks_.save_selection();
  was_selected_as_default_ = status.is_ok();
  return status;
}

Status Export::record_relay() {
  if (!relay_callback_ || !status_.is_ok()) return {};
  TWINBLOCK_RETURN_IF_ERROR(relay_callback_());
  relay_callback_ = nullptr;
  return {};
}

bool Export::poll_relay_durability() {
  if (relay_durability_check_ && status_.is_ok() && !relay_callback_ && relay_durability_check_())
    relay_durability_check_ = nullptr;
  return !relay_durability_check_ || !status_.is_ok();
}

bool Export::has_possible_relay() const {
  return std::ranges::any_of(sessions_, [](const AutoUnlinkHook& session) {
    return static_cast<const ExportSession&>(session).may_be_relay();
  });
}

void Export::fail(std::string_view cause) {
  if (!status_.is_ok()) return;
  has_failed_ = true;
  stop_io(cause);
  spdlog::error("export {} fails all IO until it is attached again: {}", get_name(), cause);
  if (failure_callback_) failure_callback_();
}

void Export::close() {
  attachment_->begin_detach();
  if (status_.is_ok()) stop_io("the volume was detached");
}

void Export::stop_io(std::string_view cause) {
  status_ = Status(ErrorCode::kFenced, std::string(cause));
  resend_records_.get_client_processes().stop_polling();
  if (is_rule_enabled(ProtocolRule::kF4AbortOnFailure)) attachment_->abort_io();
}

void Export::record_writer(uint32_t client_id) {
  if (std::exchange(last_writer_id_, client_id).value_or(client_id) != client_id)
    writer_change_time_ = environment_.get_time();
}

const Status& Export::admit_request() {
  if (has_failed_) attachment_->record_refused_request(status_);
  return status_;
}

bool Export::has_write_conflict() const {
  const auto& records = attachment_->get_volume_state().attachments();
  const auto record =
      std::ranges::find(records, to_integer(attachment_->get_id()), &pb::AttachmentRecord::attachment_id);
  return record != records.end() && !record->can_write() && !is_read_only();
}

Status Export::check_range(uint64_t offset_bytes, uint64_t size_bytes) const {
  if ((offset_bytes | size_bytes) % kSectorSize != 0) return ErrorCode::kInvalidArgument;
  const uint64_t volume_size_bytes = get_size_bytes();
  if (offset_bytes > volume_size_bytes || size_bytes > volume_size_bytes - offset_bytes) {
    return ErrorCode::kOutOfRange;
  }
  return {};
}

Task<Status> Export::flush() { return status_.is_ok() ? attachment_->flush() : complete_with(status_); }

Task<Result<pb::Reservation>> Export::change_reservation(pb::ReservationRequest request,
                                                         ReservationApproval approve) {
  if (!status_.is_ok()) co_return status_;
  if (approve)
    co_return co_await attachment_->change_approved_reservation(std::move(request), std::move(approve));
  co_return co_await attachment_->change_reservation(std::move(request));
}

Task<Status> Export::refresh_volume_state(Duration timeout) {
  return state_query_.refresh_state(state_query_.get_start_time() + timeout);
}

Task<Status> Export::confirm_attachment() {
  return state_query_.refresh_state(environment_.get_time() + kConfirmationTimeout);
}

Task<Status> Export::detach() {
  TWINBLOCK_CHECK(!status_.is_ok());
  const Status status = co_await attachment_->detach();
  co_return status.get_code() == ErrorCode::kFenced ? Status() : status;
}

std::shared_ptr<Export> find_working_export(const ExportTable& exports, std::string_view name) {
  const auto found = exports.find(name);
  return found != exports.end() && found->second->get_status().is_ok() ? found->second : nullptr;
}

}  // namespace twinblock
