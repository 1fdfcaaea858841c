#include "target/leased_drive.h"

#include "base/checksum.h"
#include "store/medium_nonce.h"

namespace twinblock {
namespace {

constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kLeaseDuration = 2s;
constexpr Duration kTakeoverDelay = 3s;
constexpr Duration kLockPollInterval = 10ms;

Status make_busy_error(std::string_view relation) {
  return make_error(ErrorCode::kAlreadyExists,
                    "it is {} a drive that another target process has open; list each drive on one target, "
                    "and do not format it",
                    relation);
}

}  // namespace

LeasedDrive::LeasedDrive(Environment& environment, std::unique_ptr<Drive> drive, HostLocks& host_locks,
                         std::string_view target_name)
    : environment_(environment),
      drive_(std::move(drive)),
      host_locks_(host_locks),
      nonce_(uint64_t{compute_crc32c(to_bytes(target_name), drive_->get_hardware_ids().host_id)} << 32 |
             environment.get_random()() >> 32 | 1),
      renewal_lock_(environment, 1),
      tasks_(environment) {}

bool LeasedDrive::is_foreign(const Result<uint64_t>& nonce) const {
  return nonce.is_ok() && *nonce != 0 && *nonce >> 32 != nonce_ >> 32;
}

Task<bool> LeasedDrive::is_request_intact() {
  const Result<uint64_t> request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
  co_return request.is_ok() && *request == nonce_;
}

Task<Status> LeasedDrive::acquire_lease() {
  const Result<uint64_t> request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
  const Result<uint64_t> owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
  // A paused owner erases no request, and one that was just killed may still hold its lock.
  const TimePoint deadline = environment_.get_time() + kTakeoverDelay;
  while (owner.is_ok() && host_locks_.is_held_by_other_process(*owner)) {
    if (environment_.get_time() >= deadline) co_return make_busy_error("a second path to, or a copy of,");
    co_await sleep_for(environment_, kLockPollInterval);
  }
  bool has_requested = false;
  if (is_foreign(owner) || is_foreign(request))
    has_requested = (co_await write_nonce(*drive_, NonceSlot::kTakeoverRequest, nonce_)).is_ok();
  if (has_requested) {
    co_await sleep_for(environment_, kTakeoverDelay);
    if (!co_await is_request_intact()) co_return make_busy_error("a second path to");
  }
  host_locks_.set_lock(nonce_, true);
  is_nonce_stored_ = (co_await write_nonce(*drive_, NonceSlot::kTarget, nonce_)).is_ok();
  if (has_requested) {
    // An owner that erases the request after this read finds the new nonce.
    if (!co_await is_request_intact()) co_return make_busy_error("a second path to");
  }
  tasks_.spawn(renew_periodically());
  co_return Status();
}

Task<> LeasedDrive::renew_lease(TimePoint required_time) {
  const auto permit = co_await renewal_lock_.acquire();
  if (required_time < lease_end_time_ || !failure_.is_ok()) co_return;
  const TimePoint start_time = environment_.get_time();
  const Result<uint64_t> request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
  if (request.is_ok() && *request != 0) {
    if (Status status = co_await write_nonce(*drive_, NonceSlot::kTakeoverRequest, 0); !status.is_ok())
      failure_ = std::move(status);
  }
  const Result<uint64_t> owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
  if (is_foreign(owner)) failure_ = Status(ErrorCode::kIoError, "another target has taken over its medium");
  if (owner.is_ok() && *owner == 0 && failure_.is_ok())
    std::ignore = co_await write_nonce(*drive_, NonceSlot::kTarget, nonce_);
  lease_end_time_ = start_time + kLeaseDuration;
}

Task<> LeasedDrive::renew_periodically() {
  while (failure_.is_ok()) {
    co_await renew_lease(environment_.get_time() + kLeaseDuration);
    co_await sleep_for(environment_, kRenewalInterval);
  }
}

void LeasedDrive::close() {
  failure_ = Status(ErrorCode::kIoError, "the drive is closed");
  tasks_.cancel_all();
  host_locks_.set_lock(nonce_, false);
  drive_->close();
}

}  // namespace twinblock
