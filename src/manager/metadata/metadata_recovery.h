// The term of a manager whose metadata is lost or older than the drives. It changes no epoch and fences
// nobody, so IO continues, until an administrator has it rebuild the metadata from what the targets report.
#pragma once

#include "manager/leader.h"

namespace twinblock::manager {

// With `is_metadata_usable`, the term ends without a change if the request is refused or does not arrive.
std::unique_ptr<TermHandler> create_metadata_recovery(const TermContext& context,
                                                      const MetadataSnapshot& snapshot,
                                                      const pb::StoredCluster& cluster,
                                                      bool is_metadata_usable);

}  // namespace twinblock::manager
