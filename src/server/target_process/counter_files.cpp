#include "server/target_process/counter_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <optional>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/file_descriptor.h"

namespace twinblock {
namespace {

using std::filesystem::path;

constexpr uint64_t kCounterFormatVersion = 1;

struct CounterContent {
  uint64_t format_version = kCounterFormatVersion;
  uint64_t incarnation = 0;
  uint64_t commit_sequence = 0;
  int64_t creation_time_ns = 0;  // Of the monotonic clock.
  std::array<char, 64> drive_uuid{};
  std::array<char, 4000> drive_directory{};
};

struct CounterFile {
  std::string name;
  bool is_final = false;
  CounterContent content;
};

class MappedCounter final : public CommitCounter {
 public:
  MappedCounter(FileDescriptor file, CounterContent* content) : file_(std::move(file)), content_(content) {}
  MappedCounter(const MappedCounter&) = delete;
  MappedCounter& operator=(const MappedCounter&) = delete;
  ~MappedCounter() override { munmap(content_, sizeof(CounterContent)); }

  void store_sequence(uint64_t commit_sequence) override {
    std::atomic_ref(content_->commit_sequence).store(commit_sequence, std::memory_order_release);
  }

 private:
  FileDescriptor file_;
  CounterContent* content_;
};

// A UUID comes from a drive, and need not be a valid file name.
std::string get_name_prefix(const std::string& drive_uuid) {
  return fmt::format("{:08x}-", compute_crc32c(to_bytes(drive_uuid)));
}

// Every access goes through the descriptor that was checked, in case the path is removed and another user
// creates it again.
class CounterFiles final : public CommitCounters {
 public:
  CounterFiles(path directory_path, FileDescriptor directory)
      : directory_path_(std::move(directory_path)), directory_(std::move(directory)) {}

  std::map<uint64_t, uint64_t> read_counters(const std::string& drive_uuid) override {
    const std::vector<CounterFile> files = read_drive_files(drive_uuid);
    std::map<uint64_t, uint64_t> sequences;
    // An incarnation has several files if it has also opened a clone.
    for (const CounterFile& file : files) {
      uint64_t& sequence = sequences[file.content.incarnation];
      sequence = std::max(sequence, file.content.commit_sequence);
    }
    for (const CounterFile& file : files) {
      if (!file.is_final) sequences.erase(file.content.incarnation);
    }
    return sequences;
  }

