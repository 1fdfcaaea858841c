#include "client/control/shard_probe.h"

#include "protocol/slowness.h"

namespace twinblock {
namespace {

constexpr Duration kProbeLifetime =
    5s;  // Longer than a leader failover, and than a redial's gap in the reports.

}  // namespace

ShardProbes::Probe::Probe(TargetConnection& probed_connection, uint64_t incarnation)
    : connection(probed_connection) {
  connection.add_replica(incarnation);
}

ShardProbes::Probe::~Probe() {
  cancel();
  connection.remove_replica();
}

// It names no group, so the target refuses it from memory.
OutgoingRequest ShardProbes::Probe::build_request() const {
  return {.header = {.opcode = Opcode::kProbe}, .data = kProbePadding};
}

void ShardProbes::request_probe(const pb::Replica& shard) {
  TargetConnection& connection = connections_.get_connection(shard.target_name(), shard.address());
  Probe& probe = probes_.try_emplace({shard.target_name(), shard.address()}, connection, shard.incarnation())
                     .first->second;
  probe.expiry_time = connections_.get_environment().get_time() + kProbeLifetime;
  if (!probe.is_linked()) connection.submit(probe);
}

void ShardProbes::run_tick() {
  const TimePoint now = connections_.get_environment().get_time();
  std::erase_if(probes_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
}

}  // namespace twinblock
