// E4: a record of the store says that a replica may lack the data of settled blocks, because it did not fit.
// Those blocks have fewer copies than their group has members. The record precedes the first such block, and
// ReplicaRepair erases it once it has restored all.
#pragma once

#include <vector>

#include "store/block_store.h"

namespace twinblock {

bool has_omission_record(const BlockStore& store, GroupId group_id);
// Does nothing if the record is already in that state.
Task<Status> set_omission_record(BlockStore& store, GroupId group_id, bool is_present);
std::vector<GroupId> list_omission_records(const BlockStore& store);

}  // namespace twinblock
