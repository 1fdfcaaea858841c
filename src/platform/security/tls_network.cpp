#include "platform/security/tls_network.h"

#include <spdlog/spdlog.h>

#include <list>

#include "io/task_scope.h"
#include "platform/security/tls_handshake.h"

namespace twinblock {
namespace {

constexpr Duration kRefusalLogInterval = 10s;
// Peers that stall after the start of their handshake must leave room for the others to wait.
constexpr size_t kMaxProtectedHandshakeCount = kMaxUnfinishedHandshakeCount * 3 / 4;

class TlsListener final : public Listener, private Runnable {
 public:
  TlsListener(Environment& environment, HandshakeRunner& runner, Network::AcceptCallback callback)
      : environment_(environment), runner_(runner), callback_(std::move(callback)) {}

  Status listen(Network& network, const std::string& address) {
    auto listener =
        network.listen(address, [this](std::unique_ptr<Stream> stream) { accept(std::move(stream)); });
    if (listener.is_ok()) listener_ = std::move(*listener);
    return listener.get_status();
  }
  std::string get_address() const override { return listener_->get_address(); }

 private:
  struct Connection {
    explicit Connection(Environment& environment) : handshake(environment) {}
    std::unique_ptr<Stream> authenticated_stream;
    TaskScope handshake;
  };
  using ConnectionList = std::list<Connection>;

  void accept(std::unique_ptr<Stream> transport) {
    if (waiting_.size() + started_.size() == kMaxUnfinishedHandshakeCount)
      (started_.size() > kMaxProtectedHandshakeCount ? started_ : waiting_).pop_front();
    const auto connection = waiting_.emplace(waiting_.end(), environment_);
    connection->handshake.spawn(authenticate(connection, std::move(transport)));
  }

  Task<> authenticate(ConnectionList::iterator connection, std::unique_ptr<Stream> transport) {
    ConnectionList* list = &waiting_;
    const std::function<void()> record_start = [&] {
      started_.splice(started_.end(), waiting_, connection);
      list = &started_;
    };
    auto stream = co_await runner_.authenticate(std::move(transport), TlsSide::kServer,
                                                environment_.get_time() + kHandshakeTimeout, record_start);
    if (stream.is_ok()) {
      connection->authenticated_stream = std::move(*stream);
    } else if (stream.get_code() != ErrorCode::kUnavailable && environment_.get_time() >= next_log_time_) {
      next_log_time_ = environment_.get_time() + kRefusalLogInterval;
      spdlog::warn("refused a connection to {}: {}", get_address(), stream.get_status());
    }
    finished_.splice(finished_.end(), *list, connection);
    environment_.schedule(*this);
  }

  // Outside the handshake's task, because the callback may destroy the listener.
  void run() override {
    std::unique_ptr<Stream> stream = std::move(finished_.front().authenticated_stream);
    finished_.pop_front();
    if (!finished_.empty()) environment_.schedule(*this);
    if (stream != nullptr) Network::AcceptCallback{callback_}(std::move(stream));
  }

  Environment& environment_;
  HandshakeRunner& runner_;
  Network::AcceptCallback callback_;
  TimePoint next_log_time_ = TimePoint::min();
  ConnectionList waiting_;
  ConnectionList started_;
  ConnectionList finished_;
  std::unique_ptr<Listener> listener_;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(UringEnvironment& environment, Network& network, OpensslPointer<SSL_CTX> context,
             Encryption encryption, RefusalCallback refusal_callback)
      : environment_(environment),
        network_(network),
        runner_(environment, std::move(context), encryption, std::move(refusal_callback)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptCallback callback) override {
    auto listener = std::make_unique<TlsListener>(environment_, runner_, std::move(callback));
    TWINBLOCK_RETURN_IF_ERROR(listener->listen(network_, address));
    return listener;
  }

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) override {
    auto transport = co_await network_.connect(address, deadline);
    if (!transport.is_ok()) co_return transport;
    auto stream = co_await runner_.authenticate(std::move(*transport), TlsSide::kClient, deadline);
    if (stream.is_ok()) co_return stream;
    co_return make_error(stream.get_code(), "handshake with {}: {}", address, stream.get_status());
  }

  void prefetch_host(const std::string& host_name) override { network_.prefetch_host(host_name); }
  TimePoint get_last_backlog_time() const override { return runner_.get_last_backlog_time(); }

 private:
  Environment& environment_;
  Network& network_;
  HandshakeRunner runner_;
};

}  // namespace

Result<std::unique_ptr<Network>> create_tls_network(UringEnvironment& environment, Network& network,
                                                    const Credential& credential, Encryption encryption,
                                                    RefusalCallback refusal_callback) {
  if (credential.identity.role == Role::kAnonymous) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the authority's credential only issues other credentials");
  }
  auto context = create_tls_context(credential);
  if (!context.is_ok()) return context.get_status();
  return std::make_unique<TlsNetwork>(environment, network, std::move(*context), encryption,
                                      std::move(refusal_callback));
}

}  // namespace twinblock
