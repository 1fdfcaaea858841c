#include "config/host_validation.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cctype>
#include <optional>

#include "base/quoted_text.h"

namespace twinblock {
namespace {

bool has_name_syntax(std::string_view text) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  return !text.empty() && text.front() != '.' && text.find("..") == std::string_view::npos &&
         std::ranges::all_of(text, is_name_character);
}

// An IPv4 address is in the last four bytes of the result.
std::optional<in6_addr> parse_ip_address(std::string host) {
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  in6_addr address{};
  if (in_addr ipv4_address{}; has_name_syntax(host) && inet_aton(host.c_str(), &ipv4_address) != 0) {
    address.s6_addr32[3] = ipv4_address.s_addr;
    return address;
  }
  const size_t zone_index = host.find('%');
  if ((zone_index != std::string::npos && !has_name_syntax(host.substr(zone_index + 1))) ||
      inet_pton(AF_INET6, host.substr(0, zone_index).c_str(), &address) != 1)
    return std::nullopt;
  return address;
}

}  // namespace

Status validate_ip_address(const std::string& host) {
  if (parse_ip_address(host)) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is not an IP address", quote_text(host));
}

Status validate_host(const std::string& host) {
  const bool is_name = has_name_syntax(host) && host.find_first_not_of("0123456789.") != std::string::npos;
  if (is_name || parse_ip_address(host)) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is not an IP address or a host name", quote_text(host));
}

bool is_wildcard_address(const std::string& host) {
  const std::optional<in6_addr> address = parse_ip_address(host);
  return address && std::ranges::all_of(address->s6_addr, [](uint8_t byte) { return byte == 0; });
}

}  // namespace twinblock
