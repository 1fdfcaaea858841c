// Identifies the holder of a lease without a label, which release 1.1.0 wrote, from the drive's records.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace twinblock {

// Whether `target_name`, now on `host_id`, was the last target to open the store that has `records`. A group
// record with the last incarnation decides. Without one, that incarnation must have run on `host_id`, and no
// record may assign the drive to another target. Malformed records prove nothing.
bool is_last_owner(const std::map<std::string, std::string>& records, const std::string& drive_uuid,
                   const std::string& target_name, uint32_t host_id);

}  // namespace twinblock
