#include "tools/cli/drive_lease.h"

#include "platform/uring/admin_environment.h"
#include "server/process/process_support.h"
#include "server/target_process/counter_files.h"
#include "server/target_process/directory_locks.h"
#include "store/block_store.h"
#include "store/medium_nonce.h"
#include "target/lease_holder.h"
#include "target/leased_drive.h"

namespace twinblock {

Status check_lease_ended(UringEnvironment& environment, Drive& drive, const TargetConfig& config) {
  DirectoryLocks host_locks;
  host_locks.open_directory(get_counter_directory());
  const std::optional<LeaseHolder> holder =
      run_task(environment, read_lease_holder(drive, host_locks, config.cluster.credential.identity.name));
  if (holder && !holder->has_exited()) {
    return make_error(ErrorCode::kBusy,
                      "{0} has the lease of {1}, which may still use it through another path; stop that "
                      "target. If it has crashed, or this is a copy of its drive, run `twinblock drive "
                      "release-lease {0}`",
                      drive.get_path(), holder->describe_target());
  }
  return run_task(environment, check_no_lease(environment, drive));
}

Status release_drive_lease(const TargetConfig& config, const std::string& path) {
  const auto environment = create_admin_environment();
  if (!environment.is_ok()) return environment.get_status();
  const auto drive = (*environment)->open_drive(path, {.is_buffered = config.is_buffered});
  if (!drive.is_ok()) return drive.get_status();
  DirectoryLocks no_locks;
  // Any other content is not written.
  if (!run_task(**environment, read_lease_holder(**drive, no_locks, ""))) return {};
  TWINBLOCK_RETURN_IF_ERROR(run_task(**environment, check_no_lease(**environment, **drive)));
  // With another nonce, a holder that was only paused fails the drive when it continues.
  const uint64_t nonce = (*environment)->get_random()() | 1;
  return run_task(**environment, write_nonce(**drive, NonceSlot::kTarget, nonce, kReleasedLeaseLabel));
}

}  // namespace twinblock
