#include "manager/status/late_write_status.h"

#include <fmt/format.h>

#include "manager/groups/late_writes.h"
#include "protocol/lost_range_list.h"

namespace twinblock::manager {
namespace {

constexpr size_t kMaxListedLateRangeCount = 8;

void add_late_ranges(const Group& group, const pb::LateSource& source, LostRangeList& ranges) {
  const auto writes = group.late_writes.find(source.drive_uuid());
  if (writes == group.late_writes.end()) return;
  const std::set<VolumeId> volume_ids = list_late_volumes(group, source);
  for (const pb::VersionedRange& range : writes->second) {
    if (!volume_ids.contains(VolumeId{range.volume_id()})) continue;
    const pb::VolumeRecord& record = group.volumes.at(VolumeId{range.volume_id()})->get_record();
    ranges.add_blocks(get_block_range(group.get_id(), range), VolumeLayout(record),
                      record.size_bytes() / kBlockSize);
  }
}

}  // namespace

void add_late_writes(const ClusterState& state, ProblemList& problems) {
  NameSet target_names;
  std::map<VolumeId, const Volume*> volumes;
  LostRangeList ranges;
  for (const auto& [group_id, group] : state.groups) {
    for (const pb::LateSource& source : group.stored->late_sources) {
      const auto drive = state.drives.find(source.drive_uuid());
      if (drive == state.drives.end()) continue;
      for (const VolumeId id : list_late_volumes(group, source)) {
        volumes[id] = group.volumes.at(id);
        target_names.insert(drive->second.target->get_name());
      }
      add_late_ranges(group, source, ranges);
    }
  }
  if (volumes.empty()) return;
  std::vector<std::string> descriptions;
  for (const pb::LostRange& range : ranges.take_ranges()) {
    if (descriptions.size() == kMaxListedLateRangeCount) break;
    descriptions.push_back(fmt::format("{} bytes at {} of {}", range.size_bytes(), range.offset_bytes(),
                                       volumes.at(VolumeId{range.volume_id()})->get_name()));
  }
  ProblemScope scope{.targets = target_names};
  for (const auto& [id, volume] : volumes) scope.volumes.push_back(volume);
  problems.add_problem(
      pb::PROBLEM_CAUSE_LATE_WRITES,
      fmt::format("former replicas on {} have writes that reads do not return{}",
                  fmt::join(target_names, ", "),
                  descriptions.empty() ? "" : fmt::format(" (first: {})", fmt::join(descriptions, ", "))),
      "if drives were restored from images, these writes may have been acknowledged: detach the writers, and "
      "run `twinblock volume salvage VOLUME --restore-late-writes`; otherwise free the space with "
      "--discard-late-writes",
      std::move(scope));
}

}  // namespace twinblock::manager
