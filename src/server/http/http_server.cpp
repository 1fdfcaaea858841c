#include "server/http/http_server.h"

#include <utility>
// Boost.Asio 1.81 relies on <utility>.
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <thread>

#include "base/address.h"
#include "base/time.h"
#include "config/credential_files.h"
#include "platform/security/openssl_support.h"

namespace twinblock {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr long kMaxConnectionCount = 128;
constexpr uint32_t kMaxHeaderBytes = 8 << 10;
constexpr uint64_t kMaxBodyBytes = 256 << 10;
constexpr Duration kTransferTimeout = 10s;
constexpr Duration kHandlerTimeout = 120s;
constexpr Duration kAcceptRetryInterval = 100ms;
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "frame-ancestors 'none'";

auto capture_error(beast::error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

std::string get_client_certificate(const SSL* session) {
  const X509* certificate = SSL_get0_peer_certificate(session);
  if (certificate == nullptr || SSL_get_verify_result(session) != X509_V_OK) return "";
  return encode_certificate(certificate);
}

HttpRequest convert_request(http::request<http::string_body>& message) {
  const std::string target = message.target();
  const size_t query_offset = target.find('?');
  return {.method = message.method_string(),
          .path = target.substr(0, query_offset),
          .authorization = message[http::field::authorization],
          .content_type = message[http::field::content_type],
          .idempotency_key = message["Idempotency-Key"],
          .command_sequence = message["Command-Sequence"],
          .target_set_id = message["Target-Set-Id"],
          .body = std::move(message.body()),
          .query = query_offset == std::string::npos ? "" : target.substr(query_offset + 1)};
}

http::response<http::string_body> convert_response(HttpResponse response, bool keep_alive) {
  http::response<http::string_body> message;
  message.result(response.status_code);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("Content-Security-Policy", kContentSecurityPolicy);
  message.set("X-Content-Type-Options", "nosniff");
  message.keep_alive(keep_alive);
  message.body() = std::move(response.body);
  message.prepare_payload();
  return message;
}

class AsioHttpServer final : public HttpServer {
 public:
  AsioHttpServer(HttpHandler handler, HttpErrorFormatter format_error)
      : handler_(std::move(handler)), format_error_(std::move(format_error)) {}
  ~AsioHttpServer() override {
    context_->stop();
    if (thread_.joinable()) thread_.join();
  }

  // Both throw boost::system::system_error.
  void enable_tls(const HttpTlsOptions& options) {
    tls_.emplace(asio::ssl::context::tlsv13_server);
    tls_->use_certificate_chain(asio::buffer(options.server_pem));
    tls_->use_private_key(asio::buffer(options.server_pem), asio::ssl::context::pem);
    tls_->add_certificate_authority(asio::buffer(options.authority_pem));
    SSL_CTX_set_verify(tls_->native_handle(), SSL_VERIFY_PEER, nullptr);
    // The handler checks the expiry, so that it can report and audit the refusal.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(tls_->native_handle()), X509_V_FLAG_NO_CHECK_TIME);
    SSL_CTX_set_num_tickets(tls_->native_handle(), 0);
  }
  void listen(const HostAndPort& address) {
    const auto entries = tcp::resolver(*context_).resolve(address.host, std::to_string(address.port));
    for (auto entry = entries.begin(); !acceptor_.is_open();) {
      try {
        acceptor_ = tcp::acceptor(*context_, *entry);
      } catch (const boost::system::system_error& error) {
        if (++entry == entries.end() || !is_nonlocal_address_error(error.code().value())) throw;
      }
    }
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    asio::co_spawn(*context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] { context_->run(); });
  }

 private:
  struct PendingResponse {
    asio::steady_timer timer;
    HttpResponse response;
  };

  asio::awaitable<void> accept_connections() {
    // Each connection holds a copy, so use_count() counts them.
    const auto connection_token = std::make_shared<char>();
    for (;;) {
      beast::error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(capture_error(error));
      if (error) {
        asio::steady_timer timer(*context_, kAcceptRetryInterval);
        co_await timer.async_wait(capture_error(error));
      } else if (connection_token.use_count() <= kMaxConnectionCount) {
        fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
        asio::co_spawn(*context_, serve_connection(beast::tcp_stream(std::move(socket)), connection_token),
                       asio::detached);
      }
    }
  }

  asio::awaitable<void> serve_connection(beast::tcp_stream stream,
                                         std::shared_ptr<char> /*connection_token*/) {
    if (!tls_) co_return co_await serve_requests(stream, "");
    stream.expires_after(kTransferTimeout);
    beast::ssl_stream<beast::tcp_stream&> tls_stream(stream, *tls_);
    beast::error_code error;
    co_await tls_stream.async_handshake(asio::ssl::stream_base::server, capture_error(error));
    if (!error) co_await serve_requests(tls_stream, get_client_certificate(tls_stream.native_handle()));
  }

  template <typename Socket>
  asio::awaitable<void> serve_requests(Socket& socket, std::string client_certificate) {
    beast::flat_buffer buffer(kMaxHeaderBytes + kMaxBodyBytes);
    for (bool keep_alive = true; keep_alive;) {
      http::request_parser<http::string_body> parser;
      parser.header_limit(kMaxHeaderBytes);
      parser.body_limit(kMaxBodyBytes);
      beast::error_code error;
      beast::get_lowest_layer(socket).expires_after(kTransferTimeout);
      co_await http::async_read(socket, buffer, parser, capture_error(error));
      if (error && !parser.got_some()) co_return;

      HttpResponse response;
      if (error) {
        response = format_error_(Status(ErrorCode::kInvalidArgument, error.message()),
                                 error == http::error::body_limit ? 413 : 400);
      } else {
        HttpRequest request = convert_request(parser.get());
        request.client_certificate = client_certificate;
        response = co_await call_handler(std::move(request));
      }
      keep_alive = !error && parser.keep_alive() && parser.get().method() != http::verb::head;
      auto message = convert_response(std::move(response), keep_alive);
      beast::get_lowest_layer(socket).expires_after(kTransferTimeout);
      co_await http::async_write(socket, message, capture_error(error));
      if (error) co_return;
    }
  }

  asio::awaitable<HttpResponse> call_handler(HttpRequest request) {
    const auto pending =
        std::make_shared<PendingResponse>(asio::steady_timer(*context_, kHandlerTimeout),
                                          format_error_({ErrorCode::kTimeout, "the request timed out"}, 504));
    handler_(std::move(request),
             [weak_context = std::weak_ptr(context_), weak_pending = std::weak_ptr(pending)](auto response) {
               const auto context = weak_context.lock();
               if (!context) return;
               asio::post(*context, [weak_pending, response = std::move(response)]() mutable {
                 if (const auto waiting = weak_pending.lock()) {
                   auto* complete_response = std::get_if<HttpResponse>(&response);
                   waiting->response =
                       complete_response != nullptr ? std::move(*complete_response) : std::get<1>(response)();
                   waiting->timer.cancel();
                 }
               });
             });
    beast::error_code error;
    co_await pending->timer.async_wait(capture_error(error));
    co_return std::move(pending->response);
  }

  HttpHandler handler_;
  HttpErrorFormatter format_error_;
  std::optional<asio::ssl::context> tls_;
  std::shared_ptr<asio::io_context> context_ = std::make_shared<asio::io_context>(1);
  tcp::acceptor acceptor_{*context_};
  std::thread thread_;
};

}  // namespace

HttpResponse format_text_error(const Status& status, int status_code) {
  return {.status_code = status_code, .body = std::string(status.get_message()) + "\n"};
}

Result<std::unique_ptr<HttpServer>> start_http_server(const std::string& address,
                                                      const std::optional<HttpTlsOptions>& tls,
                                                      HttpHandler handler, HttpErrorFormatter format_error) {
  const Result<HostAndPort> endpoint = parse_address(address);
  if (!endpoint.is_ok()) return endpoint.get_status();
  auto server = std::make_unique<AsioHttpServer>(std::move(handler), std::move(format_error));
  try {
    if (tls) server->enable_tls(*tls);
    server->listen(*endpoint);
  } catch (const boost::system::system_error& error) {
    return make_error(
        error.code() == asio::error::address_in_use ? ErrorCode::kBusy : ErrorCode::kInvalidArgument,
        "cannot serve HTTP at {}: {}", address, error.code().message());
  }
  return server;
}

}  // namespace twinblock
