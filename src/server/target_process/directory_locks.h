// Host locks as byte-range locks on a directory, which leave no file behind.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "io/host_locks.h"

namespace twinblock {

// Until a directory is open, no lock is held.
class DirectoryLocks final : public HostLocks {
 public:
  void open_directory(const std::filesystem::path& directory) {
    directory_ = FileDescriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  }

  std::string get_namespace_id() const override {
    struct stat attributes{};
    if (fstat(directory_.get(), &attributes) != 0) return {};
    return fmt::format("{}:{}", attributes.st_dev, attributes.st_ino);
  }

  void set_lock(uint64_t lock_id, bool is_held) override {
    struct flock lock = make_lock(lock_id, is_held ? F_RDLCK : F_UNLCK);
    fcntl(directory_.get(), F_OFD_SETLK, &lock);
  }

  bool is_held_by_other_process(uint64_t lock_id) override {
    struct flock lock = make_lock(lock_id, F_WRLCK);
    return fcntl(directory_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  }

 private:
  static struct flock make_lock(uint64_t lock_id, int16_t type) {
    return {.l_type = type, .l_start = static_cast<off_t>(lock_id % INT64_MAX), .l_len = 1};
  }

  FileDescriptor directory_;
};

}  // namespace twinblock
