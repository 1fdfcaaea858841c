#include "tools/cli/drive_hardware.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/nvme_ioctl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/files.h"

namespace twinblock {
namespace {

// NVMe Base Specification, "SMART / Health Information".
constexpr uint8_t kGetLogPageOpcode = 0x02;
constexpr uint32_t kHealthLogId = 0x02;
constexpr uint32_t kRetainAsynchronousEvent = 1 << 15;  // Another monitor may not have seen it yet.
constexpr uint32_t kAllNamespaces = 0xffffffff;
constexpr uint32_t kHealthLogBytes = 512;
constexpr size_t kPercentageUsedOffset = 5;
constexpr size_t kDataUnitsWrittenOffset = 48;
constexpr uint64_t kDataUnitBytes = 512'000;
constexpr size_t kSerialPageHeaderBytes = 4;  // Of the SCSI page "Unit Serial Number".

std::optional<std::string> read_attribute(const std::filesystem::path& path, size_t header_bytes = 0) {
  const Result<std::string> text = read_small_file(path);
  if (!text.is_ok() || text->size() <= header_bytes) return std::nullopt;
  return boost::trim_copy(text->substr(header_bytes));
}

void read_health_log(const std::string& disk_name, DriveHardware& hardware) {
  const FileDescriptor disk(open(("/dev/" + disk_name).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<std::byte, kHealthLogBytes> log{};
  nvme_admin_cmd command{.opcode = kGetLogPageOpcode,
                         .nsid = kAllNamespaces,
                         .addr = reinterpret_cast<uintptr_t>(log.data()),
                         .data_len = kHealthLogBytes,
                         .cdw10 = (kHealthLogBytes / 4 - 1) << 16 | kRetainAsynchronousEvent | kHealthLogId};
  if (!disk.is_valid() || ioctl(disk.get(), NVME_IOCTL_ADMIN_CMD, &command) != 0) return;
  hardware.wear_percent = std::to_integer<uint32_t>(log[kPercentageUsedOffset]);
  hardware.written_bytes =
      load_object<uint64_t>(ByteSpan(log).subspan(kDataUnitsWrittenOffset)) * kDataUnitBytes;
}

}  // namespace

Result<DriveHardware> read_drive_hardware(const std::string& path, bool reads_health_log) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_system_error(errno, "cannot inspect " + path);
  const dev_t device = S_ISBLK(status.st_mode) ? status.st_rdev : status.st_dev;
  std::error_code error;
  std::filesystem::path directory =
      std::filesystem::canonical(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
  DriveHardware hardware;
  if (error) return hardware;
  // An encrypted drive is a mapping of one device.
  const std::vector<std::filesystem::path> lower_devices(
      std::filesystem::directory_iterator(directory / "slaves", error), {});
  if (lower_devices.size() == 1) directory = std::filesystem::canonical(lower_devices.front(), error);
  if (is_existing_path(directory / "partition")) directory = directory.parent_path();
  hardware.model = read_attribute(directory / "device/model");
  hardware.serial_number = read_attribute(directory / "device/serial");
  if (!hardware.serial_number) hardware.serial_number = read_attribute(directory / "serial");
  if (!hardware.serial_number)
    hardware.serial_number = read_attribute(directory / "device/vpd_pg80", kSerialPageHeaderBytes);
  if (const std::string name = directory.filename(); reads_health_log && name.starts_with("nvme"))
    read_health_log(name, hardware);
  return hardware;
}

}  // namespace twinblock
