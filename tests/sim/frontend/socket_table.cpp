#include "sim/frontend/socket_table.h"

namespace twinblock::sim {

using Side = HostConnection::Side;

class SocketTable::BoundListener final : public Listener {
 public:
  BoundListener(SocketTable& table, std::string address, Network::AcceptCallback callback)
      : table_(table), address_(std::move(address)), callback_(std::move(callback)) {
    TWINBLOCK_CHECK(table_.listeners_.emplace(address_, this).second);
    table_.create_socket_file(address_);
  }
  ~BoundListener() override {
    table_.listeners_.erase(address_);
    table_.socket_files_.erase(address_);
  }

  std::string get_address() const override { return address_; }
  void queue_stream(std::unique_ptr<Stream> stream) {
    backlog_.push_back(std::move(stream));
    table_.daemon_process_.schedule(accept_callback_);
  }

 private:
  SocketTable& table_;
  std::string address_;
  Network::AcceptCallback callback_;
  std::vector<std::unique_ptr<Stream>> backlog_;
  Callback accept_callback_{[this] {
    for (std::unique_ptr<Stream>& stream : std::exchange(backlog_, {})) callback_(std::move(stream));
  }};
};

std::unique_ptr<Listener> SocketTable::listen(const std::string& address, Network::AcceptCallback callback) {
  return std::make_unique<BoundListener>(*this, address, std::move(callback));
}

std::optional<SocketTable::ConnectedSocket> SocketTable::connect(const std::string& address) {
  const auto listener = listeners_.find(address);
  if (listener == listeners_.end()) return std::nullopt;
  std::erase_if(connections_, [](const auto& connection) { return !connection->is_open(Side::kDaemon); });
  const auto connection = connections_.emplace_back(std::make_shared<HostConnection>(
      context_, address.starts_with("unix:") ? HostConnection::Transport::kUnix : tcp_transport_));
  listener->second->queue_stream(
      std::make_unique<HostConnection::Endpoint>(connection, Side::kDaemon, daemon_process_));
  return ConnectedSocket{connection,
                         std::make_unique<HostConnection::Endpoint>(connection, Side::kHost, host_process_)};
}

void SocketTable::kill_daemon(const std::function<void()>& destroy_daemon) {
  for (const auto& connection : connections_) connection->drop_daemon_output();
  const auto socket_files = socket_files_;
  destroy_daemon();
  socket_files_ = socket_files;
}

}  // namespace twinblock::sim
