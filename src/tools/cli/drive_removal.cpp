#include "tools/cli/drive_removal.h"

#include "base/quoted_text.h"
#include "protocol/erasure_messages.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

constexpr Duration kErasurePollInterval = 100ms;
// Longer than a manager failover, or a restart of the target, which continues the erasure.
constexpr Duration kErasureSilenceTimeout = 30s;
constexpr const char* kErasureAdvice = "repeat the command to wait for it, or pass --keep-data";

const pb::DriveErasure* find_reported_erasure(const pb::ClusterStatus& status, const std::string& target_name,
                                              const std::string& drive_uuid) {
  const pb::TargetStatus* target = find_target_status(status, target_name);
  if (target == nullptr) return nullptr;
  const auto drive = std::ranges::find_if(target->drives(), [&](const pb::DriveStatus& candidate) {
    return candidate.uuid() == drive_uuid && candidate.has_erasure();
  });
  return drive == target->drives().end() ? nullptr : &drive->erasure();
}

}  // namespace

DriveRemoval::DriveRemoval(AdminSession& session, MaintenanceOptions options,
                           const std::vector<pb::DriveStatus>& drives)
    : session_(session), options_(std::move(options)) {
  if (!options_.drive.empty()) options_.drive = drives.front().uuid();
  for (const pb::DriveStatus& drive : drives) {
    if (has_own_uuid(drive)) drives_.push_back({drive});
  }
}

Status DriveRemoval::request_erasure(RemovedDrive& drive) {
  Status status = change_target(session_, {.target_name = options_.target_name, .drive = drive.status.uuid()},
                                pb::TARGET_ACTION_ERASE);
  if (status.is_ok()) {
    drive.status.mutable_erasure();
    return {};
  }
  // An earlier manager does not know the action, and the metadata lacks a drive that has never opened.
  constexpr std::array kRefusalCodes{ErrorCode::kBusy, ErrorCode::kUnsupportedVersion,
                                     ErrorCode::kInvalidArgument, ErrorCode::kNotFound};
  if (std::ranges::count(kRefusalCodes, status.get_code()) == 0) return status;
  drive.refusal = status;
  return {};
}

Status DriveRemoval::erase_drives() {
  if (!should_erase()) return {};
  for (RemovedDrive& drive : drives_) {
    if (!drive.status.has_erasure()) TWINBLOCK_RETURN_IF_ERROR(request_erasure(drive));
  }
  return wait_for_erasures();
}

Status DriveRemoval::wait_for_erasures() {
  const Environment& environment = session_.get_environment();
  const TimePoint deadline = options_.timeout ? environment.get_time() + *options_.timeout : kNoDeadline;
  TimePoint last_report_time = environment.get_time();
  for (ProgressBar progress("erasing");; session_.sleep_for(kErasurePollInterval)) {
    if (std::ranges::none_of(drives_, &RemovedDrive::is_being_erased)) return {};
    const Result<pb::ClusterStatus> status = session_.fetch_status();
    bool is_reported = status.is_ok();
    uint64_t erased_bytes = 0;
    uint64_t total_bytes = 0;
    for (RemovedDrive& drive : drives_) {
      if (status.is_ok() && drive.is_being_erased()) {
        const pb::DriveErasure* erasure =
            find_reported_erasure(*status, options_.target_name, drive.status.uuid());
        if (erasure != nullptr) *drive.status.mutable_erasure() = *erasure;
        is_reported &= erasure != nullptr;
      }
      erased_bytes += drive.status.erasure().erased_bytes();
      total_bytes += drive.status.erasure().total_bytes();
    }
    if (std::ranges::none_of(drives_, &RemovedDrive::is_being_erased)) return {};
    const TimePoint now = environment.get_time();
    if (is_reported) last_report_time = now;
    if (now - last_report_time >= kErasureSilenceTimeout) {
      return make_error(ErrorCode::kUnavailable,
                        "{} no longer reports its erasure, which continues when it runs again; {}",
                        options_.target_name, kErasureAdvice);
    }
    if (now >= deadline)
      return make_error(ErrorCode::kTimeout, "timed out: the erasure continues; {}", kErasureAdvice);
    progress.update_progress(
        static_cast<double>(erased_bytes) / static_cast<double>(std::max<uint64_t>(total_bytes, 1)),
        fmt::format("{} of {} MiB", erased_bytes >> 20, total_bytes >> 20));
  }
}

bool DriveRemoval::has_started_erasure() const {
  return std::ranges::any_of(drives_, [](const RemovedDrive& drive) { return drive.status.has_erasure(); });
}

Status DriveRemoval::remove_from_metadata() {
  return change_target(session_, options_, pb::TARGET_ACTION_REMOVE);
}

void DriveRemoval::record_destroyed_key() { drives_.front().status.mutable_erasure()->set_is_complete(true); }

std::string DriveRemoval::explain_remaining_data(const RemovedDrive& drive) const {
  const auto explain = [&](std::string_view cause) {
    return describe_omitted_erasure(drive.status.path(), options_.target_name, cause);
  };
  if (const std::string& error = drive.status.erasure().error_message(); !error.empty())
    return explain(fmt::format("its erasure has failed: {}", quote_text(error)));
  if (drive.status.has_erasure()) return explain("its erasure is incomplete");
  if (options_.keeps_data) return explain("the command has --keep-data");
  if (options_.is_assumed_lost) return explain("it was only assumed lost");
  if (!drive.status.luks_uuid().empty())
    return explain("its key is kept (see `twinblock drive destroy-key`)");
  if (drive.refusal.get_code() == ErrorCode::kInvalidArgument)
    return explain("the leading manager runs a release before 1.4.0");
  if (!drive.refusal.is_ok()) return std::string(drive.refusal.get_message());
  return explain("no running target has it open");
}

void DriveRemoval::print_result(const GlobalOptions& global, std::string message) const {
  nlohmann::ordered_json entries = nlohmann::ordered_json::array();
  std::vector<std::string> lines{std::move(message)};
  for (const RemovedDrive& drive : drives_) {
    const pb::DriveStatus& status = drive.status;
    entries.push_back({{"uuid", status.uuid()}, {"path", status.path()}, {"is_erased", drive.is_erased()}});
    lines.push_back(drive.is_erased()
                        ? fmt::format("drive {} is erased", quote_text(status.path()))
                        : fmt::format("{}; {}", explain_remaining_data(drive), kRemainingDataRemark));
  }
  if (global.is_json)
    return print_json({{"message", fmt::to_string(fmt::join(lines, "; "))}, {"drives", std::move(entries)}});
  for (const std::string& line : lines) print_message(global, line);
}

}  // namespace twinblock
