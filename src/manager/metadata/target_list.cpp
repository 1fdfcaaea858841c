#include "manager/metadata/target_list.h"

#include "base/checksum.h"

namespace twinblock::manager {

uint32_t compute_drive_set_checksum(const std::set<std::string>& drive_uuids) {
  uint32_t checksum = 0;
  for (const std::string& uuid : drive_uuids) checksum = compute_crc32c(to_bytes(uuid), checksum);
  return checksum;
}

pb::TargetList make_target_list(const ClusterState& state) {
  pb::TargetList list;
  for (const auto& [name, target] : state.targets) {
    std::set<std::string> drive_uuids;
    for (const auto& [uuid, drive] : target.drives) drive_uuids.insert(uuid);
    if (drive_uuids.empty()) continue;
    pb::ListedTarget& entry = *list.add_targets();
    entry.set_name(name);
    entry.set_drive_set_checksum(compute_drive_set_checksum(drive_uuids));
  }
  return list;
}

}  // namespace twinblock::manager
