// Saves and restores what a store keeps in memory: the leaves, the unsettled runs, the records and the zones.
#pragma once

#include <vector>

#include "store/slot_writer.h"

namespace twinblock::store {

// The work that write_checkpoint() will count, if its stream is as long as the previous one.
Duration estimate_stream_work(const StoreState& state, const BlockMap::Snapshot& snapshot);

// Returns the slots of the new checkpoint, each page before its copy. The unsettled runs, the obsolete
// versions and the records are saved as they are at the time, not as they were at the snapshot: replaying the
// log over them gives the same result, provided that the log is durable up to this point before the
// checkpoint is used.
Task<std::vector<Sector>> write_checkpoint(StoreState& state, Pacer& pacer, SlotWriter& writer,
                                           const BlockMap::Snapshot& snapshot);

// Restores the checkpoint that the superblock names. Fails with kDataLoss if it is damaged.
Task<Status> read_checkpoint(StoreState& state, Drive& drive);

}  // namespace twinblock::store
