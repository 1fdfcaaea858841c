// Blocking requests to the manager that need no attachment.
#include "capi/handles.h"
#include "capi/sized_struct.h"
#include "protocol/names.h"
#include "protocol/sector_size.h"

namespace twinblock {

template <>
constexpr size_t kMinStructSizeBytes<twinblock_volume_definition> =
    offsetof(twinblock_volume_definition, sector_size_bytes);

namespace {

constexpr Duration kDefaultControlTimeout = 30s;

Duration get_timeout(uint32_t timeout_ms) {
  return timeout_ms == 0 ? kDefaultControlTimeout : std::chrono::milliseconds(timeout_ms);
}

// Also keeps invalid UTF-8 out of a message, for which the manager would close the connection.
Status copy_name(std::string_view kind, const char* name, std::string& destination) {
  if (name == nullptr) return make_error(ErrorCode::kInvalidArgument, "{}_name must not be NULL", kind);
  destination = name;
  return validate_name(kind, destination);
}

template <typename Value>
Task<Status> store_result(Task<Result<Value>> task, Value& output) {
  Result<Value> result = co_await task;
  if (result.is_ok()) output = std::move(*result);
  co_return result.get_status();
}

Status run_admin_request(twinblock_node* node, const pb::AdminRequest& request, uint32_t timeout_ms) {
  if (node == nullptr) return {ErrorCode::kInvalidArgument, "node must not be NULL"};
  pb::AdminReply reply;
  return node->loop->run_blocking([&] {
    return store_result(node->loop->get_node().call_admin(request, get_timeout(timeout_ms)), reply);
  });
}

Status list_attachments(twinblock_node* node, const pb::AttachmentQuery& query, uint32_t timeout_ms,
                        twinblock_attachment_visitor visitor, void* user_data) {
  if (node == nullptr || visitor == nullptr)
    return {ErrorCode::kInvalidArgument, "node and visitor must not be NULL"};
  pb::AttachmentList list;
  TWINBLOCK_RETURN_IF_ERROR(node->loop->run_blocking([&] {
    return store_result(node->loop->get_node().list_attachments(query, get_timeout(timeout_ms)), list);
  }));
  for (const pb::AttachmentSummary& entry : list.attachments()) {
    const twinblock_attachment_info info{.struct_size = sizeof(info),
                                         .attachment_id = entry.attachment_id(),
                                         .volume_name = entry.volume_name().c_str(),
                                         .node_name = entry.node_name().c_str(),
                                         .mode = static_cast<twinblock_mode>(entry.mode())};
    visitor(&info, user_data);
  }
  return {};
}

Status convert_volume_definition(const twinblock_volume_definition* source, pb::CreateVolume& command) {
  const auto definition = load_sized_struct(source, "definition");
  if (!definition.is_ok()) return definition.get_status();
  if (definition->flags != 0)
    return make_error(ErrorCode::kInvalidArgument, "unknown flags {:#x}", definition->flags);
  if (definition->allowed_nodes == nullptr && definition->allowed_node_count > 0)
    return {ErrorCode::kInvalidArgument, "allowed_nodes must not be NULL if allowed_node_count is not 0"};
  for (const char* name : std::span(definition->allowed_nodes, definition->allowed_node_count))
    TWINBLOCK_RETURN_IF_ERROR(copy_name("node", name, *command.add_allowed_nodes()));
  const uint64_t sector_size_bytes =
      definition->sector_size_bytes == 0 ? kDefaultSectorSizeBytes : definition->sector_size_bytes;
  TWINBLOCK_RETURN_IF_ERROR(validate_sector_size(sector_size_bytes));
  command.set_sector_size_bytes(sector_size_bytes);
  command.set_size_bytes(definition->size_bytes);
  command.set_copy_count(definition->copy_count);
  return copy_name("volume", definition->volume_name, *command.mutable_name());
}

}  // namespace
}  // namespace twinblock

using namespace twinblock;

twinblock_status twinblock_list_volume_attachments(twinblock_node* node, const char* volume_name,
                                                   uint32_t timeout_ms, twinblock_attachment_visitor visitor,
                                                   void* user_data) {
  pb::AttachmentQuery query;
  const Status status = copy_name("volume", volume_name, *query.mutable_volume_name());
  return report_status(status.is_ok() ? list_attachments(node, query, timeout_ms, visitor, user_data)
                                      : status);
}

twinblock_status twinblock_list_node_attachments(twinblock_node* node, const char* node_name,
                                                 uint32_t timeout_ms, twinblock_attachment_visitor visitor,
                                                 void* user_data) {
  pb::AttachmentQuery query;
  const Status status = copy_name("node", node_name, *query.mutable_node_name());
  return report_status(status.is_ok() ? list_attachments(node, query, timeout_ms, visitor, user_data)
                                      : status);
}

twinblock_status twinblock_create_volume(twinblock_node* node, const twinblock_volume_definition* definition,
                                         uint32_t timeout_ms) {
  pb::AdminRequest request;
  const Status status = convert_volume_definition(definition, *request.mutable_create_volume());
  return report_status(status.is_ok() ? run_admin_request(node, request, timeout_ms) : status);
}

twinblock_status twinblock_resize_volume(twinblock_node* node, const char* volume_name, uint64_t size_bytes,
                                         uint32_t timeout_ms) {
  pb::AdminRequest request;
  request.mutable_update_volume()->set_size_bytes(size_bytes);
  const Status status = copy_name("volume", volume_name, *request.mutable_update_volume()->mutable_name());
  return report_status(status.is_ok() ? run_admin_request(node, request, timeout_ms) : status);
}

twinblock_status twinblock_fence_node(twinblock_node* node, const char* volume_name, const char* node_name,
                                      uint32_t timeout_ms) {
  pb::AdminRequest request;
  Status status = copy_name("volume", volume_name, *request.mutable_fence_node()->mutable_volume_name());
  if (status.is_ok())
    status = copy_name("node", node_name, *request.mutable_fence_node()->mutable_node_name());
  return report_status(status.is_ok() ? run_admin_request(node, request, timeout_ms) : status);
}
