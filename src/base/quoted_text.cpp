#include "base/quoted_text.h"

#include <fmt/format.h>

#include <bit>
#include <cstdint>

namespace twinblock {

std::string quote_text(std::string_view text) {
  // The leading ones of a first byte are the length of its sequence.
  size_t prefix_size = text.size();
  for (size_t index = text.size(); index-- > 0;) {
    if (index + std::countl_one(static_cast<uint8_t>(text[index])) > prefix_size) prefix_size = index;
  }
  std::string quoted = fmt::format("{:?}", text.substr(0, prefix_size));
  quoted.pop_back();
  for (const char byte : text.substr(prefix_size))
    quoted += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
  return quoted + '"';
}

}  // namespace twinblock
