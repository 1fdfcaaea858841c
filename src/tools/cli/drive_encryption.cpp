#include "tools/cli/drive_encryption.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <libcryptsetup.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/ids.h"
#include "platform/uring/hardware_ids.h"
#include "server/process/server_process.h"
#include "tools/cli/drive_aliases.h"
#include "tools/cli/drive_mappings.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

constexpr const char* kDeviceIdDirectory = "/dev/disk/by-id";
constexpr const char* kDeviceUuidDirectory = "/dev/disk/by-uuid";
constexpr const char* kDevicePathFileName = "device";
constexpr const char* kMediumIdFileName = "medium-id";
constexpr Duration kDevicePollInterval = 1s;
constexpr uint64_t kZeroingStepBytes = 1 << 30;  // A signal interrupts no single request.
constexpr size_t kKeyBytes = 64;                 // AES-256-XTS.
// The work queues of dm-crypt would add a thread switch to each request.
constexpr uint32_t kActivationFlags =
    CRYPT_ACTIVATE_ALLOW_DISCARDS | CRYPT_ACTIVATE_NO_READ_WORKQUEUE | CRYPT_ACTIVATE_NO_WRITE_WORKQUEUE;

using CryptDevice = std::unique_ptr<crypt_device, decltype(&crypt_free)>;

// The last error message of libcryptsetup, which would otherwise print to standard output too.
std::string& get_library_error() {
  static std::string message;
  return message;
}

void store_library_error(int level, const char* message, void* /*context*/) {
  if (level == CRYPT_LOG_ERROR) get_library_error() = boost::trim_copy(std::string(message));
}

// A search of all devices would wait for one that is hung.
std::string get_device_link(const std::string& luks_uuid) {
  return fmt::format("{}/{}", kDeviceUuidDirectory, luks_uuid);
}

// Prefers a name that a renumbering of the devices does not change.
std::string find_stable_path(const std::string& device_path) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(device_path, error);
  if (path.parent_path() == kDeviceIdDirectory) return path;
  const std::filesystem::path device = std::filesystem::canonical(path, error);
  for (const auto& link : std::filesystem::directory_iterator(kDeviceIdDirectory, error)) {
    if (std::filesystem::canonical(link, error) == device) return link.path();
  }
  return path.parent_path() == kDeviceUuidDirectory ? device : path;
}

// Empty if `path` does not exist. It can block on a hung device.
std::optional<HardwareIds> find_hardware_ids(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS, &status) != 0) return std::nullopt;
  return read_hardware_ids(status, "/sys");
}

