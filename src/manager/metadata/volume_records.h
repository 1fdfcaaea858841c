// From feature level 2 on, a large volume record is stored as a base, "volume/<id>", and one patch with all
// changes since, "volume-patch/<id>". Writing either is atomic: a new base makes the old patch obsolete.
#pragma once

#include "manager/metadata/metadata_codec.h"

namespace twinblock::manager {

Mutation make_patch_erasure(VolumeId id);
// Writes the patch, or a new base once the patches have cost as many bytes.
void add_volume_mutations(ClusterState& state, Volume& volume, std::vector<Mutation>& mutations);
// Brings `record`, a base in `snapshot`, up to date. Returns whether the key of its patch exists, or fails
// with kDataLoss.
Result<bool> apply_stored_patch(const MetadataSnapshot& snapshot, pb::StoredVolume& record);

}  // namespace twinblock::manager
