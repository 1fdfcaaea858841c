// The device-mapper devices of encrypted drives. Nothing here reads a device, which may be hung.
#pragma once

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace twinblock {

constexpr std::string_view kMappingDirectory = "/dev/mapper/";
constexpr std::string_view kMappingPrefix = "twinblock-";

std::string get_mapping_name(const std::string& mapped_path);
// /dev/mapper/twinblock-NAME, after the last component of `device_path`. An `ordinal` above 1 is appended.
std::string make_mapped_path(const std::string& device_path, int ordinal);
// The /dev/mapper/twinblock-NAME that `path` is or links to, even while that mapping does not exist.
std::optional<std::string> resolve_mapped_path(const std::string& path);

// Whether the mapping exists and its backing device is `device_path`.
bool is_mapping_of(const std::string& mapped_path, const std::string& device_path);
// Precondition: the mapping exists.
bool has_backing_device(const std::string& mapped_path);
// Opens the block device exclusively, as a target does. Waits briefly for a holder that is closing it.
Result<FileDescriptor> claim_device(const std::string& path, int access_mode);

enum class MappingRemoval : uint8_t { kImmediate, kAtLastClose };
// kImmediate fails with kBusy if the mapping stays open.
Status remove_mapping(const std::string& mapped_path, MappingRemoval removal);

}  // namespace twinblock
