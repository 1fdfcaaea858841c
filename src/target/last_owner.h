// Identifies the holder of a lease without a label, which release 1.1.0 wrote, from the drive's records.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace twinblock {

enum class LastOwner : uint8_t { kThisTarget, kUnrecorded, kOtherTarget };

// Whether `target_name`, now on `host_id`, was the last target to open the store that has `records`. A group
// record with the last incarnation decides. Without one the result is kUnrecorded, if that incarnation ran on
// `host_id`, which containers share, and no record assigns the drive to another target. Malformed records
// count as those of another target.
LastOwner identify_last_owner(const std::map<std::string, std::string>& records,
                              const std::string& drive_uuid, const std::string& target_name,
                              uint32_t host_id);

}  // namespace twinblock
