// Who holds the lease of a drive, as its medium tells without a write. See LeasedDrive.
#pragma once

#include <optional>

#include "io/drive.h"
#include "io/host_locks.h"

namespace twinblock {

// The label of a lease's nonce is the name of its target, or this after a clean close. Release 1.1.0 stored
// no label, and released no lease.
constexpr std::string_view kReleasedLeaseLabel = "(released)";

// The upper half of a lease's nonce. Processes that cannot see each other's locks get different ids.
uint32_t compute_lease_owner_id(std::string_view target_name, const Drive& drive,
                                const HostLocks& host_locks);

struct LeaseHolder {
  std::string target_name;  // Empty if it is unknown.
  bool is_local = false;    // It has used the host locks that the caller sees.
  bool has_host_lock = false;

  // Silence proves nothing, because a process can stall for any time.
  bool has_exited() const { return is_local && !has_host_lock; }
  std::string describe_target() const;
};

// Returns nothing if the lease is released, was never taken, or is unreadable. A lease without a label is
// local only if `own_target_name` has taken it.
Task<std::optional<LeaseHolder>> read_lease_holder(Drive& drive, HostLocks& host_locks,
                                                   std::string own_target_name);

}  // namespace twinblock
