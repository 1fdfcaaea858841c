#include "manager/metadata/diverged_groups.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quoted_text.h"
#include "manager/groups/group_branches.h"
#include "protocol/drive_checksum.h"

namespace twinblock::manager {
namespace {

struct ReportedRecord {
  const pb::GroupRecord* record = nullptr;
  std::string_view target_name;
  std::string_view drive_path;
  uint32_t drive_checksum = 0;
  const std::set<uint32_t>* listed_checksums = nullptr;  // Of the drives in the target lists of its target.
};

std::string describe_drive(const ReportedRecord& report) {
  return fmt::format("{} {}", report.target_name, quote_text(report.drive_path));
}

// The records of earlier releases list no branches, but have the epoch of their last salvage.
bool excludes_record(const pb::GroupRecord& record, const pb::GroupRecord& other) {
  return has_diverging_branch(record, other) || has_used_skipped_epoch(record, other) ||
         (record.phase() != pb::GROUP_PHASE_SALVAGING && other.epoch() > record.last_salvage_epoch() &&
          other.last_salvage_epoch() < record.last_salvage_epoch() && other.epoch() > record.epoch());
}

std::set<std::string> list_excluded_drives(const pb::GroupRecord& record,
                                           const std::vector<ReportedRecord>& reports) {
  std::set<std::string> drives;
  for (const ReportedRecord& report : reports) {
    if (excludes_record(record, *report.record)) drives.insert(describe_drive(report));
  }
  return drives;
}

std::set<std::string> list_unlisted_drives(const ReportedRecord& report,
                                           const std::vector<ReportedRecord>& reports,
                                           bool (*may_be_newer)(const pb::GroupRecord&,
                                                                const pb::GroupRecord&)) {
  std::set<std::string> drives;
  for (const ReportedRecord& other : reports) {
    if (may_be_newer(*report.record, *other.record) &&
        !report.listed_checksums->contains(other.drive_checksum))
      drives.insert(describe_drive(other));
  }
  return drives;
}

// M2. A drive that the target of a record does not list may have been added after a restored backup.
Status check_dropped_gaps(const std::vector<ReportedRecord>& reports) {
  for (const ReportedRecord& report : reports) {
    const std::set<std::string> drives = list_unlisted_drives(report, reports, may_have_used_dropped_gap);
    if (drives.empty()) continue;
    return make_error(ErrorCode::kBusy,
                      "group {} has served for many reboots without drives that have later writes if it was "
                      "restored from a backup; take out or format ({}), or to keep their data instead, the "
                      "group's other drives",
                      report.record->group_id(), fmt::join(drives, ", "));
  }
  return {};
}

Status check_unlisted_margins(const std::vector<ReportedRecord>& reports,
                              const std::set<uint32_t>& old_checksums) {
  for (ReportedRecord report : reports) {
    // Feature level 1 has no target lists, so only the old metadata can list the drives.
    if (report.listed_checksums->empty()) report.listed_checksums = &old_checksums;
    if (report.listed_checksums->empty()) continue;
    const std::set<std::string> drives =
        list_unlisted_drives(report, reports, may_have_written_in_unlisted_margin);
    if (drives.empty()) continue;
    return make_error(
        ErrorCode::kBusy,
        "group {} may have later writes on drives that a recovery by an earlier release has missed ({}); "
        "to keep those writes, take out the group's other drives before you pass --allow-missing-targets, "
        "but only if the missed drives served last, because former replicas would return old data; "
        "with both sets present, that option deletes the missed replicas of all such groups",
        report.record->group_id(), fmt::join(drives, ", "));
  }
  return {};
}

Status check_group(const std::vector<ReportedRecord>& reports) {
  for (const ReportedRecord& report : reports) {
    for (const ReportedRecord& other : reports) {
      if (!excludes_record(*report.record, *other.record)) continue;
      const auto missed_drives = list_excluded_drives(*report.record, reports);
      if (!has_diverging_branch(*report.record, *other.record) &&
          has_used_skipped_epoch(*report.record, *other.record) &&
          !excludes_record(*other.record, *report.record)) {
        return make_error(
            ErrorCode::kBusy,
            "group {} was restored with the metadata, and has served without drives that had later writes; "
            "take out or format ({}), or to keep their data instead, the group's other drives",
            report.record->group_id(), fmt::join(missed_drives, ", "));
      }
      if (excludes_record(*other.record, *report.record)) {
        return make_error(
            ErrorCode::kBusy,
            "group {} has served on two sets of drives after a restore or forced recoveries, and either may "
            "have the later writes; take out or format ({}) or ({})",
            report.record->group_id(), fmt::join(missed_drives, ", "),
            fmt::join(list_excluded_drives(*other.record, reports), ", "));
      }
      return make_error(
          ErrorCode::kBusy,
          "group {} was salvaged or accepted after a forced recovery, and drives that were missing "
          "then would replace its later writes; take out or format ({}), or to keep their data "
          "instead, the group's other drives",
          report.record->group_id(), fmt::join(missed_drives, ", "));
    }
  }
  return check_dropped_gaps(reports);
}

}  // namespace

Status check_for_diverged_groups(const ShardInventories& shards,
                                 const std::vector<pb::StoredDrive>& old_drives,
                                 bool allows_missing_targets) {
  std::map<uint32_t, std::vector<ReportedRecord>> reports;          // By group id.
  std::map<std::string_view, std::set<uint32_t>> listed_checksums;  // By target name.
  for (const auto& [id, shard] : shards) {
    std::set<uint32_t>& checksums = listed_checksums[shard.peer.name];
    for (const pb::ListedTarget& target : shard.volumes->target_list().targets())
      checksums.insert(target.drive_checksums().begin(), target.drive_checksums().end());
    for (const pb::DriveInventory& drive : shard.registration.drives()) {
      if (!is_readable(drive)) continue;
      for (const pb::ReplicaReport& replica : drive.replicas())
        reports[replica.group_id()].push_back(
            {&replica.active_record(), shard.peer.name, drive.report().path(),
             compute_drive_checksum(drive.report().drive_uuid()), &checksums});
    }
  }
  std::set<uint32_t> old_checksums;
  for (const pb::StoredDrive& drive : old_drives) old_checksums.insert(compute_drive_checksum(drive.uuid()));
  for (const auto& [group_id, group_reports] : reports) {
    TWINBLOCK_RETURN_IF_ERROR(check_group(group_reports));
    if (!allows_missing_targets)
      TWINBLOCK_RETURN_IF_ERROR(check_unlisted_margins(group_reports, old_checksums));
  }
  return {};
}

}  // namespace twinblock::manager
