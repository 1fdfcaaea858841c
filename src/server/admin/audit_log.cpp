#include "server/admin/audit_log.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "protocol/control_channel.h"
#include "server/admin/admin_json.h"

namespace twinblock {
namespace {

constexpr size_t kMaxQueuedBytes = 16 << 20;
// Nodes attach whether or not the log is blocked, and must leave space for the administrators' entries.
constexpr size_t kMaxQueuedBytesForAccessEvents = 12 << 20;
constexpr size_t kMaxLoggedRequestBytes = 64 << 10;
// A hung disk must not keep a fence from succeeding.
constexpr Duration kWriteTimeout = 5s;

// Returns the field that names the entry, or 0.
int find_command_field_number(const pb::AdminRequest& request) {
  if (request.command_case() != pb::AdminRequest::COMMAND_NOT_SET) return request.command_case();
  if (request.has_preempt_volume()) return pb::AdminRequest::kPreemptVolumeFieldNumber;
  if (request.has_attach_volume()) return pb::AdminRequest::kAttachVolumeFieldNumber;
  return request.has_preempt_reservation() ? pb::AdminRequest::kPreemptReservationFieldNumber : 0;
}

}  // namespace

AuditLog::AuditLog(UringEnvironment& environment, std::string path)
    : environment_(environment), path_(std::move(path)), tasks_(environment) {}

Status AuditLog::check_writable() const { return append_to_file(path_, ""); }

void AuditLog::append_entry(const PeerIdentity& peer, const pb::AdminRequest& request, const Status& result) {
  const int field_number = find_command_field_number(request);
  const bool is_access_event = field_number == pb::AdminRequest::kAttachVolumeFieldNumber ||
                               field_number == pb::AdminRequest::kPreemptReservationFieldNumber;
  if (queued_lines_.size() > (is_access_event ? kMaxQueuedBytesForAccessEvents : kMaxQueuedBytes)) {
    ++dropped_count_;
    return;
  }
  Json entry = {{"time", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))},
                {"principal", format_principal(peer)},
                {"serial", std::to_string(peer.certificate_serial)},
                {"result", get_error_name(result.get_code())}};
  if (const auto* command = pb::AdminRequest::descriptor()->FindFieldByNumber(field_number)) {
    entry["command"] = command->name();
    if (request.ByteSizeLong() <= kMaxLoggedRequestBytes)
      entry["arguments"] = convert_to_json(request)[command->name()];
  } else if (!result.is_ok()) {
    // A process with a revoked credential reconnects for as long as it runs.
    const auto suppressed_count = refusal_limiter_.admit_distinct_message(
        fmt::format("{} {} {}", format_principal(peer), peer.certificate_serial, result),
        environment_.get_time());
    if (!suppressed_count) return;
    if (*suppressed_count > 0) entry["suppressed_count"] = *suppressed_count;
  }
  if (!result.is_ok()) entry["message"] = result.get_message().substr(0, kMaxLoggedRequestBytes);
  queued_lines_ += format_json(entry) + "\n";
  if (tasks_.is_empty()) tasks_.spawn(write_queued_entries());
}

Task<> AuditLog::wait_for_entries() {
  if (tasks_.is_empty()) co_return;
  const uint64_t required_count = write_count_ + (queued_lines_.empty() ? 1 : 2);
  while (write_count_ < required_count && environment_.get_time() < write_start_time_ + kWriteTimeout)
    co_await write_completions_.wait(write_start_time_ + kWriteTimeout);
}

Task<> AuditLog::write_queued_entries() {
  while (!queued_lines_.empty()) {
    const std::string lines = std::exchange(queued_lines_, {});
    Status status;
    write_start_time_ = environment_.get_time();
    co_await environment_.run_blocking([&] { status = append_to_file(path_, lines); });
    ++write_count_;
    write_completions_.notify_all();
    if (status.is_ok()) continue;
    dropped_count_ += std::ranges::count(lines, '\n');
    spdlog::error("{}", status);
  }
}

}  // namespace twinblock
