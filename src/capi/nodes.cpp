#include "capi/handles.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

Result<std::unique_ptr<NodeLoop>> create_loop(const twinblock_node_options& options) {
  const int threading = load_enumerator(options.threading);
  if (threading != TWINBLOCK_THREADING_LIBRARY && threading != TWINBLOCK_THREADING_CALLER) {
    return make_error(ErrorCode::kInvalidArgument, "unknown threading {}", threading);
  }
  if (options.node_name != nullptr) TWINBLOCK_RETURN_IF_ERROR(validate_name("node", options.node_name));
  const auto fork_lock = delay_forks();
  const auto config = load_node_config(options.cluster_path != nullptr ? options.cluster_path : "",
                                       options.node_name != nullptr ? options.node_name : "");
  if (!config.is_ok()) return config.get_status();
  return NodeLoop::create(*config, threading == TWINBLOCK_THREADING_LIBRARY);
}

}  // namespace

twinblock_status poll_loop(NodeLoop& loop, int64_t timeout_us, size_t* callback_count) {
  constexpr int64_t kMaxTimeoutUs = int64_t{1} << 50;
  const TimePoint deadline = timeout_us < 0 || timeout_us > kMaxTimeoutUs
                                 ? kNoDeadline
                                 : std::chrono::steady_clock::now() + std::chrono::microseconds(timeout_us);
  const Result<size_t> count = loop.poll(deadline);
  if (callback_count != nullptr) *callback_count = count.is_ok() ? *count : 0;
  return report_status(count.get_status());
}

twinblock_status get_loop_descriptor(NodeLoop& loop, int& file_descriptor) {
  const Result<int> descriptor = loop.get_poll_descriptor();
  file_descriptor = descriptor.is_ok() ? *descriptor : -1;
  return report_status(descriptor.get_status());
}

}  // namespace twinblock

using namespace twinblock;

twinblock_status twinblock_open_node(const twinblock_node_options* options, twinblock_node** node) {
  if (node == nullptr) return report_null_argument("node");
  *node = nullptr;
  static constexpr twinblock_node_options kDefaultOptions{};
  auto loop = create_loop(options != nullptr ? *options : kDefaultOptions);
  if (loop.is_ok()) *node = new twinblock_node{std::move(*loop)};
  return report_status(loop.get_status());
}

twinblock_status twinblock_close_node(twinblock_node* node) {
  if (node == nullptr) return TWINBLOCK_OK;
  if (const Status status = node->loop->check_caller(true); !status.is_ok()) return report_status(status);
  if (const uint32_t queue_count = node->open_queue_count; queue_count > 0) {
    return report_status(
        make_error(ErrorCode::kBusy, "{} queues of the node are open; close them first", queue_count));
  }
  const Status status = node->loop->run_blocking([node] { return detach_all_volumes(*node); });
  const auto fork_lock = delay_forks();
  const std::unique_ptr<twinblock_node> owner(node);
  return report_status(status);
}

twinblock_status twinblock_poll(twinblock_node* node, int64_t timeout_us, size_t* callback_count) {
  if (node == nullptr) return report_null_argument("node");
  return poll_loop(*node->loop, timeout_us, callback_count);
}

twinblock_status twinblock_get_poll_descriptor(twinblock_node* node, int* file_descriptor) {
  if (node == nullptr || file_descriptor == nullptr) return report_null_argument("node and file_descriptor");
  return get_loop_descriptor(*node->loop, *file_descriptor);
}
