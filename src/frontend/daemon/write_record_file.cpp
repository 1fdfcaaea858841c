#include "frontend/daemon/write_record_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/file_descriptor.h"

namespace twinblock {
namespace {

class WriteRecordFile final : public WriteRecordStorage {
 public:
  WriteRecordFile(std::string path, FileDescriptor file) : path_(std::move(path)), file_(std::move(file)) {}
  ~WriteRecordFile() override { unmap_records(); }

  std::span<WriteRecord> get_records() override { return records_; }

  Status grow_to(size_t record_count) override {
    const size_t size_bytes = record_count * sizeof(WriteRecord);
    // On a full file system, a store to a hole would raise SIGBUS.
    if (const int error_number = posix_fallocate(file_.get(), 0, static_cast<off_t>(size_bytes))) {
      return make_system_error(error_number, "allocate " + path_);
    }
    void* address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "mmap " + path_);
    unmap_records();
    records_ = {static_cast<WriteRecord*>(address), record_count};
    return {};
  }

 private:
  void unmap_records() {
    if (!records_.empty()) munmap(records_.data(), records_.size_bytes());
  }

  std::string path_;
  FileDescriptor file_;
  std::span<WriteRecord> records_;
};

}  // namespace

Result<std::unique_ptr<WriteRecordStorage>> open_write_record_file(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!file.is_valid() || fstat(file.get(), &status) != 0)
    return make_system_error(errno, "open " + path.string());
  auto storage = std::make_unique<WriteRecordFile>(path, std::move(file));
  TWINBLOCK_RETURN_IF_ERROR(
      storage->grow_to(std::max(WriteTable::kInitialRecordCount, status.st_size / sizeof(WriteRecord))));
  return storage;
}

}  // namespace twinblock
