#include "protocol/names.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quoted_text.h"

namespace twinblock {

Status validate_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kInvalidArgument, "{} name has {} characters; it must have 1 to {}", kind,
                      name.size(), kMaxNameLength);
  }
  const auto is_alphanumeric = [](char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
           (character >= '0' && character <= '9');
  };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  };
  if (is_alphanumeric(name.front()) && std::ranges::all_of(name, is_allowed)) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} name {} must start with a letter or digit and contain only letters, digits, '.', '_' and '-'", kind,
      quote_text(name));
}

}  // namespace twinblock
