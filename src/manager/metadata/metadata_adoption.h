// The term of a manager whose metadata names no cluster, as that of release 1.0.0. It changes nothing until a
// target of this cluster registers a drive that the metadata knows. It then stores the cluster id and ends
// the term.
#pragma once

#include "manager/leader.h"

namespace twinblock::manager {

// Returns null if `snapshot` knows no drive. It then describes no data, and any cluster may take it.
std::unique_ptr<TermHandler> create_metadata_adoption(const TermContext& context,
                                                      const MetadataSnapshot& snapshot);

Task<Status> commit_metadata_owner(const TermContext& context);

}  // namespace twinblock::manager
