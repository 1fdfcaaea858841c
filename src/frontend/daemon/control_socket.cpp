#include "frontend/daemon/control_socket.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include "frontend/daemon/saved_state.h"

namespace twinblock {
namespace {

constexpr uint32_t kMaxRequestBytes = 4096;

Buffer encode_message(const google::protobuf::MessageLite& message) {
  const std::string body = message.SerializeAsString();
  Buffer bytes(get_object_bytes(static_cast<uint32_t>(body.size())));
  bytes.append(to_bytes(body));
  return bytes;
}

class ControlConnection final : public Connection {
 public:
  ControlConnection(Environment& environment, std::unique_ptr<Stream> stream, DaemonRequestHandler handler)
      : Connection(environment, std::move(stream)), handler_(std::move(handler)) {}

  const Export* get_export() const override { return nullptr; }

 private:
  bool has_partial_request() const override { return false; }
  bool save_state(pb::ConnectionState& /*state*/) const override { return false; }

  size_t handle_message(ByteSpan bytes) override {
    if (has_request_ || is_draining() || bytes.size() < sizeof(uint32_t))
      return reject_if_oversized(bytes.size());
    const auto size_bytes = load_object<uint32_t>(bytes);
    const ByteSpan body = bytes.subspan(sizeof(uint32_t));
    if (size_bytes > kMaxRequestBytes || body.size() < size_bytes) return reject_if_oversized(size_bytes);
    pb::DaemonRequest request;
    if (!request.ParseFromArray(body.data(), static_cast<int>(size_bytes))) request.Clear();
    has_request_ = true;
    complete_handshake();
    start_request(execute_request(std::move(request)));
    return bytes.size();
  }

  size_t reject_if_oversized(size_t size_bytes) {
    if (size_bytes > kMaxRequestBytes) close();
    return 0;
  }

  Task<> execute_request(pb::DaemonRequest request) {
    const RequestGuard guard(*this, 0);
    pb::DaemonReply reply;
    const Status status = request.format_version() == kDaemonRequestVersion
                              ? co_await handler_(*this, request, reply)
                              : make_error(ErrorCode::kUnsupportedVersion,
                                           "the request has format version {}, but the daemon reads {}",
                                           request.format_version(), kDaemonRequestVersion);
    reply.set_error_code(static_cast<uint32_t>(status.get_code()));
    if (!status.is_ok()) reply.set_error_message(std::string(status.get_message()));
    send(encode_message(reply));
    close_after_replies();
  }

  DaemonRequestHandler handler_;
  bool has_request_ = false;
};

bool receive_exactly(const FileDescriptor& connection, void* data, size_t size_bytes) {
  return size_bytes == 0 || std::cmp_equal(recv(connection.get(), data, size_bytes, MSG_WAITALL), size_bytes);
}

}  // namespace

std::unique_ptr<Connection> make_control_connection(Environment& environment, std::unique_ptr<Stream> stream,
                                                    DaemonRequestHandler handler) {
  return std::make_unique<ControlConnection>(environment, std::move(stream), std::move(handler));
}

Result<pb::DaemonReply> call_daemon(const std::filesystem::path& state_directory, pb::DaemonRequest request,
                                    FileDescriptor* daemon_process) {
  const std::string path = get_control_socket_path(state_directory);
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) return make_system_error(ENAMETOOLONG, path);
  path.copy(address.sun_path, path.size());
  const FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_error(ErrorCode::kUnavailable, "{}; start the daemon with `twinblock serve`",
                      make_system_error(errno, "connect to " + path));
  }
  ucred peer{};
  if (socklen_t peer_size_bytes = sizeof(peer);
      daemon_process != nullptr &&
      getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_size_bytes) == 0)
    *daemon_process = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, peer.pid, 0)));
  request.set_format_version(kDaemonRequestVersion);
  const Buffer message = encode_message(request);
  uint32_t size_bytes = 0;
  if (std::cmp_equal(::send(connection.get(), message.data(), message.size(), MSG_NOSIGNAL),
                     message.size()) &&
      receive_exactly(connection, &size_bytes, sizeof(size_bytes))) {
    std::string body(size_bytes, '\0');
    pb::DaemonReply reply;
    if (receive_exactly(connection, body.data(), body.size()) && reply.ParseFromString(body)) {
      if (reply.error_code() == 0) return reply;
      return Status(static_cast<ErrorCode>(reply.error_code()), reply.error_message());
    }
  }
  return make_error(ErrorCode::kUnavailable, "the daemon at {} closed the connection without a reply", path);
}

}  // namespace twinblock
