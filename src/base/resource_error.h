#pragma once

#include <algorithm>
#include <array>
#include <cerrno>
#include <string_view>
#include <system_error>

namespace twinblock {

// Returns whether `error_message`, from Network::connect(), reports a local shortage of descriptors or
// memory. Such an error has the same code as an unreachable peer, so only its message identifies it.
inline bool is_local_resource_error(std::string_view error_message) {
  return std::ranges::any_of(std::array{EMFILE, ENFILE, ENOBUFS, ENOMEM}, [&](int error_number) {
    return error_message.ends_with(std::generic_category().message(error_number));
  });
}

}  // namespace twinblock
