#include "server/admin/api_server.h"

#include <openssl/sha.h>

#include <array>

#include "base/files.h"
#include "config/credential_files.h"
#include "manager/commands/command_table.h"
#include "protocol/control_channel.h"
#include "server/admin/access_token.h"
#include "server/admin/api_routes.h"

namespace twinblock {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";

struct StaticFile {
  std::string_view path;
  const char* content_type;
  const char* content;
};

// These hold no cluster data, and need no authentication.
constexpr StaticFile kStaticFiles[] = {
    {
        "/",
        "text/html; charset=utf-8",
#include "dashboard/index.html.inc"
    },
    {
        "/dashboard.css",
        "text/css; charset=utf-8",
#include "dashboard/dashboard.css.inc"
    },
    {
        "/dashboard.js",
        "text/javascript; charset=utf-8",
#include "dashboard/dashboard.js.inc"
    },
    {
        "/lists.js",
        "text/javascript; charset=utf-8",
#include "dashboard/lists.js.inc"
    },
    {
        "/page.js",
        "text/javascript; charset=utf-8",
#include "dashboard/page.js.inc"
    },
};

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kOutOfRange:
      return 400;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kBusy:
    case ErrorCode::kMiscompare:
    case ErrorCode::kUnsupportedVersion:
    case ErrorCode::kFenced:
    case ErrorCode::kReadOnly:
    case ErrorCode::kReservationConflict:
      return 409;
    case ErrorCode::kNotLeader:
    case ErrorCode::kUnavailable:
      return 503;
    case ErrorCode::kTimeout:
      return 504;
    case ErrorCode::kNoSpace:
      return 507;
    case ErrorCode::kOk:
    case ErrorCode::kIoError:
    case ErrorCode::kDataLoss:
    case ErrorCode::kStaleEpoch:
    case ErrorCode::kNotReady:
    case ErrorCode::kRetry:
    case ErrorCode::kLockBusy:
    case ErrorCode::kLockNotHeld:
    case ErrorCode::kStaleLayer:
      break;
  }
  return 500;
}

// 0 for a request without the header. Each credential name has its own keys.
uint64_t derive_idempotency_key(const PeerIdentity& peer, const std::string& header) {
  if (header.empty()) return 0;
  const std::string text = format_principal(peer) + " " + header;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return std::max<uint64_t>(load_object<uint64_t>(get_object_bytes(digest)), 1);
}

// Whether a second execution at any later time destroys and reverts nothing.
bool is_safe_to_repeat(const pb::AdminRequest& request) {
  switch (request.command_case()) {
    case pb::AdminRequest::kCreateVolume:
    case pb::AdminRequest::kDeleteVolume:  // These three name the ids, which no later volume gets.
    case pb::AdminRequest::kPurgeVolume:
    case pb::AdminRequest::kDeleteUnknownVolumes:
    case pb::AdminRequest::kRevokeCredential:
    case pb::AdminRequest::kRecoverMetadata:  // It runs without a command log, and stores its own key.
      return true;
    case pb::AdminRequest::kUpdateVolume: {
      pb::UpdateVolume settings = request.update_volume();
      settings.clear_name();
      settings.clear_volume_id();
      settings.clear_size_bytes();
      settings.clear_expected_size_bytes();
      return settings.ByteSizeLong() == 0;
    }
    default:
      return manager::is_query(request);
  }
}

// The command log keeps a key for a limited number of commands, and a metadata recovery can lose it. The
// request itself must then stop a retry from acting again.
Status check_retry_preconditions(const pb::AdminRequest& request) {
  if (!request.may_be_resend()) return {};
  const bool lacks_volume_id = (request.has_delete_volume() && request.delete_volume().volume_id() == 0) ||
                               (request.has_retain_volume() && request.retain_volume().volume_id() == 0) ||
                               (request.has_purge_volume() && request.purge_volume().volume_id() == 0);
  if (lacks_volume_id) {
    return {ErrorCode::kInvalidArgument,
            "a deletion or purge with an Idempotency-Key requires volume_id in its body, so that no retry "
            "reaches a newer volume with that name; GET /v1/volumes lists the ids"};
  }
  if (request.has_first_sent_after_sequence() || is_safe_to_repeat(request)) return {};
  return {ErrorCode::kInvalidArgument,
          "with an Idempotency-Key, this request requires the header Command-Sequence, so that no retry "
          "reverts a later change; "
          "take command_sequence from GET /v1/status before the first attempt, and send that value with "
          "every attempt"};
}

HttpResponse make_json_response(int status_code, const Json& body) {
  return {status_code, "application/json", format_json(body) + "\n"};
}

