#include "target/leased_drive.h"

#include <algorithm>

#include "store/block_store.h"
#include "store/medium_nonce.h"
#include "target/lease_holder.h"

namespace twinblock {
namespace {

constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kSlowReadTime = kRenewalInterval / 2;
constexpr Duration kLeaseDuration = 2s;
constexpr Duration kTakeoverDelay = 3s;
constexpr Duration kLockPollInterval = 10ms;
constexpr Duration kSlotPollInterval = 100ms;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kReleasePollInterval = 1ms;
constexpr int kMaxRenewalsPerWrite = 2;

Status make_busy_error(std::string_view relation) {
  return make_error(ErrorCode::kAlreadyExists,
                    "it is {} a drive that another target process has open; list each drive on one target, "
                    "and do not format it",
                    relation);
}

Status make_unknown_owner_error(const Status& error) {
  return make_error(ErrorCode::kIoError, "cannot determine whether another target has the drive open: {}",
                    error);
}

}  // namespace

LeasedDrive::LeasedDrive(Environment& environment, std::unique_ptr<Drive> drive, HostLocks& host_locks,
                         std::string_view target_name)
    : WriteFilteringDrive(*drive),
      environment_(environment),
      owned_drive_(std::move(drive)),
      host_locks_(host_locks),
      target_name_(target_name),
      nonce_(uint64_t{compute_lease_owner_id(target_name, *drive_, host_locks)} << 32 |
             environment.get_random()() >> 32 | 1),
      renewal_lock_(environment, 1),
      tasks_(environment) {}

bool LeasedDrive::is_foreign(const Result<uint64_t>& nonce) const {
  return nonce.is_ok() && *nonce != 0 && *nonce >> 32 != nonce_ >> 32;
}

Task<Status> LeasedDrive::check_request() {
  const Result<uint64_t> request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
  if (!request.is_ok()) co_return make_unknown_owner_error(request.get_status());
  co_return *request == nonce_ ? Status() : make_busy_error("a second path to");
}

Task<Status> LeasedDrive::acquire_lease(std::string drive_uuid, NoSpaceCallback on_no_space) {
  drive_uuid_ = std::move(drive_uuid);
  const Result<uint64_t> request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
  const Result<uint64_t> owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
  const auto is_locked = [this](const Result<uint64_t>& nonce) {
    return nonce.is_ok() && host_locks_.is_held_by_other_process(*nonce);
  };
  // A paused owner erases no request, and one that was just killed may still hold its lock.
  const TimePoint deadline = environment_.get_time() + kTakeoverDelay;
  while (is_locked(owner) || is_locked(request)) {
    if (environment_.get_time() >= deadline) co_return make_busy_error("a second path to, or a copy of,");
    co_await sleep_for(environment_, kLockPollInterval);
  }
  const bool is_owner_unknown = !owner.is_ok() && (!request.is_ok() || *request == 0);
  const bool needs_takeover = is_foreign(owner) || is_foreign(request) || is_owner_unknown;
  SpaceAwaitingDrive awaiting_drive(environment_, *drive_, std::move(on_no_space));
  Drive& drive = needs_takeover ? awaiting_drive : *drive_;
  if (needs_takeover) {
    const Status status = co_await write_nonce(drive, NonceSlot::kTakeoverRequest, nonce_, target_name_);
    if (!status.is_ok()) co_return make_unknown_owner_error(status);
    co_await sleep_for(environment_, kTakeoverDelay);
    const Status request_status = co_await check_request();
    if (request_status.get_code() == ErrorCode::kIoError && !request.is_ok() && owner.is_ok())
      co_return co_await displace_owner(drive);
    TWINBLOCK_CO_RETURN_IF_ERROR(request_status);
  }
  host_locks_.set_lock(nonce_, true);
  is_nonce_stored_ = (co_await write_nonce(drive, NonceSlot::kTarget, nonce_, target_name_)).is_ok();
  if (needs_takeover) {
    // An owner that erases the request after this read finds the new nonce.
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await check_request());
  }
  tasks_.spawn(renew_periodically());
  co_return Status();
}

