// Reads a snapshot from each replica alone, without the client's read path and its repairs.
#pragma once

#include "base/ids.h"
#include "protocol/admin.pb.h"
#include "sim_environment/simulation.h"
#include "tools/history/snapshot_checker.h"

namespace twinblock::sim {

// Appends the first `block_count` blocks of each in_sync replica to `reads`. `volume` is the reply to
// show_volume. Returns the first error, and still reads the other replicas. Precondition: the blocks are in
// one stripe unit.
Task<Status> read_snapshot_copies(Process& process, pb::AdminReply volume, LayerNumber top_layer,
                                  uint32_t block_count, std::vector<history::SnapshotRead>& reads);

}  // namespace twinblock::sim
