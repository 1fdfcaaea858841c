#include "target/lease_holder.h"

#include "base/checksum.h"
#include "base/quoted_text.h"
#include "store/medium_nonce.h"

namespace twinblock {

uint32_t compute_lease_owner_id(std::string_view target_name, const Drive& drive,
                                const HostLocks& host_locks) {
  const std::string name = fmt::format("{} {}", target_name, host_locks.get_namespace_id());
  return compute_crc32c(to_bytes(name), drive.get_hardware_ids().host_id);
}

std::string LeaseHolder::describe_target() const {
  return target_name.empty() ? "an unknown target" : "target " + quote_text(target_name);
}

Task<std::optional<LeaseHolder>> read_lease_holder(Drive& drive, HostLocks& host_locks,
                                                   std::string own_target_name) {
  // An owner writes its nonce to both slots.
  for (const NonceSlot slot : {NonceSlot::kTarget, NonceSlot::kTakeoverRequest}) {
    const Result<LabeledNonce> lease = co_await read_labeled_nonce(drive, slot);
    if (!lease.is_ok() || lease->nonce == 0) continue;
    if (lease->label == kReleasedLeaseLabel) break;
    const std::string& name = lease->label.empty() ? own_target_name : lease->label;
    LeaseHolder holder{.target_name = lease->label,
                       .is_local = lease->nonce >> 32 == compute_lease_owner_id(name, drive, host_locks),
                       .has_host_lock = host_locks.is_held_by_other_process(lease->nonce)};
    co_return holder;
  }
  co_return std::nullopt;
}

}  // namespace twinblock
