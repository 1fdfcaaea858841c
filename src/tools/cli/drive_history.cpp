#include "tools/cli/drive_history.h"

#include "base/quoted_text.h"
#include "manager/metadata/history_id.h"
#include "protocol/status_states.h"
#include "target/drive_records.h"
#include "target/record_reader.h"

namespace twinblock {
namespace {

Task<Result<DriveRecords>> read_records(Environment& environment, Drive& drive, uint64_t& replica_term_id) {
  const auto records = co_await read_store_records(environment, drive, {});
  if (!records.is_ok()) co_return records.get_status();
  replica_term_id = decode_replica_term_id(*records);
  co_return decode_records(*records);
}

Status check_same_history(const DriveRecords& records, uint64_t term_id, AdminSession& session,
                          const pb::ClusterStatus& status) {
  if (term_id != 0 && status.history_id() != 0) {
    if (!manager::is_other_history(term_id, status.history_id())) return {};
  } else {
    // Earlier releases store or report no history id.
    for (const pb::VolumeState& descriptor : records.volumes) {
      pb::AdminRequest request;
      request.mutable_show_volume()->set_name(descriptor.volume().name());
      const Result<pb::AdminReply> reply = session.send_request(request);
      if (reply.get_code() == ErrorCode::kNotFound) continue;
      if (!reply.is_ok() || reply->volume().volume().uuid() == descriptor.volume().uuid())
        return reply.get_status();
    }
  }
  return make_error(
      ErrorCode::kBusy,
      "the manager knows neither this drive nor its volume {}, so it may have lost its metadata",
      quote_text(records.volumes.front().volume().name()));
}

bool has_failed(const pb::ClusterStatus& status, const std::string& drive_uuid) {
  return std::ranges::any_of(status.targets(), [&](const pb::TargetStatus& target) {
    return std::ranges::any_of(target.drives(), [&](const pb::DriveStatus& drive) {
      return drive.uuid() == drive_uuid && parse_drive_state(drive.state()) == DriveState::kFailed;
    });
  });
}

}  // namespace

Status check_drive_history(UringEnvironment& environment, Drive& drive, const std::string& drive_uuid,
                           AdminSession& session, const pb::ClusterStatus& status, bool is_listed) {
  uint64_t term_id = 0;
  const Result<DriveRecords> records = run_task(environment, read_records(environment, drive, term_id));
  // The fault may be temporary, so only a drive that its target has reported as failed needs no records.
  if (records.get_code() == ErrorCode::kDataLoss && has_failed(status, drive_uuid)) return {};
  if (!records.is_ok() || records->volumes.empty()) return records.get_status();
  if (!is_listed) TWINBLOCK_RETURN_IF_ERROR(check_same_history(*records, term_id, session, status));
  pb::AdminRequest request;
  pb::DriveContent& content = *request.mutable_check_drive_content();
  content.set_drive_uuid(drive_uuid);
  for (const StoredReplica& replica : records->replicas) *content.add_replicas() = replica.report;
  for (const pb::VolumeState& descriptor : records->volumes) *content.add_volumes() = descriptor.volume();
  return session.send_request(request).get_status();
}

Status check_metadata_complete(AdminSession& session) {
  pb::AdminRequest request;
  request.mutable_check_drive_content();
  const Status status = session.send_request(request).get_status();
  // A manager of release 1.1.0 does not know the command, and one of 1.2.0 accepts any empty content.
  return status.get_code() == ErrorCode::kInvalidArgument ? Status() : status;
}

}  // namespace twinblock
