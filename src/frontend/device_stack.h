// The block devices that are built on another, as sysfs shows them. Names are those under /sys/class/block.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinblock {

// Returns the first line, which is empty if there is no such file.
std::string read_attribute(const std::filesystem::path& path);
// Empty if there is no such directory.
std::vector<std::string> list_entry_names(const std::filesystem::path& directory);

// Those on the device or its partitions, as of `mount -o offset=N`. They do not claim the device.
std::vector<std::string> list_loop_devices(const std::string& device_name);
// Writes the dirty data of the device, of its partitions and of the devices on them, and of their file
// systems in any mount namespace. Unlike sync(), it waits for no unrelated file system. Call it in the device
// helper.
Status flush_device_stack(const std::string& device_name);

}  // namespace twinblock
