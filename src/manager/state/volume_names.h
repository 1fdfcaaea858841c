// The rules for several volume records with one name.
#pragma once

#include <functional>
#include <string>
#include <tuple>

#include "protocol/topology.pb.h"

namespace twinblock::manager {

// The volume with the highest value keeps the name.
std::tuple<bool, uint64_t, uint64_t> get_name_priority(const pb::VolumeState& state);
// Returns the first unused one of NAME.ID, NAME.ID.2, NAME.ID.3 and so on.
std::string generate_unique_name(const pb::VolumeRecord& volume,
                                 const std::function<bool(const std::string&)>& is_used);

}  // namespace twinblock::manager
