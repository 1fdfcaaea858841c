#include "base/files.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <memory>

#include "base/file_descriptor.h"

namespace twinblock {
namespace {

struct FileCloser {
  void operator()(FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<FILE, FileCloser>;

// Sets errno on failure.
bool write_all(const FileDescriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t written_bytes = write(file.get(), content.data(), content.size());
    if (written_bytes < 0 && errno != EINTR) return false;
    if (written_bytes > 0) content.remove_prefix(written_bytes);
  }
  return true;
}

// If `file` is invalid, errno must hold the reason.
Status commit_temporary_file(const FileDescriptor& file, const std::string& temporary_path,
                             const std::filesystem::path& path, std::string_view content) {
  if (file.is_valid() && write_all(file, content) && fsync(file.get()) == 0 &&
      std::rename(temporary_path.c_str(), path.c_str()) == 0) {
    return sync_parent_directory(path);
  }
  const int error_number = errno;
  if (file.is_valid()) unlink(temporary_path.c_str());
  return make_system_error(error_number, "cannot write " + path.string());
}

}  // namespace

Result<std::string> read_small_file(const std::filesystem::path& path, size_t max_size_mib) {
  const File file(std::fopen(path.c_str(), "re"));
  if (!file) return make_system_error(errno, "cannot open " + path.string());
  std::string content;
  char chunk[4096];
  while (std::feof(file.get()) == 0) {
    content.append(chunk, std::fread(chunk, 1, sizeof(chunk), file.get()));
    if (std::ferror(file.get()) != 0) return make_system_error(errno, "cannot read " + path.string());
    if (content.size() > max_size_mib << 20)
      return make_error(ErrorCode::kInvalidArgument, "{} is larger than {} MiB", path.string(), max_size_mib);
  }
  return content;
}

Status write_file(const std::filesystem::path& given_path, std::string_view content) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::weakly_canonical(given_path, error);
  if (error) return make_system_error(error.value(), "cannot resolve " + given_path.string());
  const std::string temporary_path = path.string() + ".tmp";
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
  if (struct stat existing{}; file.is_valid() && stat(path.c_str(), &existing) == 0) {
    if (fchown(file.get(), existing.st_uid, existing.st_gid) != 0 ||
        fchmod(file.get(), existing.st_mode) != 0)
      return make_system_error(errno, "cannot keep the owner and mode of " + path.string());
  }
  return commit_temporary_file(file, temporary_path, path, content);
}

Status write_private_file(const std::filesystem::path& path, std::string_view content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));  // Creates it with mode 0600.
  return commit_temporary_file(file, temporary_path, path, content);
}

Status append_to_file(const std::filesystem::path& path, std::string_view content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | O_DSYNC, 0600));
  if (!file.is_valid()) return make_system_error(errno, "cannot open " + path.string());
  return write_all(file, content) ? Status() : make_system_error(errno, "cannot write " + path.string());
}

Status sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(parent.c_str()), closedir);
  // EINVAL: the file system does not implement fsync for directories.
  if (directory && (fsync(dirfd(directory.get())) == 0 || errno == EINVAL)) return {};
  return make_system_error(errno, "cannot sync directory " + parent.string());
}

Status create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  const bool is_created = std::filesystem::create_directories(path, error);
  if (is_created) std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  if (error) return make_system_error(error.value(), "cannot create directory " + path.string());
  return is_created ? sync_parent_directory(path) : Status();
}

bool is_existing_path(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

}  // namespace twinblock
