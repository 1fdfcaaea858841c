#include "tools/cli/drive_encryption.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <libcryptsetup.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/files.h"

namespace twinblock {
namespace {

constexpr const char* kMappingDirectory = "/dev/mapper/";
constexpr const char* kMappingPrefix = "twinblock-";
constexpr size_t kKeyBytes = 64;  // AES-256-XTS.
// The work queues of dm-crypt would add a thread switch to each request.
constexpr uint32_t kActivationFlags =
    CRYPT_ACTIVATE_ALLOW_DISCARDS | CRYPT_ACTIVATE_NO_READ_WORKQUEUE | CRYPT_ACTIVATE_NO_WRITE_WORKQUEUE;

using CryptDevice = std::unique_ptr<crypt_device, decltype(&crypt_free)>;

std::string get_mapping_name(const std::string& mapped_path) {
  return std::filesystem::path(mapped_path).filename();
}

// libcryptsetup returns a negative error number.
Status check_result(int result, const std::string& operation) {
  return result < 0 ? make_system_error(-result, operation) : Status();
}

Result<CryptDevice> open_device(const std::string& path) {
  crypt_device* device = nullptr;
  TWINBLOCK_RETURN_IF_ERROR(check_result(crypt_init(&device, path.c_str()), "cannot open " + path));
  return CryptDevice(device, crypt_free);
}

Result<CryptDevice> load_header(const std::string& path) {
  Result<CryptDevice> device = open_device(path);
  if (device.is_ok())
    TWINBLOCK_RETURN_IF_ERROR(check_result(crypt_load(device->get(), CRYPT_LUKS2, nullptr),
                                           "cannot read the LUKS2 header of " + path));
  return device;
}

Status create_mapping(crypt_device& device, const std::string& mapped_path, const std::string& key) {
  return check_result(crypt_activate_by_volume_key(&device, get_mapping_name(mapped_path).c_str(), key.data(),
                                                   key.size(), kActivationFlags),
                      "cannot create " + mapped_path);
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

std::string get_mapped_path(const std::string& device_path) {
  return fmt::format("{}{}{}", kMappingDirectory, kMappingPrefix,
                     std::filesystem::path(device_path).filename().string());
}

DriveKeys::DriveKeys(const TargetConfig& config)
    : directory_(std::filesystem::path(config.credential_path).parent_path() / "keys") {}

std::filesystem::path DriveKeys::get_key_directory(const std::string& mapped_path) const {
  return directory_ / get_mapping_name(mapped_path);
}

bool DriveKeys::has_key(const std::string& mapped_path) const {
  const std::string name = get_mapping_name(mapped_path);
  return name.starts_with(kMappingPrefix) && mapped_path == kMappingDirectory + name &&
         is_existing_path(get_key_directory(mapped_path));
}

std::optional<std::string> DriveKeys::find_mapped_path(const std::string& device_path) const {
  if (!is_existing_path(directory_)) return std::nullopt;
  const Result<CryptDevice> device = load_header(device_path);
  if (!device.is_ok()) return std::nullopt;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const Result<std::string> uuid = read_small_file(entry.path() / "uuid");
    if (uuid.is_ok() && *uuid == crypt_get_uuid(device->get()))
      return kMappingDirectory + entry.path().filename().string();
  }
  return std::nullopt;
}

Status DriveKeys::check_can_encrypt(const std::string& device_path) const {
  const std::string mapped_path = get_mapped_path(device_path);
  if (std::error_code error; !std::filesystem::is_block_file(device_path, error))
    return make_error(ErrorCode::kInvalidArgument, "--encrypt needs a block device, which {} is not",
                      device_path);
  if (has_key(mapped_path) || is_existing_path(mapped_path)) {
    return make_error(ErrorCode::kBusy,
                      "{0} or its key {1} exists; format {0} without --encrypt, or remove that drive first",
                      mapped_path, get_key_directory(mapped_path).string());
  }
  return create_private_directory(directory_);
}

Status DriveKeys::encrypt_device(const std::string& device_path, uint32_t sector_bytes) const {
  const std::string mapped_path = get_mapped_path(device_path);
  const std::filesystem::path directory = get_key_directory(mapped_path);
  std::string key(kKeyBytes, '\0');
  if (getrandom(key.data(), key.size(), 0) != std::ssize(key)) return make_system_error(errno, "getrandom");
  const Result<CryptDevice> device = open_device(device_path);
  if (!device.is_ok()) return device.get_status();
  // This fails if the directory exists, so no key is ever replaced.
  if (mkdir(directory.c_str(), 0700) != 0)
    return make_system_error(errno, "cannot create " + directory.string());
  // With a larger sector than the device's, a power loss could garble data that was not being written.
  crypt_params_luks2 parameters{.sector_size = sector_bytes};
  Status status = check_result(crypt_format(device->get(), CRYPT_LUKS2, "aes", "xts-plain64", nullptr,
                                            key.data(), key.size(), &parameters),
                               "cannot write a LUKS2 header to " + device_path);
  if (status.is_ok()) status = write_private_file(directory / "uuid", crypt_get_uuid(device->get()));
  if (status.is_ok()) status = write_private_file(directory / "key", key);
  if (status.is_ok()) status = sync_parent_directory(directory);
  if (status.is_ok()) status = sync_parent_directory(directory_);
  if (status.is_ok()) status = create_mapping(**device, mapped_path, key);
  if (std::error_code error; !status.is_ok()) std::filesystem::remove_all(directory, error);
  return status;
}

Status DriveKeys::unlock_drive(const std::string& mapped_path) const {
  if (!mapped_path.starts_with(fmt::format("{}{}", kMappingDirectory, kMappingPrefix)) ||
      is_existing_path(mapped_path))
    return {};
  const Result<std::string> uuid = read_small_file(get_key_directory(mapped_path) / "uuid");
  if (!uuid.is_ok()) return uuid.get_status();
  const Result<std::string> key = read_small_file(get_key_directory(mapped_path) / "key");
  if (!key.is_ok()) return key.get_status();
  // A search of all devices would wait for one that is hung.
  const Result<CryptDevice> device = load_header("/dev/disk/by-uuid/" + *uuid);
  return device.is_ok() ? create_mapping(**device, mapped_path, *key) : device.get_status();
}

Status DriveKeys::destroy_key(const std::string& mapped_path, const std::string& reason) const {
  TWINBLOCK_CHECK(has_key(mapped_path));
  const std::filesystem::path directory = get_key_directory(mapped_path);
  const Result<std::string> uuid = read_small_file(directory / "uuid");
  // A target can keep a failed drive open, and the kernel then removes the mapping at its close.
  if (is_existing_path(mapped_path)) {
    TWINBLOCK_RETURN_IF_ERROR(check_result(
        crypt_deactivate_by_name(nullptr, get_mapping_name(mapped_path).c_str(), CRYPT_DEACTIVATE_DEFERRED),
        "cannot remove " + mapped_path));
  }
  TWINBLOCK_RETURN_IF_ERROR(overwrite_key_file(directory / "key"));
  const nlohmann::ordered_json entry = {{"time", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))},
                                        {"event", "key_destroyed"},
                                        {"path", mapped_path},
                                        {"luks_uuid", uuid.is_ok() ? *uuid : ""},
                                        {"reason", reason}};
  TWINBLOCK_RETURN_IF_ERROR(append_to_file(
      directory_ / "audit.log", entry.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"));
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  return error ? make_system_error(error.value(), "cannot remove " + directory.string())
               : sync_parent_directory(directory);
}

}  // namespace twinblock
