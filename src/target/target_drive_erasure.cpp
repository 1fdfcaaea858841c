// The erasure of a drained drive before its removal. The request of the manager is not enough: the drive must
// hold no replica of any volume, so an erasure destroys only blocks whose deletion a majority of the targets
// has already stored (M1). It writes through the lease, and only to the medium that the store has open.
#include <spdlog/spdlog.h>

#include "target/medium_claims.h"
#include "target/replica.h"
#include "target/target_drive.h"

namespace twinblock {
namespace {

constexpr Duration kStoreIoPollInterval = 10ms;
constexpr const char* kErasingMessage = "it is being erased for its removal";
constexpr const char* kErasedMessage =
    "it has been erased; remove it, or run `twinblock drive format` on it and reload the target";

}  // namespace

void TargetDrive::start_erasure() {
  const auto has_blocks = [this](const auto& entry) { return store_->get_group_used_bytes(entry.first) > 0; };
  if (!is_healthy() || std::ranges::any_of(replicas_, has_blocks) ||
      std::ranges::any_of(described_volume_ids_, std::bind_front(&TargetDrive::has_replica_of, this)))
    return;
  spdlog::info("erasing drive {}", get_path());
  erasure_marker_ = ErasureMarker{store_->get_identity()};
  error_ = Status(ErrorCode::kBusy, kErasingMessage);
  end_service();
  revocable_drive_->revoke_writes();
  // The registration also makes the leader request a new vote, which the remaining drives store (M1).
  shard_.reporter->request_registration();
  tasks_.spawn(run_erasure());
}

Task<Status> TargetDrive::resume_erasure(ErasureMarker marker) {
  const TargetShardOptions& options = shard_.options;
  const bool is_complete = marker.is_complete(*drive_);
  if (marker.identity.cluster_id != options.cluster_id) {
    co_return Status(
        ErrorCode::kNotFound,
        is_complete ? kErasedMessage : "its erasure was interrupted; repeat `twinblock drive erase`");
  }
  if (MediumClaims* claims = options.medium_claims; claims != nullptr && !is_complete) {
    const std::string& uuid = marker.identity.drive_uuid;
    const MediumClaims::HolderCheck holder_check = co_await claims->check_remote_holder(
        shard_.environment, *drive_, uuid, options.target_name, options.store);
    TWINBLOCK_CO_RETURN_IF_ERROR(holder_check.status);
    const auto lease = co_await claims->claim_medium(shard_.environment, drive_, uuid, options.target_name,
                                                     std::bind_front(&TargetDrive::report_no_space, this));
    if (!lease.is_ok()) co_return lease.get_status();
    leased_drive_ = *lease;
  }
  erasure_marker_ = std::move(marker);
  if (is_complete) co_return Status(ErrorCode::kNotFound, kErasedMessage);
  tasks_.spawn(run_erasure());
  co_return Status(ErrorCode::kBusy, kErasingMessage);
}

// The medium may have been formatted through another path since it was opened.
Task<Status> TargetDrive::check_erased_identity() {
  const std::optional<ErasureMarker> marker = co_await read_erasure_marker(*drive_);
  Result<DriveIdentity> identity = co_await read_drive_identity(*drive_);
  if (marker) identity = marker->identity;
  if (!identity.is_ok() || identity->drive_uuid == erasure_marker_->identity.drive_uuid)
    co_return identity.get_status();
  co_return make_error(ErrorCode::kAlreadyExists, "its medium has been formatted as drive {}",
                       identity->drive_uuid);
}

Task<> TargetDrive::run_erasure() {
  while (is_open() && store_->get_statistics().oldest_drive_io_start)
    co_await sleep_for(shard_.environment, kStoreIoPollInterval);
  const ErasurePacer pace_io = [this](uint64_t size_bytes) {
    return scheduler_.get_throttle().acquire(BackgroundClass::kCopy, static_cast<int64_t>(size_bytes));
  };
  Status status = co_await check_erased_identity();
  if (status.is_ok()) status = co_await erase_content(shard_.environment, *drive_, *erasure_marker_, pace_io);
  if (is_released_) co_return;
  erasure_failure_ = status;
  error_ = status.is_ok() ? Status(ErrorCode::kNotFound, kErasedMessage)
                          : make_error(status.get_code(), "its erasure has failed: {}", status);
  spdlog::log(status.is_ok() ? spdlog::level::info : spdlog::level::err, "drive {}: {}", get_path(), error_);
  shard_.reporter->request_registration();
  // `drive format` and `drive erase` need the medium.
  co_await release_lease();
  close_medium();
}

void TargetDrive::report_erasure(pb::ShardHeartbeat& heartbeat) const {
  if (!erasure_marker_ || is_released_) return;
  pb::DriveErasure& erasure = *heartbeat.add_erasures();
  erasure.set_drive_uuid(erasure_marker_->identity.drive_uuid);
  erasure.set_erased_bytes(erasure_marker_->erased_bytes);
  erasure.set_total_bytes(drive_->get_size_bytes());
  erasure.set_is_complete(erasure_marker_->is_complete(*drive_));
  if (!erasure_failure_.is_ok()) erasure.set_error_message(std::string(erasure_failure_.get_message()));
}

}  // namespace twinblock
