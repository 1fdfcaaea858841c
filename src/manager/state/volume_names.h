// The rules for several volume records with one name.
#pragma once

#include <functional>
#include <string>
#include <utility>

#include "manager/state/cluster_state.h"

namespace twinblock::manager {

// For a name that is assigned now. It is 0 while an earlier release can still lead, whose later names have
// none.
uint64_t get_naming_revision(const ClusterState& state);
// The volume with the highest value keeps the name. An attachment proves nothing: its fence may be
// incomplete.
std::pair<uint64_t, uint64_t> get_name_priority(const pb::VolumeRecord& volume);
// Returns the first unused one of NAME.ID, NAME.ID.2, NAME.ID.3 and so on.
std::string generate_unique_name(const pb::VolumeRecord& volume,
                                 const std::function<bool(const std::string&)>& is_used);

}  // namespace twinblock::manager
