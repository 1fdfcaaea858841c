#include "capi/request.h"
#include "capi/sized_struct.h"

namespace twinblock {

template <>
constexpr size_t kMinStructSizeBytes<twinblock_io_request> = offsetof(twinblock_io_request, addend);

namespace {

static_assert(TWINBLOCK_MAX_TRANSFER_SIZE == kMaxIoSizeBytes && TWINBLOCK_BLOCK_SIZE == kBlockSize &&
              TWINBLOCK_SECTOR_SIZE == kSectorSize);

Status check_buffer(const twinblock_request& request, const void* buffer, std::string_view name) {
  if (buffer != nullptr || request.size_bytes == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} must not be NULL", name);
}

// Sets size_bytes too.
Status set_buffers(Request& request, const iovec* buffers, size_t buffer_count) {
  if (buffer_count > TWINBLOCK_MAX_BUFFER_COUNT) {
    return make_error(ErrorCode::kInvalidArgument, "buffer_count={} exceeds the limit of {}", buffer_count,
                      TWINBLOCK_MAX_BUFFER_COUNT);
  }
  if (buffers == nullptr && buffer_count > 0)
    return {ErrorCode::kInvalidArgument, "buffers must not be NULL"};
  if (buffer_count > 1) request.buffers.reserve(buffer_count);
  request.size_bytes = 0;
  for (const iovec& buffer : std::span(buffers, buffer_count)) {
    if (buffer.iov_len == 0) continue;
    if (buffer.iov_base == nullptr)
      return make_error(ErrorCode::kInvalidArgument, "buffers[{}].iov_base must not be NULL",
                        &buffer - buffers);
    if (buffer.iov_len > kMaxIoSizeBytes - request.size_bytes)
      return make_error(ErrorCode::kInvalidArgument, "the buffers exceed the limit of {} bytes",
                        kMaxIoSizeBytes);
    request.size_bytes += buffer.iov_len;
    request.data = request.output = buffer.iov_base;
    if (buffer_count > 1) request.buffers.push_back(buffer);
  }
  return {};
}

Status set_addition(Request& request, uint64_t addend, uint32_t flags, uint64_t* previous_value) {
  if ((flags & ~TWINBLOCK_IO_ALLOW_GAPS) != 0)
    return make_error(ErrorCode::kInvalidArgument, "unknown flags {:#x}", flags);
  if (previous_value == nullptr) return {ErrorCode::kInvalidArgument, "previous_value must not be NULL"};
  request.size_bytes = sizeof(uint64_t);
  request.addition = {.addend = addend, .allows_gaps = flags != 0};
  request.previous_value = previous_value;
  return {};
}

}  // namespace

Result<Request> convert_io_request(const twinblock_io_request* pointer) {
  const auto source = load_sized_struct(pointer, "request");
  if (!source.is_ok()) return source.get_status();
  if (source->callback == nullptr)
    return Status(ErrorCode::kInvalidArgument, "request->callback must not be NULL");
  const int operation = load_enumerator(source->operation);
  const bool is_addition = operation == TWINBLOCK_OPERATION_FETCH_AND_ADD;
  if (!is_addition &&
      (operation < TWINBLOCK_OPERATION_READ || operation > TWINBLOCK_OPERATION_FLUSH || source->flags != 0))
    return make_error(ErrorCode::kInvalidArgument, "unknown operation {} or flags {:#x}", operation,
                      source->flags);
  Request request{{.operation = source->operation,
                   .offset_bytes = source->offset_bytes,
                   .size_bytes = source->size_bytes,
                   .expected = source->expected,
                   .callback = source->callback,
                   .user_data = source->user_data},
                  source->current};
  if (is_addition) {
    TWINBLOCK_RETURN_IF_ERROR(set_addition(request, source->addend, source->flags, source->previous_value));
    return request;
  }
  if (operation == TWINBLOCK_OPERATION_WRITE_ZEROES || operation == TWINBLOCK_OPERATION_FLUSH) return request;
  TWINBLOCK_RETURN_IF_ERROR(set_buffers(request, source->buffers, source->buffer_count));
  if (request.size_bytes == source->size_bytes) return request;
  return make_error(ErrorCode::kInvalidArgument, "size_bytes={} differs from the {} bytes of the buffers",
                    source->size_bytes, request.size_bytes);
}

Status check_request(const Request& request) {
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
    case TWINBLOCK_OPERATION_FETCH_AND_ADD:
      if (request.previous_value != nullptr) return {};
      return {ErrorCode::kInvalidArgument, "TWINBLOCK_OPERATION_FETCH_AND_ADD needs twinblock_submit_io"};
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown operation {}", operation);
  }
}

