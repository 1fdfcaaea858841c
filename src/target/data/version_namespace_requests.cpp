// The requests that concern the versions of lost blocks (R12).
#include <algorithm>

#include "target/data/request_handlers.h"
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

Task<> run_version_namespace_request(AdmittedRequest request, RunBuffer payload) {
  const RequestHeader& header = request.get_header();
  const auto reservation = request.reserve_memory(size_t{kMaxDataBlockCount} * kBlockSize);
  TargetDrive& drive = request.get_replica().get_drive();
  Result<RunBuffer> content = RunBuffer();
  Status status;
  if (header.opcode == Opcode::kRead) {
    content = co_await read_version_namespace(drive.get_store(), header.range, header.read_mode);
    status = content.get_status();
  } else {
    const auto check_access = [&] { return request.check_admission(); };
    status = co_await write_version_namespace(drive.get_store(), drive.get_scheduler(), check_access,
                                              header.range, std::move(payload));
  }
  status = request.check_store_result(status);
  if (!status.is_ok()) co_return request.send_error(status);
  request.send_reply({.covered_block_count = content->covered_block_count}, to_span(content->runs),
                     content->data);
}

// A repair can bring a lost mark to a syncing replica before its copy does.
Task<> run_preserving_write(AdmittedRequest request, RunList runs, Buffer data) {
  const RequestHeader& header = request.get_header();
  Replica& replica = request.get_replica();
  const auto reservation = request.reserve_memory(data.size() + size_t{kMaxDataBlockCount} * kBlockSize);
  const auto check_access = [&] { return request.check_admission(); };
  std::vector holders{make_local_holder(replica.get_context(), check_access)};
  const auto store_marks = std::bind_front(store_repaired_marks, std::ref(replica), header, check_access);
  Status status =
      co_await preserve_versions(std::move(holders), 0, header.range.segment, to_span(runs), store_marks);
  status = request.check_store_result(status);
  if (status.is_ok()) status = check_access();
  if (status.get_code() == ErrorCode::kRetry) status = ErrorCode::kNotReady;
  if (!status.is_ok()) co_return request.send_error(status);
  start_repair_write(request, {runs, data});
}

}  // namespace

void execute_version_namespace_request(AdmittedRequest& request, RequestPayload payload) {
  request.get_connection().spawn_task(
      run_version_namespace_request(request, {payload.runs, Buffer(payload.data)}));
}

void execute_repair_write(AdmittedRequest& request, RequestPayload payload) {
  if (!request.get_replica().must_preserve_versions() || std::ranges::none_of(payload.runs, is_lost))
    return start_repair_write(request, payload);
  request.get_connection().spawn_task(run_preserving_write(request, payload.runs, Buffer(payload.data)));
}

}  // namespace twinblock
