#include <spdlog/spdlog.h>

#include <mutex>

#include "base/logging.h"
#include "capi/handles.h"
#include "protocol/names.h"

namespace twinblock {
namespace {

static_assert(TWINBLOCK_MODE_EXCLUSIVE == int{pb::ATTACHMENT_MODE_EXCLUSIVE} &&
              TWINBLOCK_MODE_SHARED == int{pb::ATTACHMENT_MODE_SHARED} &&
              TWINBLOCK_MODE_READ_ONLY == int{pb::ATTACHMENT_MODE_READ_ONLY});

// spdlog's built-in logger would write to the application's standard output.
void redirect_default_logger() {
  if (spdlog::default_logger()->name().empty()) install_default_logger();
}

Result<std::unique_ptr<NodeLoop>> create_loop(const twinblock_node_options& options) {
  const int threading = load_enumerator(options.threading);
  if (threading != TWINBLOCK_THREADING_LIBRARY && threading != TWINBLOCK_THREADING_CALLER) {
    return make_error(ErrorCode::kInvalidArgument, "unknown threading {}", threading);
  }
  if (options.node_name != nullptr) TWINBLOCK_RETURN_IF_ERROR(validate_name("node", options.node_name));
  static std::once_flag logger_flag;
  std::call_once(logger_flag, redirect_default_logger);
  const auto config = load_node_config(options.cluster_path != nullptr ? options.cluster_path : "",
                                       options.node_name != nullptr ? options.node_name : "");
  if (!config.is_ok()) return config.get_status();
  return NodeLoop::create(*config, threading == TWINBLOCK_THREADING_LIBRARY);
}

void publish_volume_state(twinblock_volume& volume) {
  volume.size_bytes = volume.attachment->get_volume_state().volume().size_bytes();
  volume.is_fenced = volume.attachment->is_fenced();
}

Task<Status> attach_volume(twinblock_node& node, AttachOptions options, twinblock_volume*& result) {
  auto attachment = co_await node.loop->get_node().attach(std::move(options));
  if (!attachment.is_ok()) co_return attachment.get_status();
  twinblock_volume& volume = node.volumes.emplace_back(node, node.loop->get_environment());
  volume.attachment = std::move(*attachment);
  volume.attachment->set_change_callback([&volume] { publish_volume_state(volume); });
  publish_volume_state(volume);
  result = &volume;
  co_return Status();
}

// Returns after the last callback of the volume.
Task<Status> detach_volume(twinblock_volume& volume) {
  volume.is_detaching = true;
  const Status status = co_await volume.attachment->detach();
  while (volume.pending_request_count > 0) co_await volume.idle_notification.wait();
  co_return status;
}

Task<Status> detach_and_free_volume(twinblock_volume& volume) {
  const Status status = co_await detach_volume(volume);
  volume.node.volumes.remove_if([&volume](const twinblock_volume& other) { return &other == &volume; });
  co_return status;
}

Task<> detach_and_keep_error(twinblock_volume& volume, Status& last_error) {
  if (Status status = co_await detach_volume(volume); !status.is_ok()) last_error = std::move(status);
}

Task<Status> detach_all_volumes(twinblock_node& node) {
  Status last_error;
  TaskScope tasks(node.loop->get_environment());
  for (twinblock_volume& volume : node.volumes) tasks.spawn(detach_and_keep_error(volume, last_error));
  co_await tasks.wait_for_all();
  node.volumes.clear();  // Only now, because a callback of one volume may submit to another.
  co_return last_error;
}

}  // namespace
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
  const std::unique_ptr<twinblock_node> owner(node);
  return report_status(node->loop->run_blocking([node] { return detach_all_volumes(*node); }));
}

twinblock_status twinblock_poll(twinblock_node* node, int64_t timeout_us, size_t* callback_count) {
  if (node == nullptr) return report_null_argument("node");
  constexpr int64_t kMaxTimeoutUs = int64_t{1} << 50;
  const TimePoint deadline = timeout_us < 0 || timeout_us > kMaxTimeoutUs
                                 ? kNoDeadline
                                 : std::chrono::steady_clock::now() + std::chrono::microseconds(timeout_us);
  const Result<size_t> count = node->loop->poll(deadline);
  if (callback_count != nullptr) *callback_count = count.is_ok() ? *count : 0;
  return report_status(count.get_status());
}

twinblock_status twinblock_attach(twinblock_node* node, const char* volume_name,
                                  const twinblock_attach_options* options, twinblock_volume** volume) {
  if (node == nullptr || volume_name == nullptr || volume == nullptr) {
    return report_null_argument("node, volume_name and volume");
  }
  *volume = nullptr;
  AttachOptions converted{.volume_name = volume_name};
  if (options != nullptr) {
    const int mode = load_enumerator(options->mode);
    if (!pb::AttachmentMode_IsValid(mode)) {
      return report_status(make_error(ErrorCode::kInvalidArgument, "unknown mode {}", mode));
    }
    converted.mode = static_cast<pb::AttachmentMode>(mode);
    converted.preempt = options->preempt;
    if (options->io_timeout_ms != 0) converted.io_timeout = std::chrono::milliseconds(options->io_timeout_ms);
    if (options->attach_timeout_ms != 0)
      converted.attach_timeout = std::chrono::milliseconds(options->attach_timeout_ms);
  }
  return report_status(node->loop->run_blocking([&] { return attach_volume(*node, converted, *volume); }));
}

twinblock_status twinblock_detach(twinblock_volume* volume) {
  if (volume == nullptr) return TWINBLOCK_OK;
  return report_status(volume->node.loop->run_blocking([volume] { return detach_and_free_volume(*volume); }));
}

uint64_t twinblock_get_size_bytes(const twinblock_volume* volume) {
  return volume != nullptr && !volume->node.loop->is_inherited() ? volume->size_bytes.load() : 0;
}

bool twinblock_is_fenced(const twinblock_volume* volume) {
  return volume == nullptr || volume->node.loop->is_inherited() || volume->is_fenced;
}
