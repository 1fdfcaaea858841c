#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "io/drive.h"

namespace twinblock {

// The medium id covers the WWID and serial number of the device, and the inode and birth time of a file. The
// host id covers the lowest permanent MAC address. Identifiers that the system lacks are skipped.
HardwareIds read_hardware_ids(const struct statx& status, const std::filesystem::path& sysfs_directory);
// Whether the block device has an identifier that tells it from a copy.
bool has_device_id(const struct statx& status, const std::filesystem::path& sysfs_directory);

}  // namespace twinblock
