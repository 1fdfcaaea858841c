#include "capi/handles.h"

namespace twinblock {
namespace {

static_assert(TWINBLOCK_MAX_TRANSFER_SIZE == kMaxIoSizeBytes && TWINBLOCK_BLOCK_SIZE == kBlockSize &&
              TWINBLOCK_SECTOR_SIZE == kSectorSize);

Status check_buffer(const twinblock_request& request, const void* buffer, std::string_view name) {
  if (buffer != nullptr || request.size_bytes == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} must not be NULL", name);
}

// The attachment checks offsets and sizes.
Status check_request(const twinblock_request& request) {
  switch (const int operation = load_enumerator(request.operation)) {
    case TWINBLOCK_OPERATION_READ:
      return check_buffer(request, request.output, "output");
    case TWINBLOCK_OPERATION_COMPARE_AND_WRITE:
      TWINBLOCK_RETURN_IF_ERROR(check_buffer(request, request.expected, "expected"));
      [[fallthrough]];
    case TWINBLOCK_OPERATION_WRITE:
      return check_buffer(request, request.data, "data");
    case TWINBLOCK_OPERATION_WRITE_ZEROES:
    case TWINBLOCK_OPERATION_FLUSH:
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown operation {}", operation);
  }
}

Task<Status> create_operation(Attachment& attachment, const twinblock_request& request) {
  const auto to_input = [&request](const void* buffer) {
    return ByteSpan(static_cast<const std::byte*>(buffer), request.size_bytes);
  };
  switch (request.operation) {
    case TWINBLOCK_OPERATION_READ:
      return attachment.read(request.offset_bytes,
                             {static_cast<std::byte*>(request.output), request.size_bytes});
    case TWINBLOCK_OPERATION_WRITE:
      return attachment.write(request.offset_bytes, to_input(request.data));
    case TWINBLOCK_OPERATION_WRITE_ZEROES:
      return attachment.write_zeroes(request.offset_bytes, request.size_bytes);
    case TWINBLOCK_OPERATION_COMPARE_AND_WRITE:
      return attachment.compare_and_write(request.offset_bytes, to_input(request.expected),
                                          to_input(request.data));
    default:
      return attachment.check_attachment();
  }
}

Task<> run_request(twinblock_volume& volume, twinblock_request request) {
  NodeLoop& loop = *volume.node.loop;
  const Status status = co_await create_operation(*volume.attachment, request);
  // Only these can complete without suspending, and so inside twinblock_submit.
  if (!status.is_ok() || request.size_bytes == 0) {
    co_await sleep_for(loop.get_environment(), 0s);
  }
  if (status.get_code() == ErrorCode::kFenced) volume.is_fenced = true;
  // Before the callback, which may submit the next request.
  if (--volume.pending_request_count == 0) volume.idle_notification.notify_all();
  loop.run_application_callback([&] { request.callback(report_status(status), request.user_data); });
}

Status submit_request(twinblock_volume& volume, const twinblock_request& request) {
  NodeLoop& loop = *volume.node.loop;
  TWINBLOCK_RETURN_IF_ERROR(loop.check_caller(false));
  TWINBLOCK_RETURN_IF_ERROR(check_request(request));
  if (volume.is_detaching) return {ErrorCode::kFenced, "the volume is being detached"};
  for (uint32_t count = volume.pending_request_count;;) {
    if (count >= TWINBLOCK_MAX_PENDING_REQUESTS) {
      return make_error(ErrorCode::kBusy, "{} requests are pending on the volume, which is the limit", count);
    }
    if (volume.pending_request_count.compare_exchange_weak(count, count + 1)) break;
  }
  if (loop.is_loop_thread()) {
    loop.spawn(run_request(volume, request));
  } else {
    loop.post([&volume, request] { volume.node.loop->spawn(run_request(volume, request)); });
  }
  return {};
}

twinblock_status run_blocking_request(twinblock_volume* volume, const twinblock_request& request) {
  if (volume == nullptr) return report_null_argument("volume");
  if (const Status status = check_request(request); !status.is_ok()) return report_status(status);
  const Status status =
      volume->node.loop->run_blocking([&] { return create_operation(*volume->attachment, request); });
  if (status.get_code() == ErrorCode::kFenced) volume->is_fenced = true;
  return report_status(status);
}

}  // namespace
}  // namespace twinblock

using namespace twinblock;

twinblock_status twinblock_submit(twinblock_volume* volume, const twinblock_request* request) {
  if (volume == nullptr || request == nullptr || request->callback == nullptr) {
    return report_null_argument("volume, request and request->callback");
  }
  return report_status(submit_request(*volume, *request));
}

twinblock_status twinblock_read(twinblock_volume* volume, uint64_t offset_bytes, void* output,
                                size_t size_bytes) {
  return run_blocking_request(volume, {TWINBLOCK_OPERATION_READ, offset_bytes, size_bytes, output});
}

twinblock_status twinblock_write(twinblock_volume* volume, uint64_t offset_bytes, const void* data,
                                 size_t size_bytes) {
  return run_blocking_request(volume, {TWINBLOCK_OPERATION_WRITE, offset_bytes, size_bytes, nullptr, data});
}

twinblock_status twinblock_write_zeroes(twinblock_volume* volume, uint64_t offset_bytes,
                                        uint64_t size_bytes) {
  return run_blocking_request(volume, {TWINBLOCK_OPERATION_WRITE_ZEROES, offset_bytes, size_bytes});
}

twinblock_status twinblock_discard(twinblock_volume* volume, uint64_t offset_bytes, uint64_t size_bytes) {
  return twinblock_write_zeroes(volume, offset_bytes, size_bytes);
}

twinblock_status twinblock_compare_and_write(twinblock_volume* volume, uint64_t offset_bytes,
                                             const void* expected, const void* data, size_t size_bytes) {
  return run_blocking_request(
      volume, {TWINBLOCK_OPERATION_COMPARE_AND_WRITE, offset_bytes, size_bytes, nullptr, data, expected});
}

twinblock_status twinblock_flush(twinblock_volume* volume) {
  return run_blocking_request(volume, {TWINBLOCK_OPERATION_FLUSH});
}
