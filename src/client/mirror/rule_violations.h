// Deliberately wrong algorithms. They run only when the simulator disables a protocol rule.
#pragma once

#include "client/mirror/replica_fan_out.h"

namespace twinblock::rule_violations {

// Violates C3: sends a repair again in a later epoch, without a new read.
inline Task<Status> resend_stale_repair(const EpochContext& stale_context, BlockRange range,
                                        RunSpan written_runs, ByteSpan data, RunSpan settled_runs) {
  for (;;) {
    const EpochContext context(stale_context.io, stale_context.group);
    if (context.members.all != 0) {
      ReplicaFanOut fan_out(context, range);
      fan_out.set_payload(written_runs, data);
      fan_out.send(context.members.all, Opcode::kRepairWrite);
      const Status status = co_await fan_out;
      if (status.get_code() == ErrorCode::kStaleEpoch) continue;
      TWINBLOCK_CO_RETURN_IF_ERROR(status);
    }
    settle_runs(context, range, settled_runs);
    co_return Status();
  }
}

}  // namespace twinblock::rule_violations