// An owner cannot refuse through a defective request slot, but it fails the drive once it finds another
// nonce.
Task<Status> LeasedDrive::displace_owner(Drive& drive) {
  host_locks_.set_lock(nonce_, true);
  // The request comes last, because a slow owner that finds it erased does not read the other slot.
  for (const NonceSlot slot : {NonceSlot::kTarget, NonceSlot::kTakeoverRequest}) {
    if (const Status status = co_await write_nonce(drive, slot, nonce_, target_name_); !status.is_ok())
      co_return make_unknown_owner_error(status);
  }
  co_await sleep_for(environment_, kTakeoverDelay);
  const Result<uint64_t> owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
  if (!owner.is_ok()) co_return make_unknown_owner_error(owner.get_status());
  if (*owner != nonce_) co_return make_busy_error("a second path to");
  is_nonce_stored_ = true;
  tasks_.spawn(renew_periodically());
  co_return Status();
}

// The rewrite could hide a takeover, so it counts as a request, which a new owner has time to erase.
Task<Status> LeasedDrive::wait_for_readable_slot() {
  Status status = co_await write_nonce(*drive_, NonceSlot::kTakeoverRequest, nonce_, target_name_);
  TimePoint deadline = environment_.get_time() + kTakeoverDelay;
  while (environment_.get_time() < deadline) {
    co_await sleep_for(environment_, kSlotPollInterval);
    if ((co_await read_nonce(*drive_, NonceSlot::kTarget)).is_ok()) break;
    // A drive that fails every IO would fail the waiting write too. An idle one may recover.
    if (status.get_code() != ErrorCode::kIoError || !is_write_waiting()) continue;
    status = co_await write_nonce(*drive_, NonceSlot::kTakeoverRequest, nonce_, target_name_);
    if (status.get_code() == ErrorCode::kIoError) co_return status;
    deadline = environment_.get_time() + kTakeoverDelay;
  }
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
  // The store decides whether an unreadable drive has failed.
  while (!owner.is_ok() && !request.is_ok()) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await wait_for_readable_slot());
    owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
    request = co_await read_nonce(*drive_, NonceSlot::kTakeoverRequest);
    TWINBLOCK_CO_RETURN_IF_ERROR(failure_);
  }

  const bool may_have_request = !request.is_ok() || is_foreign(request);
  if (!is_request_erased() && owner.is_ok() && !is_foreign(owner)) {
    const Status status = co_await write_nonce(*drive_, NonceSlot::kTakeoverRequest, nonce_, target_name_);
    // Not kNoSpace: the failure is permanent, and SpaceAwaitingDrive would repeat each write indefinitely.
    if (!status.is_ok() && may_have_request)
      co_return make_error(ErrorCode::kIoError, "cannot refuse a takeover of its medium: {}", status);
    owner = co_await read_nonce(*drive_, NonceSlot::kTarget);
  }
  if (!owner.is_ok() && may_have_request) {
    co_return make_error(ErrorCode::kIoError, "another target may have taken over its medium: {}",
                         owner.get_status());
  }
  if (is_foreign(owner)) co_return Status(ErrorCode::kIoError, "another target has taken over its medium");
  is_identity_unverified_ |= owner.is_ok() && *owner == 0;
  if (is_identity_unverified_) TWINBLOCK_CO_RETURN_IF_ERROR(co_await verify_identity());
  if (!owner.is_ok() || *owner == 0)
    std::ignore = co_await write_nonce(*drive_, NonceSlot::kTarget, nonce_, target_name_);
  co_return Status();
}

// A format erases the slots before it writes its superblock. Zeroed sectors alone must not fail the drive.
Task<Status> LeasedDrive::verify_identity() {
  const Result<DriveIdentity> identity = co_await read_drive_identity(*drive_);
  is_identity_unverified_ = !identity.is_ok();
  if (!identity.is_ok() || identity->drive_uuid == drive_uuid_) co_return Status();
  co_return make_error(ErrorCode::kIoError, "its medium has been formatted as drive {}",
                       identity->drive_uuid);
}

