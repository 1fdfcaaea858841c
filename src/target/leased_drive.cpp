#include "target/leased_drive.h"

#include <algorithm>

#include "base/checksum.h"
#include "store/medium_nonce.h"

namespace twinblock {
namespace {

constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kSlowReadTime = kRenewalInterval / 2;
constexpr Duration kLeaseDuration = 2s;
constexpr Duration kTakeoverDelay = 3s;
constexpr Duration kLockPollInterval = 10ms;

Status make_busy_error(std::string_view relation) {
  return make_error(ErrorCode::kAlreadyExists,
                    "it is {} a drive that another target process has open; list each drive on one target, "
                    "and do not format it",
                    relation);
}

// Processes that cannot see each other's locks must differ, so that one requests a takeover from the other.
uint32_t compute_owner_id(std::string_view target_name, const Drive& drive, const HostLocks& host_locks) {
  const std::string name = fmt::format("{} {}", target_name, host_locks.get_namespace_id());
  return compute_crc32c(to_bytes(name), drive.get_hardware_ids().host_id);
}

}  // namespace

LeasedDrive::LeasedDrive(Environment& environment, std::unique_ptr<Drive> drive, HostLocks& host_locks,
                         std::string_view target_name)
    : environment_(environment),
      drive_(std::move(drive)),
      host_locks_(host_locks),
      nonce_(uint64_t{compute_owner_id(target_name, *drive_, host_locks)} << 32 |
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

Task<Status> LeasedDrive::verify_ownership() {
  const TimePoint start_time = environment_.get_time();
  Result<uint64_t> request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
  const auto is_request_erased = [&] { return request.is_ok() && *request == nonce_; };
  // Every takeover overwrites this slot, so a slow drive needs no second read.
  if (is_request_erased() && environment_.get_time() - start_time >= kSlowReadTime) co_return Status();
  Result<uint64_t> owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
  // A failed read can take longer than a takeover.
  if (!owner.is_ok() && request.is_ok()) request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
  // The store decides whether an unreadable drive has failed. A write here could hide a takeover.
  if (!owner.is_ok() && !request.is_ok()) co_return Status();

  const bool may_have_request = !request.is_ok() || is_foreign(request);
  if (!is_request_erased() && owner.is_ok() && !is_foreign(owner)) {
    const Status status = co_await write_nonce(*drive_, NonceSlot::kTakeoverRequest, nonce_);
    if (!status.is_ok() && may_have_request) co_return status;
    owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
  }
  if (!owner.is_ok() && may_have_request) {
    co_return make_error(ErrorCode::kIoError, "another target may have taken over its medium: {}",
                         owner.get_status());
  }
  if (is_foreign(owner)) co_return Status(ErrorCode::kIoError, "another target has taken over its medium");
  if (!owner.is_ok() || *owner == 0) std::ignore = co_await write_nonce(*drive_, NonceSlot::kTarget, nonce_);
  co_return Status();
}

Task<> LeasedDrive::renew_lease(TimePoint required_time) {
  const auto permit = co_await renewal_lock_.acquire();
  if (required_time < lease_end_time_ || !failure_.is_ok()) co_return;
  const TimePoint start_time = environment_.get_time();
  if (Status status = co_await verify_ownership(); !status.is_ok()) failure_ = std::move(status);
  lease_end_time_ = start_time + kLeaseDuration;
}

Task<> LeasedDrive::renew_periodically() {
  while (failure_.is_ok()) {
    const TimePoint start_time = environment_.get_time();
    co_await renew_lease(start_time + kLeaseDuration);
    // An equally slow renewal must complete before this lease ends.
    const Duration renewal_time = environment_.get_time() - start_time;
    const Duration delay = std::min(kRenewalInterval, kLeaseDuration - 2 * renewal_time);
    if (delay > Duration::zero()) co_await sleep_for(environment_, delay);
  }
}

void LeasedDrive::close() {
  failure_ = Status(ErrorCode::kIoError, "the drive is closed");
  tasks_.cancel_all();
  host_locks_.set_lock(nonce_, false);
  drive_->close();
}

}  // namespace twinblock
