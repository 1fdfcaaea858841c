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

}  // namespace twinblock