Task<> LeasedDrive::renew_lease(TimePoint required_time) {
  const auto is_needed = [&] { return required_time >= lease_end_time_ && failure_.is_ok(); };
  // If the running renewal suffices, the caller must not wait for those that are queued before it.
  Semaphore::Permit permit;
  while (!permit && is_needed())
    permit = co_await renewal_lock_.acquire(1, environment_.get_time() + kLockPollInterval);
  if (!is_needed()) co_return;
  const TimePoint start_time = environment_.get_time();
  if (Status status = co_await verify_ownership(); !status.is_ok()) failure_ = std::move(status);
  if (is_write_waiting()) ++awaited_renewal_count_;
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

// A takeover can complete while a renewal stalls, so such a renewal is repeated. That happens only once, or a
// drive whose reads are always that slow would accept no write.
Task<> LeasedDrive::wait_for_lease() {
  for (int renewal_count = 0; renewal_count < kMaxRenewalsPerWrite; ++renewal_count) {
    last_required_time_ = environment_.get_time();
    co_await renew_lease(last_required_time_);
    if (environment_.get_time() < lease_end_time_ - kLeaseDuration + kTakeoverDelay) break;
  }
}

// An error would make the target report a failed drive while it stops.
Task<> LeasedDrive::wait_for_close() {
  while (failure_.is_ok()) co_await sleep_for(environment_, kSlotPollInterval);
}

Task<> LeasedDrive::release_lease() {
  if (std::exchange(is_releasing_, true) || !failure_.is_ok()) co_return;
  const TimePoint deadline = environment_.get_time() + kReleaseTimeout;
  tasks_.spawn(write_release());
  while (!is_release_finished_ && environment_.get_time() < deadline)
    co_await sleep_for(environment_, kReleasePollInterval);
}

Task<> LeasedDrive::write_release() {
  while (running_write_count_ > 0) co_await sleep_for(environment_, kReleasePollInterval);
  // The nonce of a successor must stay.
  if (environment_.get_time() >= lease_end_time_) co_await wait_for_lease();
  const auto permit = co_await renewal_lock_.acquire();
  if (failure_.is_ok())
    std::ignore = co_await write_nonce(*drive_, NonceSlot::kTarget, nonce_, kReleasedLeaseLabel);
  is_release_finished_ = true;
  co_await wait_for_close();  // The permit prevents further renewals.
}

void LeasedDrive::close() {
  failure_ = Status(ErrorCode::kIoError, "the drive is closed");
  tasks_.cancel_all();
  host_locks_.set_lock(nonce_, false);
  drive_->close();
}

Task<Status> check_no_lease(Environment& environment, Drive& drive) {
  bool may_have_owner = false;
  for (const NonceSlot slot : {NonceSlot::kTarget, NonceSlot::kTakeoverRequest}) {
    const Result<uint64_t> nonce = co_await read_nonce(drive, slot);
    may_have_owner |= nonce.is_ok() ? *nonce != 0 : nonce.get_code() != ErrorCode::kOutOfRange;
  }
  if (!may_have_owner) co_return Status();
  const uint64_t nonce = environment.get_random()() | 1;
  if (const Status status = co_await write_nonce(drive, NonceSlot::kTakeoverRequest, nonce); !status.is_ok())
    co_return make_unknown_owner_error(status);
  const TimePoint deadline = environment.get_time() + kTakeoverDelay;
  while (environment.get_time() < deadline) {
    co_await sleep_for(environment, kSlotPollInterval);
    const Result<uint64_t> request = co_await read_nonce(drive, NonceSlot::kTakeoverRequest);
    if (!request.is_ok()) co_return make_unknown_owner_error(request.get_status());
    if (*request != nonce) {
      co_return make_error(ErrorCode::kBusy, "{} is a second path to a drive that a running target has open",
                           drive.get_path());
    }
  }
  co_return Status();
}

}  // namespace twinblock
