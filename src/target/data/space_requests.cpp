// The requests that reserve and release the space of a write (C7).
#include "target/data/request_handlers.h"
#include "target/replica.h"

namespace twinblock {
namespace {

Task<> run_reservation(AdmittedRequest request, Version version) {
  const auto memory = request.reserve_memory(0);
  WriteWindow& window =
      request.get_connection().get_server().get_write_window(request.get_replica().get_drive());
  Status status = co_await request.get_store().reserve_space(request.get_header().range, version,
                                                             window.get_kept_block_count());
  if (status.get_code() == ErrorCode::kNotReady) window.close_window();
  status = request.check_store_result(status);
  if (!status.is_ok()) co_return request.send_error(status);
  request.send_reply({});
}

}  // namespace

void execute_reserve_space(AdmittedRequest& request, RequestPayload payload) {
  request.get_connection().spawn_task(run_reservation(request, payload.runs.front().version));
}

void execute_release_space(AdmittedRequest& request, RequestPayload payload) {
  request.get_store().release_space(request.get_header().range, payload.runs.front().version);
}

}  // namespace twinblock
