#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinblock {

struct HostAndPort {
  std::string host;  // An IPv6 address has no brackets here.
  uint16_t port = 0;
};

// Parses "HOST:PORT" or "[IPV6]:PORT".
Result<HostAndPort> parse_address(std::string_view address);
std::string format_address(const HostAndPort& address);

// Whether socket() or bind() has failed because the address does not exist on this machine. A listener then
// tries the next address of its host name.
bool is_nonlocal_address_error(int error_number);

// Starts the message of every failed DNS lookup. Its error code is that of any other connection failure.
constexpr std::string_view kResolutionErrorPrefix = "cannot resolve";
inline bool is_resolution_error(std::string_view message) {
  return message.starts_with(kResolutionErrorPrefix);
}

}  // namespace twinblock
