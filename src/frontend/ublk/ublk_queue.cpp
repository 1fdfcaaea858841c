#include "frontend/ublk/ublk_queue.h"

#include <spdlog/spdlog.h>

namespace twinblock {
namespace {

constexpr Duration kDrainTimeout = 11s;  // Longer than the default IO timeout.

ByteRange get_range(const ublksrv_io_desc& request) {
  return {request.start_sector * kSectorSize, uint64_t{request.nr_sectors} * kSectorSize};
}

int to_error_number(ErrorCode code) {
  if (code == ErrorCode::kNoSpace) return ENOSPC;
  return code == ErrorCode::kReservationConflict ? EBADE : EIO;
}

}  // namespace

UblkQueue::UblkQueue(UringEnvironment& environment, std::shared_ptr<Export> exported)
    : environment_(environment),
      session_(std::move(exported), *this, WriteRecord::Protocol::kUblk, UblkChannel::kDepth),
      channel_(environment),
      requests_(environment),
      poller_(environment) {}

UblkQueue::~UblkQueue() {
  poller_.cancel_all();
  requests_.cancel_all();
}

Status UblkQueue::start(uint32_t device_index) {
  TWINBLOCK_RETURN_IF_ERROR(channel_.open_device(device_index));
  poller_.spawn(poll_requests());
  return {};
}

Task<> UblkQueue::drain() {
  poller_.cancel_all();
  sample_held_requests();
  // All other exports wait meanwhile, and a volume's limit can delay a request for any time.
  const TimePoint deadline = environment_.get_time() + kDrainTimeout;
  const Attachment& attachment = session_.get_export().get_attachment();
  while (request_count_ > attachment.get_rate_limited_count() && environment_.get_time() < deadline)
    co_await sleep_for(environment_, 1ms);
  requests_.cancel_all();
  request_count_ = 0;
  while (ring_.has_unsubmitted_commands()) co_await sleep_for(environment_, 1ms);
}

// The kernel reissues each request that this process does not complete, whether or not it has left the ring.
void UblkQueue::sample_held_requests() {
  while (const std::optional<UblkRing::Completion> completion = ring_.take_completion()) {
    if (completion->result == UBLK_IO_RES_OK)
      session_.get_export().get_held_requests().add_request(get_range(channel_.get_request(completion->tag)));
  }
  environment_.arm_timer(sample_timer_, environment_.get_time() + HeldRequests::kSampleInterval);
}

void UblkQueue::check_access() {
  if (!poller_.is_empty()) start_requests();
}

Task<> UblkQueue::poll_requests() {
  while (true) {
    start_requests();
    co_await ring_.wait_for_completion();
  }
}

void UblkQueue::start_requests() {
  // F4: the requests that are in the ring arrived before this process learned of the loss.
  const bool was_access_lost = session_.update_access();
  while (const std::optional<UblkRing::Completion> completion = ring_.take_completion()) {
    if (completion->result == UBLK_IO_RES_OK) {
      ExportRequest request(session_, completion->tag);
      if (was_access_lost) request.abort_writes();
      requests_.spawn(execute_request(completion->tag, std::move(request)));
    } else if (completion->result != UBLK_IO_RES_ABORT) {
      spdlog::error("ublk command for {} failed: {}", session_.get_export().get_name(),
                    make_system_error(-completion->result, "fetch"));
    }
  }
}

Task<> UblkQueue::execute_request(uint16_t tag, ExportRequest bound_request) {
  const ublksrv_io_desc request = channel_.get_request(tag);
  const auto [offset_bytes, size_bytes] = get_range(request);
  bound_request.set_held_time(session_.get_export().get_held_requests().take_wait_time(get_range(request)));
  ++request_count_;
  MutableByteSpan data;
  Status status = ErrorCode::kInvalidArgument;
  switch (ublksrv_get_op(&request)) {
    case UBLK_IO_OP_READ:
      data = {channel_.get_buffer(tag), size_bytes};
      status = co_await bound_request.read(offset_bytes, data);
      break;
    case UBLK_IO_OP_WRITE:
      data = {channel_.get_buffer(tag), size_bytes};
      status = co_await bound_request.write(offset_bytes, data);
      break;
    case UBLK_IO_OP_FLUSH:
      status = co_await session_.get_export().flush();
      break;
    case UBLK_IO_OP_DISCARD:
    case UBLK_IO_OP_WRITE_ZEROES:
      status = co_await bound_request.write_zeroes(offset_bytes, size_bytes);
      break;
    default:
      break;
  }
  --request_count_;
  bound_request.record_reply();
  channel_.queue_completion(
      tag, status.is_ok() ? static_cast<int32_t>(data.size()) : -to_error_number(status.get_code()));
  environment_.schedule_when_idle(submission_);
}

void UblkQueue::submit_commands() {
  ring_.submit_commands();
  if (has_delivered_replies()) {
    session_.confirm_all_replies();
  } else {
    environment_.arm_timer(retry_timer_, environment_.get_time() + 1ms);
  }
}

}  // namespace twinblock
