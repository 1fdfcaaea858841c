#include "capi/request.h"

// Only the thread that opened it uses it.
struct twinblock_queue {
  twinblock_node& node;
  std::unique_ptr<twinblock::NodeLoop> loop;
  twinblock::WaitQueue idle_notification{loop->get_environment()};
  uint32_t pending_request_count = 0;
  bool is_closing = false;
};

namespace twinblock {
namespace {

Result<std::unique_ptr<NodeLoop>> create_queue_loop(const twinblock_node& node) {
  TWINBLOCK_RETURN_IF_ERROR(node.loop->check_caller(true));
  const auto fork_lock = delay_forks();
  return node.loop->create_queue_loop();
}

// It does not use the twinblock_volume, which another thread may detach and free meanwhile.
Task<> run_request(twinblock_queue& queue, Attachment& attachment, Request request) {
  request.access_generation = get_accepted_generation(attachment);
  const Status status = co_await create_operation(attachment, request);
  if (may_complete_inline(request, status)) co_await sleep_for(queue.loop->get_environment(), 0s);
  // Before the callback, which may submit the next request.
  if (--queue.pending_request_count == 0) queue.idle_notification.notify_all();
  queue.loop->run_application_callback([&] { request.callback(report_status(status), request.user_data); });
}

Status submit_request(twinblock_queue& queue, const twinblock_volume& volume,
                      const twinblock_io_request* source) {
  TWINBLOCK_RETURN_IF_ERROR(queue.loop->check_caller(false));
  Result<Request> request = convert_io_request(source);
  if (!request.is_ok()) return request.get_status();
  TWINBLOCK_RETURN_IF_ERROR(check_request(*request));
  if (&volume.node != &queue.node)
    return {ErrorCode::kInvalidArgument, "queue and volume belong to different nodes"};
  if (queue.is_closing) return {ErrorCode::kFenced, "the queue is being closed"};
  if (queue.pending_request_count == TWINBLOCK_MAX_PENDING_REQUESTS) {
    return make_error(ErrorCode::kBusy, "{} requests are pending on the queue, which is the limit",
                      TWINBLOCK_MAX_PENDING_REQUESTS);
  }
  ++queue.pending_request_count;
  queue.loop->run_task([&] {
    return run_request(queue, queue.loop->get_queue().get_attachment(volume.shared_attachment),
                       std::move(*request));
  });
  return {};
}

Task<Status> drain_queue(twinblock_queue& queue) {
  queue.is_closing = true;
  while (queue.pending_request_count > 0) co_await queue.idle_notification.wait();
  co_return Status();
}

}  // namespace
}  // namespace twinblock

using namespace twinblock;

twinblock_status twinblock_open_queue(twinblock_node* node, twinblock_queue** queue) {
  if (node == nullptr || queue == nullptr) return report_null_argument("node and queue");
  *queue = nullptr;
  auto loop = create_queue_loop(*node);
  if (!loop.is_ok()) return report_status(loop.get_status());
  ++node->open_queue_count;
  *queue = new twinblock_queue{*node, std::move(*loop)};
  return report_status({});
}

twinblock_status twinblock_close_queue(twinblock_queue* queue) {
  if (queue == nullptr) return TWINBLOCK_OK;
  const Status status = queue->loop->run_blocking([queue] { return drain_queue(*queue); });
  if (!status.is_ok()) return report_status(status);
  twinblock_node& node = queue->node;
  {
    const auto fork_lock = delay_forks();
    const std::unique_ptr<twinblock_queue> owner(queue);
  }
  --node.open_queue_count;
  return report_status(status);
}

twinblock_status twinblock_submit_queue_io(twinblock_queue* queue, twinblock_volume* volume,
                                           const twinblock_io_request* request) {
  if (queue == nullptr || volume == nullptr) return report_null_argument("queue and volume");
  return report_status(submit_request(*queue, *volume, request));
}

twinblock_status twinblock_poll_queue(twinblock_queue* queue, int64_t timeout_us, size_t* callback_count) {
  if (queue == nullptr) return report_null_argument("queue");
  return poll_loop(*queue->loop, timeout_us, callback_count);
}

twinblock_status twinblock_get_queue_descriptor(twinblock_queue* queue, int* file_descriptor) {
  if (queue == nullptr || file_descriptor == nullptr)
    return report_null_argument("queue and file_descriptor");
  return get_loop_descriptor(*queue->loop, *file_descriptor);
}
