// A target deletes a volume only for a deletion that the metadata records. A volume that is merely absent
// from the metadata is unknown: its data is kept and reported. Every drive has a copy of the recorded
// deletions, from which a metadata recovery restores them.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

void record_volume_deletion(ClusterState& state, Outbox& outbox, VolumeId id);
// For a volume that a shard's registration lists and the metadata lacks.
void register_absent_volume(ClusterState& state, Outbox& outbox, Shard& shard, VolumeId id);
// Whether a copy may have skipped the volume. A majority stores the list before that copy's epoch begins.
bool may_have_been_unknown(const pb::StoredCluster& cluster, VolumeId id);
void record_unknown_volume(pb::StoredCluster& cluster, VolumeId id);

bool has_unknown_volumes(const ClusterState& state);
std::optional<pb::Problem> find_unknown_volume_problem(const ClusterState& state);
// Changes nothing unless every id is that of an unknown or a deleted volume.
Result<pb::AdminReply> delete_unknown_volumes(ClusterState& state, Outbox& outbox,
                                              const pb::DeleteUnknownVolumes& request);

}  // namespace twinblock::manager
