#include "manager/metadata/unused_installs.h"

#include "manager/health/drive_witnesses.h"
#include "protocol/group_record.h"

namespace twinblock::manager {
namespace {

// Whether the drive has every commit of `incarnation`.
bool has_witness(const pb::RegisterShard& registration, const pb::DriveInventory& drive,
                 uint64_t incarnation) {
  if (incarnation == registration.incarnation()) return true;
  return std::ranges::any_of(drive.witnesses(), [&](const pb::CommitWitness& witness) {
    return witness.is_final() && witness.incarnation() == incarnation &&
           get_retained_sequence(drive.history(), incarnation) >= witness.commit_sequence();
  });
}

}  // namespace

UnusedInstalls::UnusedInstalls(const ShardInventories& shards) {
  for (const auto& [id, shard] : shards) {
    for (const pb::DriveInventory& drive : shard.registration.drives()) {
      if (!is_readable(drive)) continue;
      const std::string& uuid = drive.report().drive_uuid();
      for (const pb::ReplicaReport& report : drive.replicas()) {
        const pb::Replica* member = find_replica(report.active_record(), uuid);
        // Any later incarnation of this member may have had the install, so none may have lost a commit.
        if (member != nullptr && !has_lost_commits(drive) &&
            has_witness(shard.registration, drive, member->incarnation()))
          witnessed_members_.emplace(report.group_id(), report.active_record().epoch(), uuid);
        if (report.installed_epoch() <= report.active_record().epoch()) continue;
        Install& install = installs_[report.group_id()][report.installed_epoch()];
        install.member_uuids.insert(report.installed_drive_uuids().begin(),
                                    report.installed_drive_uuids().end());
        install.has_witness |= has_witness(shard.registration, drive, report.install_incarnation());
      }
    }
  }
}

bool UnusedInstalls::contains_all_after(const pb::GroupRecord& record) const {
  const auto is_witnessed_member = [&](const std::string& uuid) {
    return witnessed_members_.contains({record.group_id(), record.epoch(), uuid});
  };
  const auto installs = installs_.find(record.group_id());
  return installs == installs_.end() || std::ranges::all_of(installs->second, [&](const auto& entry) {
           const auto& [epoch, install] = entry;
           return epoch <= record.epoch() || install.has_witness ||
                  std::ranges::any_of(install.member_uuids, is_witnessed_member);
         });
}

}  // namespace twinblock::manager
