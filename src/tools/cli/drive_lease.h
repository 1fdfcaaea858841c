// The lease of a drive, for the commands that run beside its target.
#pragma once

#include "config/process_config.h"
#include "platform/uring/uring_environment.h"
#include "tools/cli/drive_encryption.h"

namespace twinblock {

// Fails unless the lease is released, or its holder is known to have exited.
Status check_lease_ended(UringEnvironment& environment, Drive& drive, const TargetConfig& config);
// The same for the drive inside an encrypted `device`, which must not be a second path to a listed drive
// either. Without the key, only release_drive_lease() or this server's destruction of the key ends the lease.
Status check_encrypted_lease_ended(UringEnvironment& environment, Drive& device, const LuksHeader& header,
                                   const TargetConfig& config);
// Takes the operator's statement that the holder has stopped. Fails if it still renews the lease.
Status release_drive_lease(const TargetConfig& config, const std::string& path);

}  // namespace twinblock
