#pragma once

#include "sim/frontend/host_connection.h"

namespace twinblock::sim {

// The listening sockets and the socket files of one machine. They outlive its daemon.
class SocketTable {
 public:
  struct ConnectedSocket {
    std::shared_ptr<HostConnection> connection;
    std::unique_ptr<Stream> stream;
  };

  SocketTable(RunContext& context, Process& daemon_process, Process& host_process)
      : context_(context), daemon_process_(daemon_process), host_process_(host_process) {}

  // The listener creates its socket file, and removes it unless the daemon is being killed.
  std::unique_ptr<Listener> listen(const std::string& address, Network::AcceptCallback callback);
  // Returns nothing if no process listens on `address`.
  std::optional<ConnectedSocket> connect(const std::string& address);
  bool has_socket_file(const std::string& address) const { return socket_files_.contains(address); }
  uint64_t get_socket_file_id(const std::string& address) const {
    return has_socket_file(address) ? socket_files_.at(address) : 0;
  }
  void create_socket_file(const std::string& address) { socket_files_[address] = ++socket_file_count_; }
  void remove_socket_files() { socket_files_.clear(); }
  // Runs `destroy_daemon` with the effects of SIGKILL: queued output is lost, and socket files remain.
  void kill_daemon(const std::function<void()>& destroy_daemon);

 private:
  class BoundListener;

  RunContext& context_;
  Process& daemon_process_;
  Process& host_process_;
  HostConnection::Transport tcp_transport_ = choose_value(
      context_.random, {HostConnection::Transport::kLoopbackTcp, HostConnection::Transport::kRemoteTcp});
  std::map<std::string, BoundListener*> listeners_;
  std::map<std::string, uint64_t> socket_files_;  // With their ids.
  uint64_t socket_file_count_ = 0;
  std::vector<std::shared_ptr<HostConnection>> connections_;
};

}  // namespace twinblock::sim
