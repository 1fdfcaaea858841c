#include "platform/uring/hardware_ids.h"

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "base/checksum.h"

namespace twinblock {
namespace {

constexpr std::string_view kPermanentAddressType = "0";  // NET_ADDR_PERM
constexpr std::string_view kLuksPrefix = "CRYPT-LUKS2-";
constexpr size_t kUuidDigitCount = 32;

// Empty if the attribute is absent or unreadable.
std::string read_attribute(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

// The block device itself, or the one that has the file.
std::filesystem::path get_device_directory(const struct statx& status,
                                           const std::filesystem::path& sysfs_directory) {
  const bool is_block_device = S_ISBLK(status.stx_mode);
  return sysfs_directory / fmt::format("dev/block/{}:{}",
                                       is_block_device ? status.stx_rdev_major : status.stx_dev_major,
                                       is_block_device ? status.stx_rdev_minor : status.stx_dev_minor);
}

// Device numbers are omitted, because a reboot can change them.
std::string describe_device(std::filesystem::path directory) {
  std::string description = read_attribute(directory / "partition");
  if (!description.empty()) directory /= "..";
  for (const char* name : {"wwid", "device/wwid", "serial", "dm/uuid"})
    description += '/' + read_attribute(directory / name);
  return description;
}

std::optional<uint32_t> compute_backing_medium_id(const std::filesystem::path& directory) {
  if (!read_attribute(directory / "dm/uuid").starts_with("CRYPT-")) return std::nullopt;
  std::error_code error;
  const std::filesystem::directory_iterator backing_device(directory / "slaves", error);
  if (backing_device == std::filesystem::directory_iterator()) return std::nullopt;
  return compute_crc32c(to_bytes(describe_device(backing_device->path())));
}

// libcryptsetup names a mapping CRYPT-LUKS2-<the UUID without hyphens>-<name>.
std::string read_luks_uuid(const std::filesystem::path& directory) {
  const std::string mapping_uuid = read_attribute(directory / "dm/uuid");
  if (!mapping_uuid.starts_with(kLuksPrefix) || mapping_uuid.size() < kLuksPrefix.size() + kUuidDigitCount)
    return {};
  std::string uuid = mapping_uuid.substr(kLuksPrefix.size(), kUuidDigitCount);
  if (uuid.find_first_not_of("0123456789abcdef") != std::string::npos) return {};
  for (const size_t hyphen_index : {8, 13, 18, 23}) uuid.insert(hyphen_index, 1, '-');
  return uuid;
}

std::string describe_medium(const struct statx& status, const std::filesystem::path& directory) {
  std::string description = describe_device(directory);
  if (S_ISBLK(status.stx_mode)) return description;
  description += fmt::format("/{}", status.stx_ino);
  if ((status.stx_mask & STATX_BTIME) != 0)
    description += fmt::format("/{}.{}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return description;
}

// A clone of a virtual machine copies /etc/machine-id, and only root can read the DMI UUID.
std::string describe_host(const std::filesystem::path& sysfs_directory) {
  std::set<std::string> addresses;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(sysfs_directory / "class/net", error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const bool is_permanent = read_attribute(entry->path() / "addr_assign_type") == kPermanentAddressType;
    // A bond replaces the addresses of its members.
    const std::string address =
        read_attribute(entry->path() / (is_permanent ? "address" : "bonding_slave/perm_hwaddr"));
    if (!address.empty() && std::filesystem::exists(entry->path() / "device", error))
      addresses.insert(address);
  }
  return addresses.empty() ? std::string() : *addresses.begin();
}

}  // namespace

HardwareIds read_hardware_ids(const struct statx& status, const std::filesystem::path& sysfs_directory) {
  const std::filesystem::path directory = get_device_directory(status, sysfs_directory);
  return {.medium_id = compute_crc32c(to_bytes(describe_medium(status, directory))),
          .host_id = compute_crc32c(to_bytes(describe_host(sysfs_directory))),
          .backing_medium_id = compute_backing_medium_id(directory),
          .luks_uuid = read_luks_uuid(directory)};
}

bool has_device_id(const struct statx& status, const std::filesystem::path& sysfs_directory) {
  const std::string description = describe_device(get_device_directory(status, sysfs_directory));
  // The number of a partition precedes the identifiers.
  return description.find_first_not_of("/ ", description.find('/')) != std::string::npos;
}

}  // namespace twinblock
