#include "tools/cli/drive_guards.h"

#include "base/quoted_text.h"
#include "protocol/status_outage.h"
#include "store/blank_check.h"
#include "store/erasure.h"
#include "tools/cli/drive_aliases.h"
#include "tools/cli/drive_encryption.h"
#include "tools/cli/drive_history.h"
#include "tools/cli/drive_lease.h"
#include "tools/cli/maintenance.h"
#include "tools/cli/output.h"

namespace twinblock {
namespace {

Status check_not_in_service(const pb::ClusterStatus& status, const LuksHeader& header) {
  for (const pb::TargetStatus& target : status.targets()) {
    for (const pb::DriveStatus& drive : target.drives()) {
      const std::optional<DriveState> state = parse_drive_state(drive.state());
      if (drive.luks_uuid() != header.uuid || state == DriveState::kDown || state == DriveState::kFailed ||
          state == DriveState::kStopped)
        continue;
      return make_error(ErrorCode::kBusy, "target {} has it, or its original, open as {}", target.id(),
                        quote_text(drive.path()));
    }
  }
  return {};
}

// Without `drive_uuid`, `medium` may be any drive of the cluster that does not serve at another path.
Status check_no_last_copy(UringEnvironment& environment, Drive& medium,
                          const std::optional<std::string>& drive_uuid,
                          const std::optional<LuksHeader>& header, const TargetConfig& config,
                          const GlobalOptions& global) {
  auto session = AdminSession::open(global.cluster_path);
  if (!session.is_ok()) return session.get_status();
  TWINBLOCK_RETURN_IF_ERROR(check_same_cluster(**session, config));
  const Result<pb::ClusterStatus> status = (*session)->fetch_status();
  if (!status.is_ok()) return status.get_status();
  // The metadata may then be outdated, and not even list the drive.
  if (has_outage(*status) || status->targets().empty())
    return {ErrorCode::kBusy, "the cluster is unavailable"};
  const std::string& target_name = config.cluster.credential.identity.name;
  if (status->volume_count() == 0 && config.cluster.credential.identity.role != Role::kTarget)
    return {ErrorCode::kBusy, "the manager knows no volume, so it may have lost its metadata"};
  if (status->volume_count() == 0 &&
      std::ranges::count(status->targets(), target_name, &pb::TargetStatus::id) == 0) {
    return make_error(ErrorCode::kBusy,
                      "the manager knows no volume and no target {}, so it may have lost its metadata",
                      target_name);
  }
  if (header) TWINBLOCK_RETURN_IF_ERROR(check_not_in_service(*status, *header));
  bool is_listed = false;
  for (const pb::TargetStatus& target : status->targets()) {
    for (const pb::DriveStatus& drive : target.drives()) {
      // A drive that the manager has rejected has no capacity.
      is_listed |= drive.uuid() == drive_uuid && drive.capacity_bytes() != 0;
      if (drive_uuid && drive.uuid() != *drive_uuid) continue;
      if (!is_drive_needed(*status, drive) && !drive.has_diverged_replicas()) continue;
      // The caller has `path` open, so a drive that serves elsewhere is another one, or a clone's original.
      const bool serves_elsewhere = parse_drive_state(drive.state()) == DriveState::kUp &&
                                    parse_health(status->health()) == Health::kOk &&
                                    (target.id() != config.cluster.credential.identity.name ||
                                     !is_same_drive(drive.path(), medium.get_path()));
      if (serves_elsewhere) continue;
      if (!drive_uuid) {
        return make_error(ErrorCode::kBusy,
                          "it may be one of the drives that the groups still need, such as {} of target {}",
                          drive.uuid(), target.id());
      }
      if (drive.has_diverged_replicas()) {
        return make_error(ErrorCode::kBusy,
                          "it has diverged replicas; to give them up, start target {} and run `twinblock "
                          "cluster delete-diverged-replicas`",
                          target.id());
      }
      return make_error(ErrorCode::kBusy,
                        "a group still needs this drive of target {}; see `twinblock cluster status`",
                        target.id());
    }
  }
  if (!drive_uuid) return check_metadata_complete(**session);
  return check_drive_history(environment, medium, *drive_uuid, **session, *status, is_listed);
}

}  // namespace

Status check_overwrite(UringEnvironment& environment, Drive& drive, const TargetConfig& config,
                       bool skips_last_copy_check, const GlobalOptions& global) {
  // Its data has been given up, but a target may still be erasing it.
  if (run_task(environment, read_erasure_marker(drive))) return check_lease_ended(environment, drive, config);
  TWINBLOCK_RETURN_IF_ERROR(
      run_task(environment, check_no_listed_alias(environment, drive, config.drive_paths)));
  const Result<DriveIdentity> identity = run_task(environment, read_drive_identity(drive));
  const bool is_foreign = identity.is_ok() && identity->cluster_id != config.cluster.credential.cluster_id;
  const std::optional<LuksHeader> header =
      identity.is_ok() ? std::nullopt : identify_encrypted_drive(environment, drive, config);
  if (const auto mapped_path = header ? DriveKeys(config).find_mapped_path(header->uuid) : std::nullopt;
      mapped_path && !skips_last_copy_check) {
    return make_error(ErrorCode::kBusy,
                      "{} is encrypted, so the last-copy check cannot read it; format {} instead, or pass "
                      "--skip-last-copy-check",
                      drive.get_path(), *mapped_path);
  }
  if (header) TWINBLOCK_RETURN_IF_ERROR(check_encrypted_lease_ended(environment, drive, *header, config));
  // A transient fault can make both superblocks read as zeros, as other bytes, or not at all.
  if (!is_foreign && !skips_last_copy_check) {
    const auto drive_uuid = identity.is_ok() ? std::optional(identity->drive_uuid) : std::nullopt;
    const Status status = check_no_last_copy(environment, drive, drive_uuid, header, config, global);
    if (!status.is_ok()) {
      return make_error(
          status.get_code(),
          "{} {}may hold the last in_sync copy of a group: {}; --skip-last-copy-check destroys it "
          "regardless",
          drive.get_path(), drive_uuid ? "" : "has no readable superblock, so it ", status);
    }
  }
  if (!header) TWINBLOCK_RETURN_IF_ERROR(check_lease_ended(environment, drive, config));
  if (!header && !identity.is_ok()) TWINBLOCK_RETURN_IF_ERROR(check_no_encrypted_owner(environment, drive));
  if (identity.get_code() == ErrorCode::kNotFound) return {};
  const std::string content = identity.is_ok() ? fmt::format("drive {} of {} cluster", identity->drive_uuid,
                                                             is_foreign ? "another" : "this")
                                               : "not a readable Twinblock drive";
  fmt::print(stderr, "destroying all data on {} ({})\n", drive.get_path(),
             escape_control_characters(content));
  return {};
}

Status check_unused(UringEnvironment& environment, Drive& drive, const TargetConfig& config) {
  const std::optional<ErasureMarker> marker = run_task(environment, read_erasure_marker(drive));
  if (!marker) return run_task(environment, check_blank(environment, drive));
  if (!marker->is_complete(drive))
    return make_error(ErrorCode::kAlreadyExists, "the erasure of drive {} is incomplete", drive.get_path());
  TWINBLOCK_RETURN_IF_ERROR(run_task(environment, check_no_data(drive, kErasureHeaderBytes)));
  return check_lease_ended(environment, drive, config);
}

}  // namespace twinblock
