#include "target/modelled_nvme_drive.h"

#include "base/ids.h"
#include "io/synchronization.h"
#include "target/write_filtering_drive.h"

namespace twinblock {
namespace {

struct OperationCost {
  Duration latency;
  Duration min_service_time;
};

constexpr OperationCost kWriteCost{20us, 5000ns};
constexpr OperationCost kReadCost{80us, 1250ns};
constexpr uint64_t kBytesPerNanosecond = 3;

class ModelledNvmeDrive final : public WriteFilteringDrive {
 public:
  ModelledNvmeDrive(Environment& environment, std::unique_ptr<Drive> medium)
      : WriteFilteringDrive(*medium), environment_(environment), medium_(std::move(medium)) {}

  uint32_t get_preferred_write_bytes() const override { return kBlockSize; }
  bool is_inline() const override { return false; }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    return complete_at(enqueue_operation(kReadCost, data.size()), medium_->read(offset_bytes, data));
  }
  Task<Status> read_uncached(uint64_t offset_bytes, MutableByteSpan data) override {
    return complete_at(enqueue_operation(kReadCost, data.size()), medium_->read_uncached(offset_bytes, data));
  }
  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    return complete_at(enqueue_operation(kWriteCost, data.size()),
                       medium_->write_durably(offset_bytes, data));
  }
  Task<Status> write(std::span<const DriveWrite> writes) override {
    TimePoint completion_time = environment_.get_time();
    for (const DriveWrite& entry : writes) completion_time = enqueue_operation(kWriteCost, entry.data.size());
    return complete_at(completion_time, medium_->write(writes));
  }

 private:
  // Returns the completion time. The latency includes the service of the smallest operation.
  TimePoint enqueue_operation(OperationCost cost, uint64_t size_bytes) {
    queue_end_time_ = std::max(queue_end_time_, environment_.get_time()) +
                      std::max(cost.min_service_time, Duration(size_bytes / kBytesPerNanosecond));
    return queue_end_time_ - cost.min_service_time + cost.latency;
  }

  Task<Status> complete_at(TimePoint completion_time, Task<Status> transfer) {
    Status status = co_await std::move(transfer);
    co_await sleep_until(environment_, completion_time);
    co_return status;
  }

  Environment& environment_;
  std::unique_ptr<Drive> medium_;
  TimePoint queue_end_time_;
};

}  // namespace

std::unique_ptr<Drive> create_modelled_nvme_drive(Environment& environment, std::unique_ptr<Drive> medium) {
  return std::make_unique<ModelledNvmeDrive>(environment, std::move(medium));
}

}  // namespace twinblock
