// Describes a string by its differences from a similar one, the base.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/topology.pb.h"

namespace twinblock {

// Smaller records are sent and stored whole.
constexpr size_t kMinPatchedRecordBytes = 2048;

// Takes linear time. A patch for an empty base applies to every base.
pb::BytePatch compute_patch(std::string_view base, std::string_view result);
// Fails if the patch is damaged or has another base, or its result exceeds 64 MiB.
std::optional<std::string> apply_patch(std::string_view base, const pb::BytePatch& patch);

}  // namespace twinblock