namespace {

Task<Status> create_contiguous_operation(Attachment& attachment, const twinblock_request& request,
                                         void* current) {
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
      return attachment.compare_and_exchange(
          request.offset_bytes, to_input(request.expected), to_input(request.data),
          {static_cast<std::byte*>(current), current != nullptr ? request.size_bytes : 0});
    default:
      return attachment.check_attachment();
  }
}

// One request for each buffer would tear a block that spans two of them.
Task<Status> run_vectored_operation(Attachment& attachment, const Request& request) {
  const bool is_read = request.operation == TWINBLOCK_OPERATION_READ;
  Buffer bytes(request.size_bytes);
  const auto copy_buffers = [&] {
    std::byte* position = bytes.data();
    for (const iovec& buffer : request.buffers) {
      std::memcpy(is_read ? buffer.iov_base : position, is_read ? position : buffer.iov_base, buffer.iov_len);
      position += buffer.iov_len;
    }
  };
  if (!is_read) copy_buffers();
  twinblock_request contiguous = request;
  contiguous.data = contiguous.output = bytes.data();
  const Status status = co_await create_contiguous_operation(attachment, contiguous, request.current);
  if (is_read && status.is_ok()) copy_buffers();
  co_return status;
}

Task<Status> run_addition(Attachment& attachment, const Request& request) {
  Addition addition = request.addition;
  const Status status = co_await attachment.fetch_and_add(request.offset_bytes, addition);
  if (status.is_ok()) *request.previous_value = addition.previous_value;
  co_return status;
}

// F7. The event loop may have learned of a preemption and of the release since the request was accepted.
bool is_aborted_write(const Attachment& attachment, const Request& request) {
  return request.access_generation != attachment.get_access_generation() &&
         request.operation != TWINBLOCK_OPERATION_READ && request.operation != TWINBLOCK_OPERATION_FLUSH &&
         attachment.get_mode() != pb::ATTACHMENT_MODE_READ_ONLY && !attachment.is_fenced();
}

Task<Status> refuse_aborted_write() {
  co_return Status(ErrorCode::kReservationConflict,
                   "a reservation command of another node has aborted the write");
}

}  // namespace

Task<Status> create_operation(Attachment& attachment, const Request& request) {
  if (is_aborted_write(attachment, request)) return refuse_aborted_write();
  if (request.previous_value != nullptr) return run_addition(attachment, request);
  if (request.buffers.empty()) return create_contiguous_operation(attachment, request, request.current);
  return run_vectored_operation(attachment, request);
}