  Result<std::unique_ptr<CommitCounter>> create_counter(const std::string& drive_uuid,
                                                        const std::string& drive_path,
                                                        uint64_t incarnation) override {
    erase_old_counters(drive_uuid);
    CounterContent content{.incarnation = incarnation,
                           .creation_time_ns = std::chrono::steady_clock::now().time_since_epoch().count()};
    std::error_code error;
    const std::string drive_directory = std::filesystem::canonical(drive_path, error).parent_path();
    drive_uuid.copy(content.drive_uuid.data(), content.drive_uuid.size() - 1);
    drive_directory.copy(content.drive_directory.data(), content.drive_directory.size() - 1);

    // Successive processes create revision counters with the same `incarnation`.
    const std::string name = fmt::format("{}{}-{}-{}", get_name_prefix(drive_uuid), incarnation,
                                         content.creation_time_ns, ++created_count_);
    FileDescriptor file(openat(directory_.get(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    struct flock lock{.l_type = F_WRLCK};
    // The lock precedes the content, so no reader takes a new counter as final. The write allocates the page,
    // so a store to the mapping cannot fail.
    void* mapping = MAP_FAILED;
    if (file.is_valid() && fcntl(file.get(), F_OFD_SETLK, &lock) == 0 &&
        write(file.get(), &content, sizeof(content)) == sizeof(content)) {
      mapping =
          mmap(nullptr, sizeof(content), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.get(), 0);
    }
    if (mapping == MAP_FAILED) {
      const Status status = make_system_error(errno, "cannot create " + (directory_path_ / name).string());
      if (file.is_valid()) erase_file(name);
      return status;
    }
    return std::make_unique<MappedCounter>(std::move(file), static_cast<CounterContent*>(mapping));
  }

  void erase_counters(const std::string& drive_uuid) override {
    for (const CounterFile& file : read_drive_files(drive_uuid)) erase_file(file.name);
  }

  void erase_orphaned_counters() const {
    for (const CounterFile& file : read_files("")) {
      if (file.is_final && access(file.content.drive_directory.data(), F_OK) != 0 && errno == ENOENT)
        erase_file(file.name);
    }
  }

 private:
  std::optional<CounterFile> read_file(const std::string& name) const {
    const FileDescriptor descriptor(openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    CounterFile file{.name = name};
    struct stat attributes{};
    struct flock lock{.l_type = F_RDLCK};
    // In this order, an unlocked file has been complete and has lost its writer before it is read.
    if (fstat(descriptor.get(), &attributes) != 0 || attributes.st_size != sizeof(CounterContent) ||
        fcntl(descriptor.get(), F_OFD_GETLK, &lock) != 0 ||
        read(descriptor.get(), &file.content, sizeof(CounterContent)) != sizeof(CounterContent) ||
        file.content.format_version != kCounterFormatVersion) {
      return std::nullopt;
    }
    file.is_final = lock.l_type == F_UNLCK;
    file.content.drive_uuid.back() = file.content.drive_directory.back() = '\0';
    return file;
  }

  std::vector<CounterFile> read_files(std::string_view name_prefix) const {
    std::vector<CounterFile> files;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_path_, error), end; entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (!name.starts_with(name_prefix)) continue;
      if (std::optional<CounterFile> file = read_file(name)) files.push_back(std::move(*file));
    }
    return files;
  }

  std::vector<CounterFile> read_drive_files(const std::string& drive_uuid) const {
    std::vector<CounterFile> files = read_files(get_name_prefix(drive_uuid));
    std::erase_if(files,
                  [&](const CounterFile& file) { return file.content.drive_uuid.data() != drive_uuid; });
    return files;
  }

  // Erases all files of an incarnation or none, because the counter of a clone alone would be too low.
  void erase_old_counters(const std::string& drive_uuid) const {
    std::vector<CounterFile> files = read_drive_files(drive_uuid);
    std::ranges::sort(files, std::greater(),
                      [](const CounterFile& file) { return file.content.creation_time_ns; });
    std::set<uint64_t> kept_incarnations;
    for (const CounterFile& file : files) {
      if (std::ssize(kept_incarnations) + 1 < kMaxWitnessedIncarnationCount)
        kept_incarnations.insert(file.content.incarnation);
      if (!kept_incarnations.contains(file.content.incarnation)) erase_file(file.name);
    }
  }

  void erase_file(const std::string& name) const { unlinkat(directory_.get(), name.c_str(), 0); }

  const path directory_path_;
  const FileDescriptor directory_;
  std::atomic<uint64_t> created_count_ = 0;
};

}  // namespace

path get_counter_directory() {
  const char* runtime_directory = secure_getenv("RUNTIME_DIRECTORY");
  const std::string_view directories = runtime_directory == nullptr ? "/dev/shm" : runtime_directory;
  return path(directories.substr(0, directories.find(':'))) / fmt::format("twinblock-counters-{}", geteuid());
}

Result<std::unique_ptr<CommitCounters>> open_counter_files(const path& directory) {
  if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST)
    return make_system_error(errno, "cannot create " + directory.string());
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat attributes{};
  struct statfs file_system{};
  if (!descriptor.is_valid() || fstat(descriptor.get(), &attributes) != 0 ||
      fstatfs(descriptor.get(), &file_system) != 0) {
    return make_system_error(errno, "cannot open " + directory.string());
  }
  if (attributes.st_uid != geteuid() || (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "{} must belong to user {} and have mode 0700; remove it",
                      directory.string(), geteuid());
  }
  if (file_system.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not on tmpfs; set RUNTIME_DIRECTORY to a directory that is", directory.string());
  }
  auto counters = std::make_unique<CounterFiles>(directory, std::move(descriptor));
  counters->erase_orphaned_counters();
  return counters;
}

}  // namespace twinblock
