// Keeps two target processes from writing to one medium, which they may reach from different hosts.
//
// The medium has the nonce of its owner. Another target writes a takeover request, and proceeds only if the
// owner has not erased it within more than a lease. The owner starts a write only within a lease after it has
// found its own nonce instead of a request, so a paused owner notices the takeover first.
//
// No takeover can stop a write that the owner has already submitted. So a target requests one from another
// target only if the lease is released or the owner is known to have stopped; see TargetDrive.
#pragma once

#include <memory>
#include <optional>

#include "io/host_locks.h"
#include "io/task_scope.h"
#include "target/space_awaiting_drive.h"

namespace twinblock {

class LeasedDrive final : public WriteFilteringDrive {
 public:
  LeasedDrive(Environment& environment, std::unique_ptr<Drive> drive, HostLocks& host_locks,
              std::string_view target_name);
  ~LeasedDrive() override { host_locks_.set_lock(nonce_, false); }

  // Fails with kAlreadyExists if another process uses the medium. Precondition: the drive is formatted.
  Task<Status> acquire_lease(std::string drive_uuid, NoSpaceCallback on_no_space);
  // Marks the lease as released once the started writes have completed. Later ones wait for close(). It takes
  // at most 1 s, after which the lease may still be held.
  Task<> release_lease();
  // Counts the renewals for which a write has waited.
  uint64_t get_awaited_renewal_count() const { return awaited_renewal_count_; }
  // Empty if the drive has refused its write.
  std::optional<uint64_t> get_stored_nonce() const {
    return is_nonce_stored_ ? std::optional(nonce_) : std::nullopt;
  }

  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    return run_with_lease([=, this] { return drive_->write_durably(offset_bytes, data); });
  }
  Task<Status> write(std::span<const DriveWrite> writes) override {
    return run_with_lease([=, this] { return drive_->write(writes); });
  }
  Task<Status> allocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    return run_with_lease([=, this] { return drive_->allocate(offset_bytes, size_bytes); });
  }
  Task<Status> deallocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    return run_with_lease([=, this] { return drive_->deallocate(offset_bytes, size_bytes); });
  }
  void close() override;

 private:
  template <typename StartIo>
  Task<Status> run_with_lease(StartIo start_io) {
    if (environment_.get_time() >= lease_end_time_) co_await wait_for_lease();
    if (is_releasing_) co_await wait_for_close();
    TWINBLOCK_CO_RETURN_IF_ERROR(failure_);
    // A cancelled write stays counted, because the device may still execute it.
    ++running_write_count_;
    Status status = co_await start_io();
    --running_write_count_;
    co_return status;
  }
  bool is_foreign(const Result<uint64_t>& nonce) const;
  Task<Status> check_request();
  Task<Status> displace_owner(Drive& drive);
  bool is_write_waiting() const { return last_required_time_ >= lease_end_time_; }
  Task<Status> wait_for_readable_slot();
  // Erases a takeover request by overwriting it with nonce_, and rewrites a slot that is unreadable.
  Task<Status> verify_ownership();
  // Fails if the medium has the superblock of another drive.
  Task<Status> verify_identity();
  // Afterwards the lease ends later than `required_time`, or the drive has failed.
  Task<> renew_lease(TimePoint required_time);
  Task<> renew_periodically();
  Task<> wait_for_lease();
  Task<> wait_for_close();
  Task<> write_release();

  Environment& environment_;
  std::unique_ptr<Drive> owned_drive_;
  HostLocks& host_locks_;
  const std::string target_name_;
  const uint64_t nonce_;  // The upper half identifies the target, its host and its lock namespace.
  std::string drive_uuid_;
  bool is_nonce_stored_ = false;
  bool is_identity_unverified_ = false;  // The owner slot was erased, and no superblock has been read since.
  bool is_releasing_ = false;
  bool is_release_finished_ = false;
  size_t running_write_count_ = 0;
  TimePoint lease_end_time_;
  TimePoint last_required_time_ = TimePoint::min();
  uint64_t awaited_renewal_count_ = 0;
  Status failure_;
  Semaphore renewal_lock_;
  TaskScope tasks_;
};

// Requests a takeover, and fails with kBusy if an owner erases that request.
Task<Status> check_no_lease(Environment& environment, Drive& drive);

}  // namespace twinblock
