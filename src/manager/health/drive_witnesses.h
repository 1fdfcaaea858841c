// E6: compares what a drive holds of each incarnation with the evidence that is kept outside the drive.
#pragma once

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// For a target that stores no history, this has only the current `incarnation`.
pb::IncarnationHistory get_history(const pb::DriveInventory& inventory, uint64_t incarnation);
// An upper bound of the last commit of `incarnation` that the drive holds. It is exact if `history` lists
// that incarnation and a successor.
uint64_t get_retained_sequence(const pb::IncarnationHistory& history, uint64_t incarnation);

// These four describe the drive as it last registered in this term.
bool is_in_history(const Drive& drive, uint64_t incarnation);
// Commits of `incarnation` that a witness attests and the drive lacks. A lower bound unless is_in_history().
uint64_t count_missing_commits(const Drive& drive, uint64_t incarnation);
// The drive has every commit on which a reply of `incarnation` depends.
bool is_witnessed(const Drive& drive, uint64_t incarnation);
// An operator has confirmed the drive after `incarnation` ended.
bool is_confirmed(const Drive& drive, uint64_t incarnation);

bool has_final_witness(const Drive& drive, uint64_t incarnation);
// R7: the next incarnation could tell an interrupted commit from a corrupted one, and so has dropped any.
bool has_dropped_interrupted_commit(const Drive& drive, uint64_t incarnation);
// Combines `witness` with the stored one of its incarnation.
void store_witness(ClusterState& state, Drive& drive, const pb::CommitWitness& witness);

// E7: whether `id`, from the drive's history, may have had another value in `incarnation`.
bool has_changed_since(const Drive& drive, const pb::HardwareId& id, uint64_t incarnation);

}  // namespace twinblock::manager
