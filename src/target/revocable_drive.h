#pragma once

#include "target/write_filtering_drive.h"

namespace twinblock {

// The view of a drive through which its store writes. The store outlives its use, so this is how an erasure
// keeps a late checkpoint from restoring the superblocks.
class RevocableDrive final : public WriteFilteringDrive {
 public:
  using WriteFilteringDrive::WriteFilteringDrive;

  // Later writes fail. Those that have started are not affected.
  void revoke_writes() { is_revoked_ = true; }

  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    return is_revoked_ ? refuse_write() : drive_->write_durably(offset_bytes, data);
  }
  Task<Status> write(std::span<const DriveWrite> writes) override {
    return is_revoked_ ? refuse_write() : drive_->write(writes);
  }

 private:
  static Task<Status> refuse_write() { co_return Status(ErrorCode::kIoError, "it is being erased"); }

  bool is_revoked_ = false;
};

}  // namespace twinblock
