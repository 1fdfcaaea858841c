// The checks that precede the destruction of a drive's content by `drive format` or `drive erase`.
#pragma once

#include "config/process_config.h"
#include "platform/uring/uring_environment.h"
#include "tools/cli/command.h"

namespace twinblock {

// Refuses to destroy a drive that is in use, or that may hold a last in_sync copy. Otherwise prints what is
// destroyed.
Status check_overwrite(UringEnvironment& environment, Drive& drive, const TargetConfig& config,
                       bool skips_last_copy_check, const GlobalOptions& global);
// Fails with kAlreadyExists unless the drive is blank or completely erased. It needs no manager.
Status check_unused(UringEnvironment& environment, Drive& drive, const TargetConfig& config);

}  // namespace twinblock
