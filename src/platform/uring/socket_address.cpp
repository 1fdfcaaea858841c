#include "platform/uring/socket_address.h"

#include <netdb.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <charconv>
#include <cstring>

#include "base/address.h"

namespace twinblock {
namespace {

Result<std::vector<SocketAddress>> make_unix_address(std::string_view path) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(unix_address.sun_path)) {
    return make_error(ErrorCode::kInvalidArgument, "socket path '{}' has {} bytes; it must have 1 to {}",
                      path, path.size(), sizeof(unix_address.sun_path) - 1);
  }
  path.copy(unix_address.sun_path, path.size());
  SocketAddress address{.size_bytes = sizeof(unix_address)};
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  return std::vector{address};
}

bool is_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

}  // namespace

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup) {
  constexpr std::string_view kUnixPrefix = "unix:";
  if (address.starts_with(kUnixPrefix)) return make_unix_address(address.substr(kUnixPrefix.size()));

  const size_t separator = address.rfind(':');
  if (separator == std::string::npos || separator == 0 || !is_port(address.substr(separator + 1))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address '{}' must be HOST:PORT, with a port from 0 to 65535, or unix:PATH", address);
  }
  std::string host = address.substr(0, separator);
  if (host.front() == '[' && host.back() == ']') host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kNumericOnly ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), address.c_str() + separator + 1, &hints, &entries)) {
    return make_error(ErrorCode::kUnavailable, "{} '{}': {}", kResolutionErrorPrefix, host,
                      gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(entries, freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& resolved = addresses.emplace_back(SocketAddress{.size_bytes = entry->ai_addrlen});
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
  }
  return addresses;
}

uint16_t get_port(const SocketAddress& address) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in prefix{};
  std::memcpy(&prefix, &address.storage, sizeof(prefix));
  return ntohs(prefix.sin_port);
}

void set_port(SocketAddress& address, uint16_t port) {
  const uint16_t encoded_port = htons(port);
  std::memcpy(reinterpret_cast<std::byte*>(&address.storage) + offsetof(sockaddr_in, sin_port), &encoded_port,
              sizeof(encoded_port));
}

}  // namespace twinblock
