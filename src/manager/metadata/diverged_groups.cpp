#include "manager/metadata/diverged_groups.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quoted_text.h"

namespace twinblock::manager {
namespace {

struct ReportedRecord {
  const pb::GroupRecord* record = nullptr;
  std::string_view target_name;
  std::string_view drive_path;
};

Status check_group(const std::vector<ReportedRecord>& reports) {
  const pb::GroupRecord& newest = *std::ranges::max(reports, {}, [](const ReportedRecord& report) {
                                     return report.record->epoch();
                                   }).record;
  uint32_t salvage_epoch = 0;
  for (const ReportedRecord& report : reports) {
    if (report.record->phase() == pb::GROUP_PHASE_SERVING)
      salvage_epoch = std::max(salvage_epoch, report.record->last_salvage_epoch());
  }
  if (newest.last_salvage_epoch() >= salvage_epoch) return {};
  std::set<std::string> missed_drives;
  for (const ReportedRecord& report : reports) {
    if (report.record->epoch() > salvage_epoch && report.record->last_salvage_epoch() < salvage_epoch)
      missed_drives.insert(fmt::format("{} {}", report.target_name, quote_text(report.drive_path)));
  }
  return make_error(ErrorCode::kBusy,
                    "group {} was salvaged after a forced recovery, and drives that were missing then would "
                    "replace its later writes; take out or format ({})",
                    newest.group_id(), fmt::join(missed_drives, ", "));
}

}  // namespace

Status check_for_diverged_groups(const ShardInventories& shards) {
  std::map<uint32_t, std::vector<ReportedRecord>> reports;  // By group id.
  for (const auto& [id, shard] : shards) {
    for (const pb::DriveInventory& drive : shard.registration.drives()) {
      if (!is_readable(drive)) continue;
      for (const pb::ReplicaReport& replica : drive.replicas())
        reports[replica.group_id()].push_back(
            {&replica.active_record(), shard.peer.name, drive.report().path()});
    }
  }
  for (const auto& [group_id, group_reports] : reports) TWINBLOCK_RETURN_IF_ERROR(check_group(group_reports));
  return {};
}

}  // namespace twinblock::manager