bool is_readable(const std::string& path) {
  const FileDescriptor device(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  Buffer block(kBlockSize);
  return device.is_valid() && read(device.get(), block.data(), block.size()) > 0;
}

// libcryptsetup returns a negative error number.
Status check_result(int result, const std::string& operation) {
  const std::string message = std::exchange(get_library_error(), {});
  if (result >= 0) return {};
  Status status = make_system_error(-result, operation);
  if (message.empty()) return status;
  return make_error(status.get_code(), "{} ({})", status, escape_control_characters(message));
}

Result<CryptDevice> open_device(const std::string& path) {
  crypt_set_log_callback(nullptr, store_library_error, nullptr);
  // No header changes after its format. With locking, only root could read one, and a read could repair it.
  crypt_metadata_locking(nullptr, 0);
  crypt_device* device = nullptr;
  // The table of a mapping takes no path with a space, and a link can change after the header is read.
  std::error_code error;
  const std::string resolved_path = std::filesystem::canonical(path, error);
  if (error) return make_system_error(error.value(), "cannot open " + path);
  TWINBLOCK_RETURN_IF_ERROR(check_result(crypt_init(&device, resolved_path.c_str()), "cannot open " + path));
  return CryptDevice(device, crypt_free);
}

Result<CryptDevice> load_header(const std::string& path) {
  Result<CryptDevice> device = open_device(path);
  if (device.is_ok())
    TWINBLOCK_RETURN_IF_ERROR(check_result(crypt_load(device->get(), CRYPT_LUKS2, nullptr),
                                           "cannot read the LUKS2 header of " + path));
  return device;
}

// A concurrent `drive unlock` can create it first.
Status create_mapping(crypt_device& device, const std::string& mapped_path, const std::string& key) {
  return retry_while_busy([&] {
    const int result = crypt_activate_by_volume_key(&device, get_mapping_name(mapped_path).c_str(),
                                                    key.data(), key.size(), kActivationFlags);
    const Status status = check_result(result, "cannot create " + mapped_path);
    if (status.is_ok() || is_mapping_of(mapped_path, crypt_get_device_name(&device))) return Status();
    return result == -EEXIST ? Status(ErrorCode::kBusy, std::string(status.get_message())) : status;
  });
}

// With a larger sector than the device's, a power loss could garble data that was not being written. LUKS2
// needs a size that is a multiple of the sector, which a partition may lack.
Result<uint32_t> select_sector_bytes(const std::string& device_path, uint32_t physical_sector_bytes) {
  const Result<FileDescriptor> file = claim_device(device_path, O_RDONLY);
  if (!file.is_ok()) return file.get_status();
  return lseek(file->get(), 0, SEEK_END) % physical_sector_bytes == 0 ? physical_sector_bytes
                                                                      : uint32_t{kSectorSize};
}

// A closed mapping that still works is kept, because the link of its UUID can also lead to a copy.
Result<bool> remove_stale_mapping(const std::string& mapped_path, const std::string& device_path) {
  // Without its device, the target would fail the drive instead of waiting for a new mapping.
  const bool may_be_stale = is_existing_path(device_path) ? !is_mapping_of(mapped_path, device_path)
                                                          : !has_backing_device(mapped_path);
  if (!may_be_stale || probe_drive_identity(mapped_path).is_ok()) return false;
  const Status status = remove_mapping(mapped_path, MappingRemoval::kImmediate);
  if (status.is_ok()) return true;
  return make_error(status.get_code(), "its device has failed; restart the target: {}", status);
}

// In place, because a rename or an unlink would leave the old block intact.
Status overwrite_key_file(const std::filesystem::path& path) {
  const std::string zeros(kKeyBytes, '\0');
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (file.is_valid() ? write(file.get(), zeros.data(), zeros.size()) == std::ssize(zeros) : errno == ENOENT)
    return {};
  return make_system_error(errno, "cannot overwrite " + path.string());
}

}  // namespace

std::optional<LuksHeader> read_luks_header(const std::string& device_path) {
  const Result<CryptDevice> device = load_header(device_path);
  if (!device.is_ok()) return std::nullopt;
  LuksHeader header{.uuid = crypt_get_uuid(device->get()),
                    .payload_offset_bytes = crypt_get_data_offset(device->get()) * kSectorSize,
                    .sector_bytes = static_cast<uint32_t>(crypt_get_sector_size(device->get()))};
  for (int slot = 0; slot < crypt_keyslot_max(CRYPT_LUKS2); ++slot)
    header.has_key_slots |= crypt_keyslot_status(device->get(), slot) != CRYPT_SLOT_INACTIVE;
  return header;
}

Status check_has_hardware_id(const std::string& device_path) {
  struct statx status{};
  if (statx(AT_FDCWD, device_path.c_str(), 0, STATX_BASIC_STATS, &status) != 0)
    return make_system_error(errno, "cannot inspect " + device_path);
  if (has_device_id(status, "/sys")) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} has no WWID, serial number or device-mapper UUID, so `drive unlock` could open a copy "
      "of it, and the target would write to that; give it one, or pass --allow-missing-hardware-id",
      device_path);
}

