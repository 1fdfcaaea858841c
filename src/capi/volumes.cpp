// Attach, detach and the events of a volume.
#include "capi/request.h"
#include "capi/sized_struct.h"
#include "client/queues/shared_attachment.h"

namespace twinblock {
namespace {

static_assert(TWINBLOCK_MODE_EXCLUSIVE == int{pb::ATTACHMENT_MODE_EXCLUSIVE} &&
              TWINBLOCK_MODE_SHARED == int{pb::ATTACHMENT_MODE_SHARED} &&
              TWINBLOCK_MODE_READ_ONLY == int{pb::ATTACHMENT_MODE_READ_ONLY});

struct AttachRequest {
  AttachOptions options;
  twinblock_event_callback event_callback = nullptr;
  void* event_user_data = nullptr;
};

Result<AttachRequest> convert_attach_request(const twinblock_attach_request* source) {
  const auto request = load_sized_struct(source, "request");
  if (!request.is_ok()) return request.get_status();
  if (request->volume_name == nullptr)
    return Status(ErrorCode::kInvalidArgument, "volume_name must not be NULL");
  const int mode = load_enumerator(request->mode);
  if (!pb::AttachmentMode_IsValid(mode))
    return make_error(ErrorCode::kInvalidArgument, "unknown mode {}", mode);
  if ((request->flags & ~TWINBLOCK_ATTACH_PREEMPT) != 0)
    return make_error(ErrorCode::kInvalidArgument, "unknown flags {:#x}", request->flags);
  AttachOptions options{.volume_name = request->volume_name,
                        .mode = static_cast<pb::AttachmentMode>(mode),
                        .preempt = (request->flags & TWINBLOCK_ATTACH_PREEMPT) != 0,
                        .expected_attachment_id = AttachmentId{request->expected_attachment_id}};
  static_assert(TWINBLOCK_NO_TIMEOUT == kNoIoTimeoutMs);
  options.io_timeout = decode_io_timeout(request->io_timeout_ms);
  if (request->attach_timeout_ms != 0)
    options.attach_timeout = std::chrono::milliseconds(request->attach_timeout_ms);
  return AttachRequest{std::move(options), request->event_callback, request->event_user_data};
}

void report_event(twinblock_volume& volume, twinblock_event_type type) {
  if (volume.event_callback == nullptr || volume.is_detaching) return;
  const twinblock_event event{sizeof(event), &volume, volume.size_bytes, type};
  volume.node.loop->run_application_callback([&] { volume.event_callback(&event, volume.event_user_data); });
}

void publish_access(twinblock_volume& volume) {
  const Attachment& attachment = *volume.attachment;
  volume.is_fenced = attachment.is_fenced();
  volume.access_generation = get_accepted_generation(attachment);
}

void publish_volume_state(twinblock_volume& volume) {
  const uint64_t size_bytes = volume.attachment->get_volume_state().volume().size_bytes();
  publish_access(volume);
  if (volume.size_bytes.exchange(size_bytes) != size_bytes) report_event(volume, TWINBLOCK_EVENT_RESIZED);
  if (volume.is_fenced && !std::exchange(volume.is_fence_reported, true))
    report_event(volume, TWINBLOCK_EVENT_FENCED);
}

Task<Status> attach_volume(twinblock_node& node, AttachRequest request, twinblock_volume*& result) {
  auto attachment = co_await node.loop->get_node().attach(std::move(request.options));
  if (!attachment.is_ok()) co_return attachment.get_status();
  Environment& environment = node.loop->get_environment();
  twinblock_volume& volume = node.volumes.emplace_back(node, environment);
  volume.attachment = std::move(*attachment);
  volume.shared_attachment = node.loop->get_shared_attachment(volume.attachment->get_id());
  volume.event_callback = request.event_callback;
  volume.event_user_data = request.event_user_data;
  volume.size_bytes = volume.attachment->get_volume_state().volume().size_bytes();
  publish_access(volume);
  volume.attachment_id = to_integer(volume.attachment->get_id());
  const auto publish_state = [&volume] { publish_volume_state(volume); };
  volume.attachment->set_change_callback(publish_state);
  if (volume.is_fenced) environment.schedule(volume.initial_fence_event.emplace(publish_state));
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

Status begin_detach(twinblock_volume& volume) {
  if (!volume.is_detaching.exchange(true)) return {};
  return {ErrorCode::kInvalidArgument, "the volume is already being detached"};
}

void free_volume(twinblock_volume& volume) {
  volume.node.volumes.remove_if([&volume](const twinblock_volume& other) { return &other == &volume; });
}

Task<Status> detach_and_free_volume(twinblock_volume& volume) {
  TWINBLOCK_CO_RETURN_IF_ERROR(begin_detach(volume));
  const Status status = co_await detach_volume(volume);
  free_volume(volume);
  co_return status;
}

Task<> detach_and_keep_error(twinblock_volume& volume, Status& last_error) {
  if (Status status = co_await detach_volume(volume); !status.is_ok()) last_error = std::move(status);
}

// After a success, the caller starts a task that ends with complete_pending_call().
Status add_pending_call(twinblock_node& node, uint32_t limit) {
  TWINBLOCK_RETURN_IF_ERROR(node.loop->check_caller(false));
  if (node.is_closing) return {ErrorCode::kFenced, "the node is being closed"};
  if (increment_below_limit(node.pending_call_count, limit)) return {};
  return make_error(ErrorCode::kBusy,
                    "{} attach and detach calls are pending on the node, which is the limit", limit);
}

void complete_pending_call(twinblock_node& node) {
  if (--node.pending_call_count == 0) node.idle_notification.notify_all();
}

Task<> run_attach(twinblock_node& node, AttachRequest request, twinblock_attach_callback callback,
                  void* user_data) {
  co_await sleep_for(node.loop->get_environment(), 0s);  // The callback must not run inside the submit.
  twinblock_volume* volume = nullptr;
  const Status status = co_await attach_volume(node, std::move(request), volume);
  node.loop->run_application_callback([&] { callback(report_status(status), volume, user_data); });
  complete_pending_call(node);
}

Task<> run_detach(twinblock_volume& volume, twinblock_callback callback, void* user_data) {
  twinblock_node& node = volume.node;
  co_await sleep_for(node.loop->get_environment(), 0s);  // An event callback runs inside the attachment.
  const Status status = co_await detach_volume(volume);
  node.loop->run_application_callback([&] { callback(report_status(status), user_data); });
  free_volume(volume);
  complete_pending_call(node);
}

Status submit_attach(twinblock_node& node, const twinblock_attach_request* source,
                     twinblock_attach_callback callback, void* user_data) {
  const auto request = convert_attach_request(source);
  if (!request.is_ok()) return request.get_status();
  TWINBLOCK_RETURN_IF_ERROR(add_pending_call(node, TWINBLOCK_MAX_PENDING_REQUESTS));
  node.loop->start_task([=, &node] { return run_attach(node, *request, callback, user_data); });
  return {};
}

Status submit_detach(twinblock_volume& volume, twinblock_callback callback, void* user_data) {
  TWINBLOCK_RETURN_IF_ERROR(add_pending_call(volume.node, UINT32_MAX));  // At most one for each volume.
  if (Status status = begin_detach(volume); !status.is_ok()) {
    --volume.node.pending_call_count;
    return status;
  }
  volume.node.loop->start_task([=, &volume] { return run_detach(volume, callback, user_data); });
  return {};
}

}  // namespace

Task<Status> detach_all_volumes(twinblock_node& node) {
  node.is_closing = true;
  while (node.pending_call_count > 0) co_await node.idle_notification.wait();
  Status last_error;
  TaskScope tasks(node.loop->get_environment());
  for (twinblock_volume& volume : node.volumes) tasks.spawn(detach_and_keep_error(volume, last_error));
  if (Status status = co_await node.loop->get_node().wait_for_cancellations(); !status.is_ok())
    last_error = std::move(status);
  co_await tasks.wait_for_all();
  node.volumes.clear();  // Only now, because a callback of one volume may submit to another.
  co_return last_error;
}

}  // namespace twinblock

using namespace twinblock;

twinblock_status twinblock_attach(twinblock_node* node, const char* volume_name,
                                  const twinblock_attach_options* options, twinblock_volume** volume) {
  twinblock_attach_request request{.struct_size = sizeof(request), .volume_name = volume_name};
  if (options != nullptr) {
    std::memcpy(&request.mode, &options->mode, sizeof(request.mode));  // See load_enumerator().
    request.flags = options->preempt ? TWINBLOCK_ATTACH_PREEMPT : 0;
    request.io_timeout_ms = options->io_timeout_ms;
    request.attach_timeout_ms = options->attach_timeout_ms;
  }
  return twinblock_attach_volume(node, &request, volume);
}

twinblock_status twinblock_attach_volume(twinblock_node* node, const twinblock_attach_request* request,
                                         twinblock_volume** volume) {
  if (node == nullptr || volume == nullptr) return report_null_argument("node and volume");
  *volume = nullptr;
  const auto converted = convert_attach_request(request);
  if (!converted.is_ok()) return report_status(converted.get_status());
  return report_status(node->loop->run_blocking([&] { return attach_volume(*node, *converted, *volume); }));
}

twinblock_status twinblock_submit_attach(twinblock_node* node, const twinblock_attach_request* request,
                                         twinblock_attach_callback callback, void* user_data) {
  if (node == nullptr || callback == nullptr) return report_null_argument("node and callback");
  return report_status(submit_attach(*node, request, callback, user_data));
}

twinblock_status twinblock_detach(twinblock_volume* volume) {
  if (volume == nullptr) return TWINBLOCK_OK;
  return report_status(volume->node.loop->run_blocking([volume] { return detach_and_free_volume(*volume); }));
}

twinblock_status twinblock_submit_detach(twinblock_volume* volume, twinblock_callback callback,
                                         void* user_data) {
  if (volume == nullptr || callback == nullptr) return report_null_argument("volume and callback");
  return report_status(submit_detach(*volume, callback, user_data));
}

uint64_t twinblock_get_size_bytes(const twinblock_volume* volume) {
  return volume != nullptr && !volume->node.loop->is_inherited() ? volume->size_bytes.load() : 0;
}

uint64_t twinblock_get_attachment_id(const twinblock_volume* volume) {
  return volume != nullptr ? volume->attachment_id.load() : 0;
}

bool twinblock_is_fenced(const twinblock_volume* volume) {
  return volume == nullptr || volume->node.loop->is_inherited() || volume->is_fenced ||
         (volume->shared_attachment && volume->shared_attachment->is_fenced());
}
