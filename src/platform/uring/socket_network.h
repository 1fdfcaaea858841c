#pragma once

#include <memory>

#include "io/network.h"
#include "platform/uring/loop_context.h"

namespace twinblock {

std::unique_ptr<Network> create_socket_network(LoopContext& context, const std::string& source_host);

}  // namespace twinblock
