// The first byte selects a route. The rest is the body, and also a path, a size and the end of a token.
#include <google/protobuf/stubs/logging.h>

#include "base/size.h"
#include "server/admin/access_token.h"
#include "server/admin/api_routes.h"

using namespace twinblock;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const google::protobuf::LogSilencer kLogSilencer;
  static const Credential kManager =
      *issue_credential(*create_certificate_authority(), Role::kManager, "manager-1");
  if (size == 0) return 0;
  const std::string text(reinterpret_cast<const char*>(data + 1), size - 1);
  const ApiRoute& route = get_api_routes()[data[0] % get_api_routes().size()];
  const std::string route_path = fmt::format(fmt::runtime(route.path), fmt::arg("name", "data"));
  for (const std::string& path : {route_path, "/v1/" + text}) {
    const auto request = decode_api_request({.method = std::string(route.method),
                                             .path = path,
                                             .content_type = "application/json",
                                             .body = text});
    if (request.is_ok()) TWINBLOCK_CHECK(Json::accept(format_json(convert_to_json(*request))));
  }
  if (const auto size_bytes = parse_size(text); size_bytes.is_ok()) TWINBLOCK_CHECK(*size_bytes <= INT64_MAX);
  // Loading the verifier's key dominates the run time, so only some inputs pay for it.
  if (data[0] == 0) TWINBLOCK_CHECK(!verify_access_token(kManager, "twinblock-read-1." + text, {}).is_ok());
  return 0;
}
