#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/status.h"

namespace twinblock {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size_bytes = sizeof(storage);

  int get_family() const { return storage.ss_family; }
  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

enum class NameLookup : uint8_t { kNumericOnly, kBlocking };

// Resolves "HOST:PORT", "[IPV6]:PORT" or "unix:PATH" to at least one address. Fails with kInvalidArgument for
// bad syntax, and with kUnavailable for an unresolved host.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup);
// Precondition of both: an IPv4 or IPv6 address.
uint16_t get_port(const SocketAddress& address);
void set_port(SocketAddress& address, uint16_t port);

}  // namespace twinblock