Status zero_device(const std::string& device_path) {
  const Result<FileDescriptor> file = claim_device(device_path, O_RDWR);
  if (!file.is_ok()) return file.get_status();
  uint64_t size_bytes = 0;
  const auto make_zeroing_error = [&] { return make_system_error(errno, "cannot zero " + device_path); };
  if (ioctl(file->get(), BLKGETSIZE64, &size_bytes) != 0) return make_zeroing_error();
  // This succeeds only if the device zeroes the range by itself.
  if (fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kBlockSize,
                static_cast<off_t>(size_bytes - kBlockSize)) != 0) {
    fmt::print(stderr, "writing {} MiB of zeros to {}, so that no unencrypted data remains\n",
               size_bytes >> 20, device_path);
    for (uint64_t offset_bytes = kBlockSize; offset_bytes < size_bytes; offset_bytes += kZeroingStepBytes) {
      const std::array range{offset_bytes, std::min(kZeroingStepBytes, size_bytes - offset_bytes)};
      if (ioctl(file->get(), BLKZEROOUT, range.data()) != 0) return make_zeroing_error();
      ioctl(file->get(), BLKDISCARD, range.data());  // Only returns the space.
    }
  }
  return fsync(file->get()) == 0 ? Status() : make_zeroing_error();
}

DriveKeys::DriveKeys(const TargetConfig& config)
    : directory_(std::filesystem::path(config.credential_path).parent_path() / "keys") {}

std::filesystem::path DriveKeys::get_key_directory(const std::string& mapped_path) const {
  return directory_ / get_mapping_name(mapped_path);
}

bool DriveKeys::has_key(const std::string& mapped_path) const {
  const std::string name = get_mapping_name(mapped_path);
  return name.starts_with(kMappingPrefix) && mapped_path == std::string(kMappingDirectory) + name &&
         is_existing_path(get_key_directory(mapped_path));
}

Result<std::string> DriveKeys::read_key(const std::string& mapped_path) const {
  return read_small_file(get_key_directory(mapped_path) / "key");
}

Result<std::string> DriveKeys::read_luks_uuid(const std::string& mapped_path) const {
  return read_small_file(get_key_directory(mapped_path) / "uuid");
}

std::map<std::string, std::string> DriveKeys::list_luks_uuids() const {
  std::map<std::string, std::string> uuids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const std::string mapped_path = std::string(kMappingDirectory) + entry.path().filename().string();
    const Result<std::string> uuid = read_luks_uuid(mapped_path);
    if (uuid.is_ok() && has_key(mapped_path)) uuids[mapped_path] = *uuid;
  }
  return uuids;
}

std::optional<std::string> DriveKeys::find_mapped_path(const std::string& luks_uuid) const {
  for (const auto& [mapped_path, uuid] : list_luks_uuids()) {
    if (uuid == luks_uuid) return mapped_path;
  }
  return std::nullopt;
}

bool DriveKeys::has_destroyed_key(const std::string& luks_uuid) const {
  std::ifstream log(directory_ / "audit.log");
  for (std::string line; std::getline(log, line);) {
    const auto entry = nlohmann::json::parse(line, nullptr, false);
    if (entry.contains("luks_uuid") && entry["luks_uuid"] == luks_uuid) return true;
  }
  return false;
}

bool DriveKeys::is_name_used(const std::string& mapped_path) const {
  return has_key(mapped_path) || is_existing_path(mapped_path);
}

std::string DriveKeys::select_mapped_path(const std::string& device_path) const {
  const std::optional<LuksHeader> header = read_luks_header(device_path);
  const std::optional<std::string> own_path = header ? find_mapped_path(header->uuid) : std::nullopt;
  // If the mapping is on another device, this one is a copy or a second path.
  if (own_path && (!is_existing_path(*own_path) || is_mapping_of(*own_path, device_path))) return *own_path;
  int ordinal = 1;
  while (is_name_used(make_mapped_path(device_path, ordinal))) ++ordinal;
  return make_mapped_path(device_path, ordinal);
}

Status DriveKeys::check_can_encrypt(const std::string& device_path, const std::string& mapped_path) const {
  if (std::error_code error; !std::filesystem::is_block_file(device_path, error))
    return make_error(ErrorCode::kInvalidArgument, "--encrypt needs a block device, which {} is not",
                      device_path);
  if (is_name_used(mapped_path)) {
    return make_error(ErrorCode::kBusy,
                      "{0} or its key {1} exists; format {0} without --encrypt, or remove that drive first",
                      mapped_path, get_key_directory(mapped_path).string());
  }
  return create_private_directory(directory_);
}

