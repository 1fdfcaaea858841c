#pragma once

#include <string>

#include "base/status.h"

namespace twinblock {

// Durably erases every file system, RAID and partition table signature, so that no other software claims the
// drive. Precondition: the caller has the drive open exclusively.
Status erase_signatures(const std::string& path);

}  // namespace twinblock
