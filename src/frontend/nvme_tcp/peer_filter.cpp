#include "frontend/nvme_tcp/peer_filter.h"

#include <linux/rtnetlink.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

namespace twinblock {
namespace {

struct Endpoint {
  std::string text;  // As in /proc/net/tcp or tcp6.
  bool is_ipv6 = false;
  in6_addr address{};  // An IPv4 address is in the first four bytes.
};

Endpoint format_ipv4(in_addr_t address, in_port_t port) {
  Endpoint endpoint{fmt::format("{:08X}:{:04X}", address, ntohs(port))};
  endpoint.address.s6_addr32[0] = address;
  return endpoint;
}

std::optional<Endpoint> query_endpoint(int socket, decltype(getpeername) query) {
  sockaddr_in6 address{};
  socklen_t size_bytes = sizeof(address);
  if (query(socket, reinterpret_cast<sockaddr*>(&address), &size_bytes) != 0) return std::nullopt;
  if (address.sin6_family == AF_INET) {
    const auto ipv4 = load_object<sockaddr_in>(get_object_bytes(address));
    return format_ipv4(ipv4.sin_addr.s_addr, ipv4.sin_port);
  }
  const auto& words = address.sin6_addr.s6_addr32;
  if (IN6_IS_ADDR_V4MAPPED(&address.sin6_addr)) return format_ipv4(words[3], address.sin6_port);
  return Endpoint{fmt::format("{:08X}:{:04X}", fmt::join(words, ""), ntohs(address.sin6_port)), true,
                  address.sin6_addr};
}

// Whether the kernel routes `peer` to another machine or network namespace. False if the lookup fails.
bool is_remote_address(const Endpoint& peer) {
  struct RouteMessage {
    nlmsghdr header;
    rtmsg route;
    rtattr attribute;
    in6_addr address;
  };
  const size_t address_bytes = peer.is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr);
  RouteMessage message{.address = peer.address};
  message.header.nlmsg_len = offsetof(RouteMessage, address) + address_bytes;
  message.header.nlmsg_type = RTM_GETROUTE;
  message.header.nlmsg_flags = NLM_F_REQUEST;
  message.route.rtm_family = peer.is_ipv6 ? AF_INET6 : AF_INET;
  message.route.rtm_dst_len = 8 * address_bytes;
  message.attribute.rta_len = RTA_LENGTH(address_bytes);
  message.attribute.rta_type = RTA_DST;
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  return send(netlink.get(), &message, message.header.nlmsg_len, 0) > 0 &&
         recv(netlink.get(), &message, sizeof(message), 0) > 0 && message.header.nlmsg_type == RTM_NEWROUTE &&
         message.route.rtm_type == RTN_UNICAST;
}

bool is_peer_allowed(int socket) {
  const std::optional<Endpoint> peer = query_endpoint(socket, getpeername);
  const std::optional<Endpoint> local = query_endpoint(socket, getsockname);
  if (!peer || !local) return false;
  if (is_remote_address(*peer)) return true;
  // State 01 is ESTABLISHED. A socket that its owner has closed is listed as root's.
  const std::string key = fmt::format("{} {} 01 ", peer->text, local->text);
  // The listing can skip a socket while others are being closed.
  for (int attempt = 0; attempt < 3; ++attempt) {
    std::ifstream table(peer->is_ipv6 ? "/proc/net/tcp6" : "/proc/net/tcp");
    for (std::string line; std::getline(table, line);) {
      const size_t position = line.find(key);
      if (position == std::string::npos) continue;
      std::istringstream fields(line.substr(position + key.size()));
      std::string skipped;
      uid_t owner = 0;
      return fields >> skipped >> skipped >> skipped >> owner && (owner == 0 || owner == geteuid());
    }
  }
  return false;
}

}  // namespace

void PeerFilter::accept_connection(std::unique_ptr<Stream> stream) {
  if (pending_count_ < kMaxPendingCount) checks_.spawn(check_connection(std::move(stream)));
}

Task<> PeerFilter::check_connection(std::unique_ptr<Stream> stream) {
  Result<ReleasedSocket> released = co_await environment_.release_socket(std::move(stream), kNoDeadline);
  if (!released.is_ok()) co_return;
  bool is_allowed = false;
  ++pending_count_;
  co_await environment_.run_blocking([&] { is_allowed = is_peer_allowed(released->socket.get()); });
  --pending_count_;
  if (is_allowed) {
    callback_(environment_.adopt_socket(std::move(released->socket), released->unconsumed_input));
  } else {
    spdlog::warn("refused a local NVMe/TCP connection: its socket is closed, or belongs to another user");
  }
}

}  // namespace twinblock
