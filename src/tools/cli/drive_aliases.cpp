#include "tools/cli/drive_aliases.h"

#include <filesystem>

#include "io/task_scope.h"
#include "platform/uring/admin_environment.h"
#include "store/erasure.h"
#include "store/medium_nonce.h"

namespace twinblock {
namespace {

// A listed drive may be hung, and is then the reason for the command.
constexpr Duration kDriveProbeTimeout = 5s;
constexpr Duration kProbePollInterval = 1ms;

Task<> probe_path(UringEnvironment& environment, std::string path, uint64_t expected_nonce,
                  std::string& alias_path) {
  const auto drive = environment.open_drive(path, {.is_read_only = true});
  if (!drive.is_ok()) co_return;
  const Result<uint64_t> nonce = co_await read_nonce(**drive, NonceSlot::kFormatCommand);
  if (nonce.is_ok() && *nonce == expected_nonce) alias_path = std::move(path);
}

Task<> store_identity(Drive& drive, ErasedDrive erased_drive, Result<DriveIdentity>& identity) {
  identity = co_await read_drive_identity(drive);
  if (identity.is_ok() || erased_drive == ErasedDrive::kIgnore) co_return;
  if (const std::optional<ErasureMarker> marker = co_await read_erasure_marker(drive))
    identity = marker->identity;
}

Task<> wait_for_probes(Environment& environment, const TaskScope& probes) {
  const TimePoint deadline = environment.get_time() + kDriveProbeTimeout;
  while (!probes.is_empty() && environment.get_time() < deadline)
    co_await sleep_for(environment, kProbePollInterval);
}

Task<Result<DriveIdentity>> read_identity_with_timeout(Environment& environment, Drive& drive,
                                                       ErasedDrive erased_drive) {
  Result<DriveIdentity> identity = make_error(ErrorCode::kTimeout, "{} is hung", drive.get_path());
  TaskScope probes(environment);
  probes.spawn(store_identity(drive, erased_drive, identity));
  co_await wait_for_probes(environment, probes);
  co_return identity;
}

}  // namespace

std::string normalize_path(const std::string& path) {
  std::error_code error;
  return std::filesystem::absolute(path, error).lexically_normal();
}

bool is_same_drive(const std::string& left_path, const std::string& right_path) {
  std::error_code error;
  return std::filesystem::weakly_canonical(normalize_path(left_path), error) ==
         std::filesystem::weakly_canonical(normalize_path(right_path), error);
}

Result<DriveIdentity> probe_drive_identity(const std::string& path, ErasedDrive erased_drive) {
  const auto environment = create_admin_environment();
  if (!environment.is_ok()) return environment.get_status();
  const auto drive = (*environment)->open_drive(path, {.is_read_only = true});
  if (!drive.is_ok()) return drive.get_status();
  return run_task(**environment, read_identity_with_timeout(**environment, **drive, erased_drive));
}

Task<Status> check_no_listed_alias(UringEnvironment& environment, Drive& drive,
                                   std::vector<std::string> listed_paths) {
  if (!(co_await read_drive_identity(drive)).is_ok()) co_return Status();
  const uint64_t nonce = environment.get_random()();
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await write_nonce(drive, NonceSlot::kFormatCommand, nonce));
  std::string alias_path;
  TaskScope probes(environment);
  for (const std::string& path : listed_paths) {
    std::error_code error;
    if (std::filesystem::canonical(path, error) != std::filesystem::canonical(drive.get_path(), error))
      probes.spawn(probe_path(environment, path, nonce, alias_path));
  }
  co_await wait_for_probes(environment, probes);
  if (alias_path.empty()) co_return Status();
  co_return make_error(ErrorCode::kBusy, "{} is a second path to {}, which the target lists in `drives`",
                       drive.get_path(), alias_path);
}

}  // namespace twinblock
