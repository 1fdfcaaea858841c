// A lost mark destroys no data (R12). Before a replica stores one, it copies the intact versions of the block
// to its stored version namespaces: those of all sources in a salvage, and otherwise its own. A syncing
// replica exchanges them with the in_sync ones before its copy completes, so every complete replica has them
// all. They are freed once an overwrite of the block is settled.
#pragma once

#include "target/recovery/version_table.h"

namespace twinblock {

// Stores on one holder every version that any holder has of the blocks of the lost marks among `runs`. It
// passes those marks to `store_marks` in small batches, each once its versions are durable. The marks free
// the holder's own data, so a nearly full drive has space for the next batch.
Task<Status> preserve_versions(std::vector<VersionHolder> holders, int destination_index, SegmentId segment,
                               RunSpan runs, std::function<Task<Status>(RunList&)> store_marks = {});

// For a syncing replica that has copied all lost marks.
Task<Status> exchange_preserved_versions(ReplicaContext& context);

// Runs in a serving epoch for as long as the replica may have preserved versions. Frees those of overwritten
// blocks, and restores damaged ones from the other replicas.
Task<> maintain_preserved_versions(ReplicaContext& context);

}  // namespace twinblock
