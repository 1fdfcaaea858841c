#include "target/record_reader.h"

namespace twinblock {
namespace {

// The store's recovery writes to its drive, and does not read those bytes again.
class WriteDiscardingDrive final : public Drive {
 public:
  explicit WriteDiscardingDrive(Drive& drive) : drive_(drive) {}

  const std::string& get_path() const override { return drive_.get_path(); }
  uint64_t get_size_bytes() const override { return drive_.get_size_bytes(); }
  HardwareIds get_hardware_ids() const override { return drive_.get_hardware_ids(); }
  uint32_t get_alignment_bytes() const override { return drive_.get_alignment_bytes(); }
  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    // A cached page would be stale if the drive is opened after further writes of its owner.
    return drive_.read_uncached(offset_bytes, data);
  }
  Task<Status> write_durably(uint64_t /*offset_bytes*/, ByteSpan /*data*/) override { co_return Status(); }
  Task<Status> write(std::span<const DriveWrite> /*writes*/) override { co_return Status(); }
  Task<Status> sync() override { co_return Status(); }
  Task<Status> allocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { co_return Status(); }
  Task<Status> deallocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { co_return Status(); }

 private:
  Drive& drive_;
};

}  // namespace

Task<Result<std::map<std::string, std::string>>> read_store_records(Environment& environment, Drive& drive,
                                                                    StoreOptions options) {
  WriteDiscardingDrive unchanged_drive(drive);
  const auto store = co_await open_block_store(environment, unchanged_drive, options);
  if (!store.is_ok()) co_return store.get_status();
  co_return (*store)->get_records();
}

}  // namespace twinblock