HttpResponse make_error_response(const Status& status, std::optional<int> status_code = std::nullopt) {
  return make_json_response(
      status_code.value_or(get_http_status(status.get_code())),
      {{"error", get_error_name(status.get_code())}, {"message", status.get_message()}});
}

}  // namespace

Status ApiServer::listen() {
  if (config_.api_address.empty()) return {};
  const Result<std::string> server_pem = config_.api_certificate_path.empty()
                                             ? config_.credential.pem
                                             : read_small_file(config_.api_certificate_path);
  if (!server_pem.is_ok()) return server_pem.get_status();
  auto server = start_http_server(config_.api_address,
                                  HttpTlsOptions{*server_pem, get_authority_certificate(config_.credential)},
                                  std::bind_front(&ApiServer::handle_request, this), make_error_response);
  if (server.is_ok()) server_ = std::move(*server);
  return server.get_status();
}

Result<PeerIdentity> ApiServer::authenticate_peer(const HttpRequest& request,
                                                  std::optional<PeerIdentity>& proven_peer) const {
  if (!request.client_certificate.empty())
    return decode_certificate_identity(request.client_certificate, proven_peer);
  if (!request.authorization.starts_with(kBearerPrefix))
    return Status(ErrorCode::kPermissionDenied, "a client certificate or a bearer token is required");
  return verify_access_token(config_.credential, request.authorization.substr(kBearerPrefix.size()),
                             std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()),
                             &proven_peer);
}

void ApiServer::handle_request(const HttpRequest& request, HttpResponder respond) {
  if (request.method == "GET") {
    for (const StaticFile& file : kStaticFiles) {
      if (request.path == file.path) return respond(HttpResponse{200, file.content_type, file.content});
    }
    if (request.path == "/openapi.json") return respond(make_json_response(200, create_openapi_document()));
    if (request.path == "/leader") {
      return environment_.post([this, respond] {
        respond(make_json_response(manager_.is_leader() ? 200 : 503, {{"leader", manager_.is_leader()}}));
      });
    }
  }
  std::optional<PeerIdentity> proven_peer;
  const Result<PeerIdentity> peer = authenticate_peer(request, proven_peer);
  if (!peer.is_ok()) {
    // An entry without a command is rate limited: an open dashboard polls with its expired token forever.
    if (proven_peer)
      environment_.post([this, refused_peer = *proven_peer, status = peer.get_status()] {
        audit_log_.append_entry(refused_peer, {}, status);
      });
    return respond(make_error_response(peer.get_status(), 401));
  }
  // The body is parsed only after the manager has authorized the operation.
  HttpRequest head = request;
  head.body.clear();
  const Result<pb::AdminRequest> operation = decode_api_request(head);
  if (!operation.is_ok()) return respond(make_error_response(operation.get_status()));
  environment_.post([this, peer, operation, request, respond] {
    tasks_.spawn(execute_request(*peer, *operation, request, respond));
  });
}

Status ApiServer::authorize_request(const PeerIdentity& peer, const pb::AdminRequest& request,
                                    const HttpRequest& http_request) {
  if (http_request.method == "GET" || !http_request.client_certificate.empty())
    return manager_.admit_admin_request(peer, request);
  Status refusal(ErrorCode::kPermissionDenied, "a bearer token allows GET requests only");
  audit_log_.append_entry(peer, request, refusal);
  return refusal;
}

Task<> ApiServer::execute_request(PeerIdentity peer, pb::AdminRequest request, HttpRequest http_request,
                                  HttpResponder respond) {
  if (const Status status = authorize_request(peer, request, http_request); !status.is_ok())
    co_return respond(make_error_response(status));
  if (!http_request.body.empty()) {
    Result<pb::AdminRequest> decoded = request;
    co_await environment_.run_blocking([&] { decoded = decode_api_request(http_request); });
    if (!decoded.is_ok()) co_return respond(make_error_response(decoded.get_status()));
    request = std::move(*decoded);
  }
  request.set_idempotency_key(derive_idempotency_key(peer, http_request.idempotency_key));
  request.set_may_be_resend(request.idempotency_key() != 0);
  if (const Status status = check_retry_preconditions(request); !status.is_ok())
    co_return respond(make_error_response(status));
  if (request.idempotency_key() == 0) request.set_idempotency_key(environment_.get_random()());
  Result<pb::AdminReply> reply = co_await manager_.execute_admin_request(peer, request);
  respond([request, reply = std::move(reply)] {
    return reply.is_ok() ? make_json_response(200, convert_reply_to_json(request, *reply))
                         : make_error_response(reply.get_status());
  });
}

}  // namespace twinblock
