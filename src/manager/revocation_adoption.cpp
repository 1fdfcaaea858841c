#include "manager/revocation_adoption.h"

#include <spdlog/spdlog.h>

namespace twinblock::manager {

void adopt_revocations(ClusterState& state, Outbox& outbox, const Shard& shard,
                       const pb::CredentialRevocations& revocations) {
  if (state.cluster->recovery_base_id() == 0) return;
  const size_t previous_count = state.revoked_serials->get_count();
  for (const uint64_t serial : revocations.certificate_serials()) {
    if (serial != 0 && !state.revoked_serials->contains(serial) &&
        state.revoked_serials->get_count() < kMaxRevokedSerialCount)
      state.edit_revoked_serials().add_serial(serial);
  }
  if (state.revoked_serials->get_count() == previous_count) return;
  spdlog::warn("target {} has {} revocations that a metadata recovery has missed; they apply again",
               shard.target->get_name(), state.revoked_serials->get_count() - previous_count);
  for (auto& [id, other] : state.shards) outbox.send_revocations(other);
  for (auto& [id, node] : state.nodes) outbox.send_delta(node);
  state.request_majority();
}

}  // namespace twinblock::manager
