#include "manager/metadata/target_list.h"

#include "base/checksum.h"

namespace twinblock::manager {

uint32_t compute_drive_checksum(const std::string& drive_uuid) {
  return compute_crc32c(to_bytes(drive_uuid));
}

pb::TargetList make_target_list(const ClusterState& state) {
  pb::TargetList list;
  for (const auto& [name, target] : state.targets) {
    if (target.drives.empty()) continue;
    pb::ListedTarget& entry = *list.add_targets();
    entry.set_name(name);
    for (const auto& [uuid, drive] : target.drives) entry.add_drive_checksums(compute_drive_checksum(uuid));
  }
  return list;
}

}  // namespace twinblock::manager