Status DriveKeys::encrypt_device(const std::string& device_path, const std::string& mapped_path,
                                 uint32_t physical_sector_bytes) const {
  const Result<uint32_t> sector_bytes = select_sector_bytes(device_path, physical_sector_bytes);
  if (!sector_bytes.is_ok()) return sector_bytes.get_status();
  const std::filesystem::path directory = get_key_directory(mapped_path);
  std::string key(kKeyBytes, '\0');
  if (getrandom(key.data(), key.size(), 0) != std::ssize(key)) return make_system_error(errno, "getrandom");
  const Result<CryptDevice> device = open_device(device_path);
  if (!device.is_ok()) return device.get_status();
  // This fails if the directory exists, so no key is ever replaced.
  if (mkdir(directory.c_str(), 0700) != 0)
    return make_system_error(errno, "cannot create " + directory.string());
  crypt_params_luks2 parameters{.sector_size = *sector_bytes};
  Status status = check_result(crypt_format(device->get(), CRYPT_LUKS2, "aes", "xts-plain64", nullptr,
                                            key.data(), key.size(), &parameters),
                               "cannot write a LUKS2 header to " + device_path);
  if (status.is_ok()) status = write_private_file(directory / "uuid", crypt_get_uuid(device->get()));
  if (status.is_ok()) status = record_device(mapped_path, device_path);
  if (status.is_ok()) status = write_private_file(directory / "key", key);
  if (status.is_ok()) status = sync_parent_directory(directory);
  if (status.is_ok()) status = sync_parent_directory(directory_);
  if (status.is_ok()) status = create_mapping(**device, mapped_path, key);
  if (std::error_code error; !status.is_ok()) std::filesystem::remove_all(directory, error);
  return status;
}

Status DriveKeys::record_device(const std::string& mapped_path, const std::string& device_path) const {
  const std::optional<HardwareIds> ids = find_hardware_ids(device_path);
  if (!ids) return make_system_error(errno, "cannot open " + device_path);
  for (const auto& [name, value] : {std::pair(kMediumIdFileName, std::to_string(ids->medium_id)),
                                    std::pair(kDevicePathFileName, find_stable_path(device_path))}) {
    const std::filesystem::path path = get_key_directory(mapped_path) / name;
    if (const Result<std::string> stored = read_small_file(path); !stored.is_ok() || *stored != value)
      TWINBLOCK_RETURN_IF_ERROR(write_private_file(path, value));
  }
  return {};
}

bool DriveKeys::may_be_recorded_medium(const std::string& mapped_path, const std::string& device_path) const {
  const Result<std::string> medium_id = read_small_file(get_key_directory(mapped_path) / kMediumIdFileName);
  const std::optional<HardwareIds> ids = find_hardware_ids(device_path);
  return !medium_id.is_ok() || !ids || *medium_id == std::to_string(ids->medium_id);
}

std::optional<std::string> DriveKeys::find_recorded_device(const std::string& mapped_path) const {
  const Result<std::string> path = read_small_file(get_key_directory(mapped_path) / kDevicePathFileName);
  if (!path.is_ok() || !is_existing_path(*path)) return std::nullopt;
  return *path;
}

// A copy has the same UUID, and udev links the device that it has seen last.
std::string DriveKeys::find_device(const std::string& mapped_path, const std::string& luks_uuid,
                                   OtherDevice other_device) const {
  std::string link_path = get_device_link(luks_uuid);
  const std::optional<std::string> recorded_path = find_recorded_device(mapped_path);
  std::error_code error;
  if (!recorded_path ||
      std::filesystem::canonical(*recorded_path, error) == std::filesystem::canonical(link_path, error))
    return link_path;
  if (probe_drive_identity(*recorded_path).get_code() == ErrorCode::kTimeout)
    return other_device == OtherDevice::kAccept ? link_path : *recorded_path;
  const std::optional<LuksHeader> header = read_luks_header(*recorded_path);
  const bool is_original =
      header && header->uuid == luks_uuid && may_be_recorded_medium(mapped_path, *recorded_path);
  return is_original ? *recorded_path : link_path;
}

