// The lease of a drive, for the commands that run beside its target.
#pragma once

#include "config/process_config.h"
#include "platform/uring/uring_environment.h"
#include "tools/cli/drive_encryption.h"

namespace twinblock {

// Reads the LUKS2 header. A transient fault can hide it, so this also tries the keys of this server on the
// payload.
std::optional<LuksHeader> identify_encrypted_drive(UringEnvironment& environment, Drive& device,
                                                   const TargetConfig& config);
// For a device without a readable superblock or header, which may be an encrypted drive of another server.
// Fails if a running target has its lease. It can overwrite one block, so it must be the last check before a
// format.
Status check_no_encrypted_owner(UringEnvironment& environment, Drive& device);

// Fails unless the lease is released, or its holder is known to have exited.
Status check_lease_ended(UringEnvironment& environment, Drive& drive, const TargetConfig& config);
// The same for the drive inside an encrypted `device`, which must not be a second path to a listed drive
// either. Without the key, only release_drive_lease() or this server's destruction of the key ends the lease.
Status check_encrypted_lease_ended(UringEnvironment& environment, Drive& device, const LuksHeader& header,
                                   const TargetConfig& config);
// Takes the operator's statement that the holder has stopped. Fails if it still renews the lease.
Status release_drive_lease(const TargetConfig& config, const std::string& path);

}  // namespace twinblock
