#pragma once

#include <functional>
#include <span>

#include "platform/uring/loop_context.h"
#include "platform/uring/socket_address.h"

namespace twinblock {

// Returns a non-blocking socket of the address family.
using SocketFactory = std::function<Result<FileDescriptor>(int family)>;

// Returns the first connection to any of `addresses`, which must not be empty. An attempt starts when the
// previous one has failed or is slow, so an address that drops packets does not use up the time until
// `deadline`.
Task<Result<FileDescriptor>> connect_to_any_address(LoopContext& context,
                                                    std::span<const SocketAddress> addresses,
                                                    const SocketFactory& create_socket, TimePoint deadline);

}  // namespace twinblock
