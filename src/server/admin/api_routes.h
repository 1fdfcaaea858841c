// The operations of the HTTP API. The request decoder and the OpenAPI document both derive from this table.
#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "server/admin/admin_json.h"
#include "server/http/http_server.h"

namespace twinblock {

struct ApiRoute {
  std::string_view method;
  std::string_view path;   // May contain one segment "{name}".
  const char* command;     // The field of AdminRequest. The JSON body has the fields of its message.
  const char* name_field;  // The field of that message that "{name}" sets, or null.
  std::string_view operation_id;
  std::string_view summary;
  std::string_view reply_schema;
  pb::TargetAction target_action = pb::TARGET_ACTION_UNSPECIFIED;
};

std::span<const ApiRoute> get_api_routes();

// Fails with kNotFound for an unknown operation, and with kInvalidArgument for a bad body.
Result<pb::AdminRequest> decode_api_request(const HttpRequest& request);

Json create_openapi_document();

}  // namespace twinblock
