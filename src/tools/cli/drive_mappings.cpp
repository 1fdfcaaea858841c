#include "tools/cli/drive_mappings.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <libdevmapper.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <boost/algorithm/string/trim.hpp>
#include <memory>

#include "base/files.h"
#include "server/process/server_process.h"

namespace twinblock {
namespace {

constexpr size_t kMaxMappingNameLength = 127;
constexpr int kMaxLinkDepth = 8;
// io_uring closes a device some time after its user has, and udev opens one to probe it.
constexpr Duration kCloseTimeout = 3s;
// libdevmapper escapes other characters, so the mapping would get another path.
constexpr std::string_view kMappingNamePunctuation = "#+-.:=@_";

// Empty unless `path` is a block device.
std::filesystem::path find_sysfs_directory(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISBLK(status.st_mode)) return {};
  std::error_code error;
  return std::filesystem::canonical(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev)), error);
}

// Also for udev's links dm-name-<name> and dm-uuid-CRYPT-LUKS2-<UUID>-<name>.
std::string parse_mapping_name(const std::filesystem::path& path) {
  std::string name = path.filename();
  if (path.parent_path() / "" == kMappingDirectory) return name;
  const size_t position = name.find(kMappingPrefix);
  const bool is_link = name.starts_with("dm-name-twinblock-") || name.starts_with("dm-uuid-CRYPT-LUKS2-");
  return is_link && position != std::string::npos ? name.substr(position) : std::string();
}

std::string find_mapping_name(std::filesystem::path path) {
  if (const std::filesystem::path directory = find_sysfs_directory(path); !directory.empty()) {
    const Result<std::string> name = read_small_file(directory / "dm/name");
    return name.is_ok() ? boost::trim_copy(*name) : std::string();
  }
  std::error_code error;
  for (int depth = 0; depth < kMaxLinkDepth && !error; ++depth) {
    if (std::string name = parse_mapping_name(path.lexically_normal()); !name.empty()) return name;
    path = path.parent_path() / std::filesystem::read_symlink(path, error);
  }
  return {};
}

// NOLINTNEXTLINE(cert-dcl50-cpp): libdevmapper defines the signature.
void discard_message(int /*level*/, const char* /*file*/, int /*line*/, int /*error_number*/,
                     const char* /*format*/, ...) {}

// libcryptsetup would first read the backing device.
Status try_remove_mapping(const std::string& mapped_path, MappingRemoval removal) {
  dm_log_with_errno_init(discard_message);
  const std::unique_ptr<dm_task, decltype(&dm_task_destroy)> task(dm_task_create(DM_DEVICE_REMOVE),
                                                                  dm_task_destroy);
  uint32_t cookie = 0;
  if (!task || dm_task_set_name(task.get(), get_mapping_name(mapped_path).c_str()) == 0 ||
      (removal == MappingRemoval::kAtLastClose && dm_task_deferred_remove(task.get()) == 0) ||
      dm_task_set_cookie(task.get(), &cookie, 0) == 0)
    return make_error(ErrorCode::kIoError, "cannot remove {}: the device mapper is unusable", mapped_path);
  const bool is_removed = dm_task_run(task.get()) != 0;
  const int error_number = dm_task_get_errno(task.get());
  dm_udev_wait(cookie);
  if (is_removed || error_number == ENXIO) return {};
  if (error_number == EBUSY)
    return make_error(ErrorCode::kBusy, "cannot remove {}, which is open", mapped_path);
  return make_system_error(error_number != 0 ? error_number : EIO, "cannot remove " + mapped_path);
}

template <typename Attempt>
auto retry_until_closed(Attempt attempt) {
  return retry_while_busy(attempt, std::chrono::steady_clock::now() + kCloseTimeout);
}

}  // namespace

std::string get_mapping_name(const std::string& mapped_path) {
  return std::filesystem::path(mapped_path).filename();
}

std::string make_mapped_path(const std::string& device_path, int ordinal) {
  std::string name = std::string(kMappingPrefix) + std::filesystem::path(device_path).filename().string();
  const auto is_escaped = [](unsigned char character) {
    return std::isalnum(character) == 0 &&
           kMappingNamePunctuation.find(static_cast<char>(character)) == std::string_view::npos;
  };
  std::ranges::replace_if(name, is_escaped, '_');
  const std::string suffix = ordinal > 1 ? fmt::format("-{}", ordinal) : "";
  return fmt::format("{}{}{}", kMappingDirectory, name.substr(0, kMaxMappingNameLength - suffix.size()),
                     suffix);
}

std::optional<std::string> resolve_mapped_path(const std::string& path) {
  const std::string name = find_mapping_name(path);
  if (!name.starts_with(kMappingPrefix)) return std::nullopt;
  return std::string(kMappingDirectory) + name;
}

bool is_mapping_of(const std::string& mapped_path, const std::string& device_path) {
  const std::filesystem::path mapping_directory = find_sysfs_directory(mapped_path);
  const std::filesystem::path device_directory = find_sysfs_directory(device_path);
  // A link in `slaves` could lead to a new device that has the name of a removed one.
  return !mapping_directory.empty() && !device_directory.empty() &&
         is_existing_path(device_directory / "holders" / mapping_directory.filename());
}

bool has_backing_device(const std::string& mapped_path) {
  std::error_code error;
  const std::filesystem::directory_iterator link(find_sysfs_directory(mapped_path) / "slaves", error);
  return error || (link != std::filesystem::directory_iterator() && is_existing_path(link->path()));
}

Result<FileDescriptor> claim_device(const std::string& path, int access_mode) {
  return retry_until_closed([&]() -> Result<FileDescriptor> {
    FileDescriptor file(open(path.c_str(), access_mode | O_EXCL | O_CLOEXEC));
    if (file.is_valid()) return file;
    return errno == EBUSY ? make_error(ErrorCode::kBusy, "{} is in use by a target or another process", path)
                          : make_system_error(errno, "cannot open " + path);
  });
}

Status remove_mapping(const std::string& mapped_path, MappingRemoval removal) {
  return retry_until_closed([&] { return try_remove_mapping(mapped_path, removal); });
}

}  // namespace twinblock
