#include "target/medium_claims.h"

#include <algorithm>

#include "io/synchronization.h"
#include "store/medium_nonce.h"
#include "target/last_owner.h"
#include "target/lease_holder.h"
#include "target/record_reader.h"

namespace twinblock {
namespace {

constexpr Duration kUuidLockPollInterval = 2ms;

}  // namespace

bool MediumClaims::try_lock_uuid(const std::string& drive_uuid) {
  const std::scoped_lock lock(mutex_);
  return locked_uuids_.insert(drive_uuid).second;
}

Task<MediumClaims::UuidLock> MediumClaims::lock_uuid(Environment& environment, std::string drive_uuid) {
  while (!try_lock_uuid(drive_uuid)) co_await sleep_for(environment, kUuidLockPollInterval);
  co_return UuidLock(this, [drive_uuid](MediumClaims* claims) {
    const std::scoped_lock lock(claims->mutex_);
    claims->locked_uuids_.erase(drive_uuid);
  });
}

std::vector<MediumClaims::Claim> MediumClaims::list_claims(const std::string& drive_uuid) {
  const std::scoped_lock lock(mutex_);
  std::vector<Claim> claims = claims_;
  std::erase_if(claims, [&](const Claim& claim) { return claim.drive_uuid != drive_uuid; });
  return claims;
}

// The target's own lease may be from before a reboot. No manager is asked about it, because after a power
// loss the managers need the drives first.
Task<MediumClaims::HolderCheck> MediumClaims::check_remote_holder(Environment& environment, Drive& drive,
                                                                  std::string drive_uuid,
                                                                  std::string target_name,
                                                                  StoreOptions store_options) {
  const std::optional<LeaseHolder> holder = co_await read_lease_holder(drive, host_locks_, target_name);
  HolderCheck check;
  if (!holder || holder->is_local || holder->target_name == target_name) co_return check;
  if (holder->target_name.empty()) {
    const auto records = co_await read_store_records(environment, drive, store_options);
    const LastOwner owner = records.is_ok() ? identify_last_owner(*records, drive_uuid, target_name,
                                                                  drive.get_hardware_ids().host_id)
                                            : LastOwner::kOtherTarget;
    if (owner == LastOwner::kThisTarget) co_return check;
    check.may_be_own_lease = owner == LastOwner::kUnrecorded;
  }
  check.status =
      make_error(ErrorCode::kBusy,
                 "it has the lease of {}, which may still use it; it opens once the manager accepts the "
                 "move, or after `twinblock drive release-lease`",
                 holder->describe_target());
  co_return check;
}

Task<Result<LeasedDrive*>> MediumClaims::claim_medium(Environment& environment, std::unique_ptr<Drive>& drive,
                                                      std::string drive_uuid, std::string target_name,
                                                      NoSpaceCallback on_no_space) {
  const UuidLock uuid_lock = co_await lock_uuid(environment, drive_uuid);
  const std::vector<Claim> claims = list_claims(drive_uuid);
  for (const Claim& claim : claims) {
    const Result<uint64_t> nonce = co_await read_nonce(*drive, NonceSlot::kTarget);
    if (nonce.is_ok() && claim.nonce && *nonce != *claim.nonce) continue;
    co_return make_error(ErrorCode::kAlreadyExists,
                         "it {} a second path to {}, which is in use; list only one of them in `drives`, and "
                         "format neither",
                         nonce.is_ok() && claim.nonce ? "is" : "may be", claim.path);
  }
  drive = std::make_unique<LeasedDrive>(environment, std::move(drive), host_locks_, target_name);
  auto& leased_drive = static_cast<LeasedDrive&>(*drive);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await leased_drive.acquire_lease(drive_uuid, std::move(on_no_space)));
  Claim claim{drive.get(), drive->get_path(), drive_uuid, leased_drive.get_stored_nonce()};
  const std::scoped_lock lock(mutex_);
  claimed_uuids_.insert(drive_uuid);
  claims_.push_back(std::move(claim));
  co_return &leased_drive;
}

void MediumClaims::release_medium(const Drive& drive) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(claims_, [&](const Claim& claim) { return claim.drive == &drive; });
}

bool MediumClaims::was_uuid_claimed(const std::string& drive_uuid) {
  const std::scoped_lock lock(mutex_);
  return claimed_uuids_.contains(drive_uuid);
}

}  // namespace twinblock
