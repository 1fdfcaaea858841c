#include "tools/cli/drive_history.h"

#include "base/quoted_text.h"
#include "manager/metadata/history_id.h"
#include "store/block_store.h"
#include "target/drive_records.h"

namespace twinblock {
namespace {

// The store's recovery writes to its drive, and does not read those bytes again.
class WriteDiscardingDrive final : public Drive {
 public:
  explicit WriteDiscardingDrive(Drive& drive) : drive_(drive) {}

  const std::string& get_path() const override { return drive_.get_path(); }
  uint64_t get_size_bytes() const override { return drive_.get_size_bytes(); }
  HardwareIds get_hardware_ids() const override { return drive_.get_hardware_ids(); }
  uint32_t get_alignment_bytes() const override { return drive_.get_alignment_bytes(); }
  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    return drive_.read(offset_bytes, data);
  }
  Task<Status> write_durably(uint64_t /*offset_bytes*/, ByteSpan /*data*/) override { co_return Status(); }
  Task<Status> write(std::span<const DriveWrite> /*writes*/) override { co_return Status(); }
  Task<Status> sync() override { co_return Status(); }
  Task<Status> allocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { co_return Status(); }
  Task<Status> deallocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { co_return Status(); }

 private:
  Drive& drive_;
};

Task<Result<DriveRecords>> read_records(Environment& environment, Drive& drive, uint64_t& replica_term_id) {
  WriteDiscardingDrive unchanged_drive(drive);
  const auto store = co_await open_block_store(environment, unchanged_drive, {});
  if (!store.is_ok()) co_return store.get_status();
  replica_term_id = decode_replica_term_id((*store)->get_records());
  co_return decode_records((*store)->get_records());
}

}  // namespace

Status check_same_history(UringEnvironment& environment, Drive& drive, AdminSession& session,
                          const pb::ClusterStatus& status) {
  uint64_t term_id = 0;
  const Result<DriveRecords> records = run_task(environment, read_records(environment, drive, term_id));
  // No target could open it either.
  if (records.get_code() == ErrorCode::kDataLoss) return {};
  if (!records.is_ok() || records->volumes.empty()) return records.get_status();
  if (term_id != 0 && status.history_id() != 0) {
    if (!manager::is_other_history(term_id, status.history_id())) return {};
  } else {
    // Earlier releases store or report no history id.
    for (const pb::VolumeState& descriptor : records->volumes) {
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
      quote_text(records->volumes.front().volume().name()));
}

}  // namespace twinblock
