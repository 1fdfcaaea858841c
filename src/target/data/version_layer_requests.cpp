// The requests that concern the versions of lost blocks (R12).
#include "target/data/data_connection.h"
#include "target/recovery/preserved_versions.h"
#include "target/replica.h"

namespace twinblock {
namespace {

Task<Status> store_repaired_marks(Replica& replica, RequestHeader header,
                                  std::function<Status()> check_access, RunList& marks) {
  TWINBLOCK_CO_RETURN_IF_ERROR(check_access());
  for (BlockRun& mark : marks) mark.applied_epoch = to_integer(header.epoch);
  replica.record_write();
  BlockStore& store = replica.get_drive().get_store();
  co_return (co_await store.write(header.range.segment, to_span(marks), {}, WriteClass::kRepair))
      .get_status();
}

}  // namespace

Task<> DataConnection::run_version_layer_request(RequestHeader header, Replica& replica, RunBuffer payload) {
  const MemoryReservation reservation(*this, replica, size_t{kMaxDataBlockCount} * kBlockSize);
  TargetDrive& drive = replica.get_drive();
  Result<RunBuffer> content = RunBuffer();
  Status status;
  if (header.opcode == Opcode::kRead) {
    content = co_await read_version_layer(drive.get_store(), header.range, header.read_mode);
    status = content.get_status();
  } else {
    const auto check_access = [&] { return admit_request(shard_, peer_, header, &replica); };
    status = co_await write_version_layer(drive.get_store(), drive.get_budget(), check_access, header.range,
                                          std::move(payload));
  }
  status = check_store_result(header, replica, status);
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  send_reply(header, &replica, {.covered_block_count = content->covered_block_count}, to_span(content->runs),
             content->data);
}

// A repair can bring a lost mark to a syncing replica before its copy does.
Task<> DataConnection::run_preserving_write(DataRequest request, Replica& replica) {
  const RequestHeader& header = request.header;
  const Buffer data(request.data);
  request.data = data;
  const MemoryReservation reservation(*this, replica, data.size() + size_t{kMaxDataBlockCount} * kBlockSize);
  TargetDrive& drive = replica.get_drive();
  const auto check_access = [&] { return admit_request(shard_, peer_, header, &replica); };
  std::vector holders{make_local_holder(drive.get_store(), drive.get_budget(), check_access)};
  const auto store_marks = std::bind_front(store_repaired_marks, std::ref(replica), header, check_access);
  Status status = co_await preserve_versions(std::move(holders), 0, header.range.segment,
                                             to_span(request.runs), store_marks);
  status = check_store_result(header, replica, status);
  if (status.is_ok()) status = check_access();
  if (status.get_code() == ErrorCode::kRetry) status = ErrorCode::kNotReady;
  if (!status.is_ok()) co_return send_error(header, &replica, status);
  handle_write(request, replica);
}

}  // namespace twinblock
