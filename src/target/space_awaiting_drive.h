// With copy-on-write, a full file system also refuses writes to allocated ranges. The medium is intact, so
// such a write is repeated until it fits. A failed sync is not, because it may have dropped earlier writes.
#pragma once

#include <functional>

#include "io/synchronization.h"
#include "target/write_filtering_drive.h"

namespace twinblock {

// Called for each refused attempt.
using NoSpaceCallback = std::function<void(const Status&)>;

class SpaceAwaitingDrive final : public WriteFilteringDrive {
 public:
  static constexpr Duration kRetryDelay = 250ms;

  SpaceAwaitingDrive(Environment& environment, Drive& drive, NoSpaceCallback on_no_space)
      : WriteFilteringDrive(drive), environment_(environment), on_no_space_(std::move(on_no_space)) {}

  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    return repeat_write([=, this] { return drive_->write_durably(offset_bytes, data); });
  }
  Task<Status> write(std::span<const DriveWrite> writes) override {
    return repeat_write([=, this] { return drive_->write(writes); });
  }

 private:
  template <typename StartWrite>
  Task<Status> repeat_write(StartWrite start_write) {
    while (true) {
      Status status = co_await start_write();
      if (status.get_code() != ErrorCode::kNoSpace) [[likely]]
        co_return status;
      on_no_space_(status);
      co_await sleep_for(environment_, kRetryDelay);
    }
  }

  Environment& environment_;
  NoSpaceCallback on_no_space_;
};

}  // namespace twinblock