Status DriveKeys::unlock_drive(const std::string& mapped_path, OtherDevice other_device) const {
  const bool has_mapping = is_existing_path(mapped_path);
  const Result<std::string> uuid = read_luks_uuid(mapped_path);
  if (!uuid.is_ok()) return has_mapping ? Status() : uuid.get_status();
  const std::string device_path = find_device(mapped_path, *uuid, other_device);
  const Result<bool> is_locked = has_mapping ? remove_stale_mapping(mapped_path, device_path) : true;
  if (!is_locked.is_ok()) return is_locked.get_status();
  if (*is_locked) {
    TWINBLOCK_RETURN_IF_ERROR(open_mapping(mapped_path, device_path, other_device));
  } else if (is_existing_path(get_key_directory(mapped_path) / kMediumIdFileName) ||
             !is_mapping_of(mapped_path, device_path) || !probe_drive_identity(mapped_path).is_ok()) {
    return {};
  }
  // The key of an earlier release has no record, and a device can get another path.
  if (const Status status = record_device(mapped_path, device_path); !status.is_ok())
    fmt::print(stderr, "cannot record the device of {}: {}\n", mapped_path, status);
  return {};
}

Status DriveKeys::open_mapping(const std::string& mapped_path, const std::string& device_path,
                               OtherDevice other_device) const {
  // libcryptsetup has no timeout.
  if (probe_drive_identity(device_path).get_code() == ErrorCode::kTimeout)
    return make_error(ErrorCode::kTimeout,
                      "{} is hung; if the drive has moved to another device, run `twinblock drive unlock "
                      "--accept-new-device {}`",
                      device_path, mapped_path);
  if (other_device == OtherDevice::kRefuse && !may_be_recorded_medium(mapped_path, device_path)) {
    return make_error(ErrorCode::kNotFound,
                      "its device is absent, and {} has other hardware ids, so it may be a copy; if it "
                      "replaces that device, run `twinblock drive unlock --accept-new-device {}`",
                      find_stable_path(device_path), mapped_path);
  }
  const Result<CryptDevice> device = load_header(device_path);
  if (!device.is_ok()) return device.get_status();
  const Result<std::string> key = read_key(mapped_path);
  return key.is_ok() ? create_mapping(**device, mapped_path, *key) : key.get_status();
}

void DriveKeys::wait_for_device(const std::string& mapped_path) const {
  for (;;) {
    std::this_thread::sleep_for(kDevicePollInterval);
    const Result<std::string> uuid = read_luks_uuid(mapped_path);
    if (!uuid.is_ok()) return;
    // The recorded device comes first, so that this thread blocks while it is hung.
    const std::optional<std::string> recorded_path = find_recorded_device(mapped_path);
    if ((recorded_path && is_readable(*recorded_path)) || is_readable(get_device_link(*uuid))) return;
  }
}

Status DriveKeys::destroy_key(const std::string& mapped_path, const std::string& reason) const {
  TWINBLOCK_CHECK(has_key(mapped_path));
  const std::filesystem::path directory = get_key_directory(mapped_path);
  const Result<std::string> uuid = read_luks_uuid(mapped_path);
  TWINBLOCK_RETURN_IF_ERROR(overwrite_key_file(directory / "key"));
  const nlohmann::ordered_json entry = {{"time", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))},
                                        {"event", "key_destroyed"},
                                        {"path", mapped_path},
                                        {"luks_uuid", uuid.is_ok() ? *uuid : ""},
                                        {"reason", reason}};
  TWINBLOCK_RETURN_IF_ERROR(append_to_file(
      directory_ / "audit.log", entry.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"));
  // The IO of a hung drive keeps its mapping open.
  if (is_existing_path(mapped_path) && !remove_mapping(mapped_path, MappingRemoval::kImmediate).is_ok())
    TWINBLOCK_RETURN_IF_ERROR(remove_mapping(mapped_path, MappingRemoval::kAtLastClose));
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  return error ? make_system_error(error.value(), "cannot remove " + directory.string())
               : sync_parent_directory(directory);
}

}  // namespace twinblock