namespace {

Task<> run_request(twinblock_volume& volume, Request request) {
  NodeLoop& loop = *volume.node.loop;
  const Status status = co_await create_operation(*volume.attachment, request);
  if (may_complete_inline(request, status)) co_await sleep_for(loop.get_environment(), 0s);
  if (status.get_code() == ErrorCode::kFenced) volume.is_fenced = true;
  // Before the callback, which may submit the next request.
  if (--volume.pending_request_count == 0) volume.idle_notification.notify_all();
  loop.run_application_callback([&] { request.callback(report_status(status), request.user_data); });
}

Status submit_request(twinblock_volume& volume, Request request) {
  NodeLoop& loop = *volume.node.loop;
  TWINBLOCK_RETURN_IF_ERROR(loop.check_caller(false));
  TWINBLOCK_RETURN_IF_ERROR(check_request(request));
  if (volume.is_detaching || volume.node.is_closing)
    return {ErrorCode::kFenced, "the volume is being detached"};
  if (!increment_below_limit(volume.pending_request_count, TWINBLOCK_MAX_PENDING_REQUESTS)) {
    return make_error(ErrorCode::kBusy, "{} requests are pending on the volume, which is the limit",
                      TWINBLOCK_MAX_PENDING_REQUESTS);
  }
  request.access_generation = volume.access_generation;
  loop.start_task(
      [&volume, request = std::move(request)]() mutable { return run_request(volume, std::move(request)); });
  return {};
}

// Uses the volume only on the loop, because the callback of a fence may start a detach that frees it.
Task<Status> run_awaited_request(twinblock_volume& volume, const Request& request) {
  const Status status = co_await create_operation(*volume.attachment, request);
  if (status.get_code() == ErrorCode::kFenced) volume.is_fenced = true;
  co_return status;
}

twinblock_status wait_for_request(twinblock_volume* volume, Request request) {
  if (volume == nullptr) return report_null_argument("volume");
  if (const Status status = check_request(request); !status.is_ok()) return report_status(status);
  request.access_generation = volume->access_generation;
  return report_status(
      volume->node.loop->run_blocking([&] { return run_awaited_request(*volume, request); }));
}

twinblock_status run_blocking_request(twinblock_volume* volume, const twinblock_request& request,
                                      void* current = nullptr) {
  return wait_for_request(volume, {request, current});
}

twinblock_status run_vectored_request(twinblock_volume* volume, twinblock_operation operation,
                                      uint64_t offset_bytes, const iovec* buffers, size_t buffer_count) {
  Request request{{operation, offset_bytes}};
  const Status status = set_buffers(request, buffers, buffer_count);
  return status.is_ok() ? wait_for_request(volume, std::move(request)) : report_status(status);
}

}  // namespace
}  // namespace twinblock

using namespace twinblock;

twinblock_status twinblock_submit(twinblock_volume* volume, const twinblock_request* request) {
  if (volume == nullptr || request == nullptr || request->callback == nullptr) {
    return report_null_argument("volume, request and request->callback");
  }
  return report_status(submit_request(*volume, {*request}));
}

twinblock_status twinblock_submit_io(twinblock_volume* volume, const twinblock_io_request* request) {
  if (volume == nullptr) return report_null_argument("volume");
  Result<Request> converted = convert_io_request(request);
  if (!converted.is_ok()) return report_status(converted.get_status());
  Request& valid_request = *converted;
  return report_status(submit_request(*volume, std::move(valid_request)));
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
  return twinblock_compare_and_exchange(volume, offset_bytes, expected, data, size_bytes, nullptr);
}

twinblock_status twinblock_compare_and_exchange(twinblock_volume* volume, uint64_t offset_bytes,
                                                const void* expected, const void* data, size_t size_bytes,
                                                void* current) {
  return run_blocking_request(
      volume, {TWINBLOCK_OPERATION_COMPARE_AND_WRITE, offset_bytes, size_bytes, nullptr, data, expected},
      current);
}

twinblock_status twinblock_fetch_and_add(twinblock_volume* volume, uint64_t offset_bytes, uint64_t addend,
                                         uint32_t flags, uint64_t* previous_value) {
  Request request{{TWINBLOCK_OPERATION_FETCH_AND_ADD, offset_bytes}};
  const Status status = set_addition(request, addend, flags, previous_value);
  return status.is_ok() ? wait_for_request(volume, std::move(request)) : report_status(status);
}

twinblock_status twinblock_read_vectored(twinblock_volume* volume, uint64_t offset_bytes,
                                         const iovec* buffers, size_t buffer_count) {
  return run_vectored_request(volume, TWINBLOCK_OPERATION_READ, offset_bytes, buffers, buffer_count);
}

twinblock_status twinblock_write_vectored(twinblock_volume* volume, uint64_t offset_bytes,
                                          const iovec* buffers, size_t buffer_count) {
  return run_vectored_request(volume, TWINBLOCK_OPERATION_WRITE, offset_bytes, buffers, buffer_count);
}

twinblock_status twinblock_flush(twinblock_volume* volume) {
  return run_blocking_request(volume, {TWINBLOCK_OPERATION_FLUSH});
}
