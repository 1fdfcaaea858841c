#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "base/status.h"

namespace twinblock {

struct HttpRequest {
  std::string method;
  std::string path;  // Without the query.
  std::string authorization;
  std::string content_type;
  std::string idempotency_key;
  std::string command_sequence;
  std::string target_set_id;
  std::string body;
  // DER. Empty unless the client proved a certificate of the authority. The handler must check its expiry.
  std::string client_certificate;
  std::string query{};  // Without the "?", and not decoded.
};

struct HttpResponse {
  int status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// May be called on any thread, also after the connection or the server is gone. A function argument runs on
// the thread of the server, which keeps expensive formatting off an event loop.
using HttpResponder = std::function<void(std::variant<HttpResponse, std::function<HttpResponse()>>)>;
// Runs on the thread of the server and must not block.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;
// For the errors of the server itself. Runs on its thread.
using HttpErrorFormatter = std::function<HttpResponse(const Status&, int status_code)>;

HttpResponse format_text_error(const Status& status, int status_code);

struct HttpTlsOptions {
  std::string server_pem;     // The private key and the certificate chain.
  std::string authority_pem;  // Verifies client certificates, which are optional.
};

// An HTTP/1.1 server on its own thread. It holds at most 128 connections, and gives each 10 s to send a
// request of at most 8 KiB of headers and 256 KiB of body.
class HttpServer {
 public:
  virtual ~HttpServer() = default;
};

// Fails with kBusy if the address is in use.
Result<std::unique_ptr<HttpServer>> start_http_server(const std::string& address,
                                                      const std::optional<HttpTlsOptions>& tls,
                                                      HttpHandler handler,
                                                      HttpErrorFormatter format_error = format_text_error);

}  // namespace twinblock
