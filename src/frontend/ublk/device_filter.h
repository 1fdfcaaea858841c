#pragma once

#include "base/file_descriptor.h"
#include "base/status.h"

namespace twinblock {

// Until the result is closed, this process can open no block device, not even from within the kernel. Other
// processes are not affected. It needs CAP_SYS_ADMIN, cgroup v2 at /sys/fs/cgroup and Linux 6.10.
Result<FileDescriptor> deny_block_devices();

}  // namespace twinblock
