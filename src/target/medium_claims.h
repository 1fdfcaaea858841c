// Keeps one process from opening a medium twice. The kernel's locks cover one device node, but a multipath
// drive has several, and two stores on one medium overwrite each other's log.
//
// A clone has the same content as a second path. Only a write tells them apart, so each drive receives a
// random nonce before its store opens, and a drive that has the nonce of an open one is refused.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/drive.h"
#include "io/environment.h"
#include "io/host_locks.h"
#include "store/block_store.h"
#include "target/leased_drive.h"

namespace twinblock {

// Shared by the shards of a target, and thread-safe.
class MediumClaims {
 public:
  // Excludes other openings of drives with one UUID. It must not outlive its MediumClaims.
  using UuidLock = std::shared_ptr<void>;

  struct HolderCheck {
    Status status;
    bool may_be_own_lease = false;  // Nothing on the drive names the holder, or excludes this target.
  };

  explicit MediumClaims(HostLocks& host_locks) : host_locks_(host_locks) {}

  // The empty UUID stands for all blank drives.
  Task<UuidLock> lock_uuid(Environment& environment, std::string drive_uuid);
  // Fails with kBusy if a target with another name, on another host, may hold the lease. It writes nothing.
  Task<HolderCheck> check_remote_holder(Environment& environment, Drive& drive, std::string drive_uuid,
                                        std::string target_name, StoreOptions store_options);
  // Fails with kAlreadyExists if this or another process has claimed the medium of `drive`. Wraps `drive` in
  // a LeasedDrive, and returns that.
  Task<Result<LeasedDrive*>> claim_medium(Environment& environment, std::unique_ptr<Drive>& drive,
                                          std::string drive_uuid, std::string target_name,
                                          NoSpaceCallback on_no_space);
  void release_medium(const Drive& drive);
  bool was_uuid_claimed(const std::string& drive_uuid);

 private:
  struct Claim {
    const Drive* drive = nullptr;
    std::string path;
    std::string drive_uuid;
    std::optional<uint64_t> nonce;  // Empty if the drive has refused the write.
  };

  std::vector<Claim> list_claims(const std::string& drive_uuid);
  bool try_lock_uuid(const std::string& drive_uuid);

  HostLocks& host_locks_;
  std::mutex mutex_;
  std::set<std::string> locked_uuids_;
  std::set<std::string> claimed_uuids_;  // Released ones included.
  std::vector<Claim> claims_;
};

}  // namespace twinblock
