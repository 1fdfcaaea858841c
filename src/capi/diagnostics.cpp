// The version, the log and the statistics.
#include <spdlog/common.h>

#include "base/logging.h"
#include "base/version.h"
#include "capi/handles.h"
#include "capi/sized_struct.h"

namespace twinblock {
namespace {

twinblock_log_level convert_log_level(spdlog::level::level_enum level) {
  if (level >= spdlog::level::err) return TWINBLOCK_LOG_ERROR;
  if (level == spdlog::level::warn) return TWINBLOCK_LOG_WARNING;
  return level == spdlog::level::info ? TWINBLOCK_LOG_INFO : TWINBLOCK_LOG_DEBUG;
}

uint64_t to_nanoseconds(Duration duration) { return duration / 1ns; }

Task<Status> collect_statistics(twinblock_node& node, twinblock_statistics& statistics) {
  const IoMetrics& reads = node.loop->get_node().get_read_metrics();
  const IoMetrics& writes = node.loop->get_node().get_write_metrics();
  statistics = {.read_count = reads.latency.get_count(),
                .read_bytes = reads.transferred_bytes,
                .read_error_count = reads.error_count,
                .read_latency_sum_ns = to_nanoseconds(reads.latency.get_sum()),
                .read_latency_p99_ns = to_nanoseconds(reads.latency.get_quantile(0.99)),
                .write_count = writes.latency.get_count(),
                .write_bytes = writes.transferred_bytes,
                .write_error_count = writes.error_count,
                .write_latency_sum_ns = to_nanoseconds(writes.latency.get_sum()),
                .write_latency_p99_ns = to_nanoseconds(writes.latency.get_quantile(0.99)),
                .attachment_count = node.volumes.size()};
  for (const twinblock_volume& volume : node.volumes) {
    statistics.fenced_attachment_count += volume.is_fenced ? 1 : 0;
    statistics.pending_request_count += volume.pending_request_count;
  }
  co_return Status();
}

Task<Status> collect_slow_requests(twinblock_node& node, std::vector<pb::SlowRequest>& requests) {
  requests = node.loop->get_node().list_slow_requests();
  co_return Status();
}

}  // namespace
}  // namespace twinblock

using namespace twinblock;

const char* twinblock_get_version() { return get_version(); }

uint32_t twinblock_get_api_level() { return TWINBLOCK_API_LEVEL; }

twinblock_status twinblock_set_log_callback(twinblock_log_callback callback, void* user_data) {
  if (is_in_log_handler())
    return report_status({ErrorCode::kInvalidArgument, "a log callback must not replace itself"});
  LogHandler handler;
  if (callback != nullptr) {
    handler = [=](spdlog::level::level_enum level, const std::string& message) {
      callback(convert_log_level(level), message.c_str(), user_data);
    };
  }
  set_log_handler(std::move(handler));
  return TWINBLOCK_OK;
}

twinblock_status twinblock_get_statistics(twinblock_node* node, twinblock_statistics* statistics) {
  if (node == nullptr) return report_null_argument("node");
  twinblock_statistics result{};
  Status status = check_sized_struct(statistics, "statistics");
  if (status.is_ok()) status = node->loop->run_blocking([&] { return collect_statistics(*node, result); });
  if (status.is_ok()) store_sized_struct(result, statistics);
  return report_status(status);
}

twinblock_status twinblock_list_slow_requests(twinblock_node* node, twinblock_slow_request_visitor visitor,
                                              void* user_data) {
  if (node == nullptr) return report_null_argument("node");
  if (visitor == nullptr) return report_null_argument("visitor");
  std::vector<pb::SlowRequest> requests;
  const Status status = node->loop->run_blocking([&] { return collect_slow_requests(*node, requests); });
  for (const pb::SlowRequest& request : requests) {
    const twinblock_slow_request entry{.struct_size = sizeof(twinblock_slow_request),
                                       .volume_name = request.volume().c_str(),
                                       .operation = request.operation().c_str(),
                                       .offset_bytes = request.offset_bytes(),
                                       .size_bytes = request.size_bytes(),
                                       .age_ms = request.age_ms(),
                                       .latency_us = request.latency_us(),
                                       .throttle_us = request.throttle_us(),
                                       .network_us = request.network_us(),
                                       .queue_us = request.queue_us(),
                                       .store_us = request.store_us(),
                                       .other_us = request.other_us(),
                                       .target_name = request.target().c_str(),
                                       .drive_uuid = request.drive_uuid().c_str(),
                                       .message = request.message().c_str()};
    visitor(&entry, user_data);
  }
  return report_status(status);
}
