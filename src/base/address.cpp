#include "base/address.h"

#include <cerrno>
#include <charconv>

#include "base/quoted_text.h"

namespace twinblock {

Result<HostAndPort> parse_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index != std::string_view::npos) {
    std::string_view host = address.substr(0, colon_index);
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    if (has_brackets) host = host.substr(1, host.size() - 2);
    HostAndPort result{.host = std::string(host)};
    const char* end = address.data() + address.size();
    const auto [parsed_end, error] = std::from_chars(&address[colon_index] + 1, end, result.port);
    const bool is_valid_host = !host.empty() && host.find_first_of(has_brackets ? " /" : " /:") == host.npos;
    if (is_valid_host && error == std::errc() && parsed_end == end) return result;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid address {}: expected HOST:PORT",
                    quote_text(address));
}

std::string format_address(const HostAndPort& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_nonlocal_address_error(int error_number) {
  return error_number == EADDRNOTAVAIL || error_number == EAFNOSUPPORT;
}

}  // namespace twinblock
