#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"

namespace twinblock {

// A field is absent if the device does not report it.
struct DriveHardware {
  std::optional<std::string> model;
  std::optional<std::string> serial_number;
  // From the health log of an NVMe drive, which only root can read.
  std::optional<uint32_t> wear_percent;  // Of the rated endurance; can exceed 100.
  std::optional<uint64_t> written_bytes;
};

// Describes the disk that has the block device, partition or file `path`. Only the health log needs a command
// to the device, which blocks while that is hung.
Result<DriveHardware> read_drive_hardware(const std::string& path, bool reads_health_log);

}  // namespace twinblock
