#include "base/size.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/quoted_text.h"

namespace twinblock {
namespace {

constexpr std::string_view kUnitPrefixes = "KMGTP";
// Keeps the product of the digits and the largest unit within 128 bits.
constexpr size_t kMaxDigitCount = 22;

struct Unit {
  uint64_t size_bytes = 1;
  bool is_decimal = false;
};

std::optional<Unit> parse_unit(std::string text) {
  boost::to_upper(text, std::locale::classic());
  if (text.empty() || text == "B") return Unit{};
  const size_t prefix_index = kUnitPrefixes.find(text.front());
  const std::string suffix = text.substr(1);
  if (prefix_index == std::string_view::npos ||
      !(suffix.empty() || suffix == "B" || suffix == "I" || suffix == "IB"))
    return std::nullopt;
  Unit unit{.is_decimal = suffix == "B"};
  for (size_t index = 0; index <= prefix_index; ++index) unit.size_bytes *= unit.is_decimal ? 1000 : 1024;
  return unit;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string_view unit_text = text.substr(number.size());
  if (unit_text.size() > 1 && unit_text.front() == ' ') unit_text.remove_prefix(1);
  const std::optional<Unit> unit = parse_unit(std::string(unit_text));
  const size_t point_index = number.find('.');
  if (!unit || number.empty() || number.back() == '.' || point_index != number.rfind('.')) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "invalid size {}: expected a number and an optional unit, such as 4096, 512M, 1.5TiB or 50GB",
        quote_text(text));
  }
  const Status too_large =
      make_error(ErrorCode::kInvalidArgument, "size {} is out of range", quote_text(text));
  if (number.size() > kMaxDigitCount) return too_large;

  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  for (size_t index = 0; index < number.size(); ++index) {
    if (index == point_index) continue;
    numerator = 10 * numerator + (number[index] - '0');
    if (index > point_index) denominator *= 10;
  }
  numerator *= unit->size_bytes;
  const uint64_t granularity = unit->is_decimal || numerator % denominator != 0 ? kBlockSize : 1;
  denominator *= granularity;
  const __uint128_t size_bytes = (numerator + denominator - 1) / denominator * granularity;
  if (size_bytes > INT64_MAX) return too_large;
  return static_cast<uint64_t>(size_bytes);
}

Result<uint64_t> parse_count(std::string_view text) {
  static const std::map<std::string_view, double> kFactors{
      {"", 1}, {"k", 1e3}, {"K", 1e3}, {"m", 1e6}, {"M", 1e6}};
  const std::string_view digits = text.substr(text.starts_with('+') ? 1 : 0);
  double number = -1;
  const auto factor = kFactors.find(
      {std::from_chars(digits.begin(), digits.end(), number, std::chars_format::fixed).ptr, digits.end()});
  const double count = factor == kFactors.end() ? -1 : number * factor->second;
  if ((count == 0 || count >= 1) && count <= INT32_MAX && std::abs(count - std::round(count)) < 1e-6)
    return static_cast<uint64_t>(std::round(count));
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a non-negative integer up to {}, such as 500, 20k or 1.5M, not {}", INT32_MAX,
                    quote_text(text));
}

Result<std::chrono::seconds> parse_duration(std::string_view text) {
  static const std::map<std::string_view, int64_t> kUnitSeconds{{"", 1},     {"s", 1},    {"m", 60},
                                                                {"min", 60}, {"h", 3600}, {"d", 86400}};
  uint32_t number = 0;
  const auto unit = kUnitSeconds.find({std::from_chars(text.begin(), text.end(), number).ptr, text.end()});
  const std::chrono::seconds duration(unit == kUnitSeconds.end() ? 0 : number * unit->second);
  if (duration.count() > 0 && duration <= std::chrono::years(30)) return duration;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration {}: expected 1 s to 30 years, such as 90s, 30m, 12h or 7d",
                    quote_text(text));
}

std::string format_size(uint64_t size_bytes) {
  if (size_bytes < 1024) return fmt::format("{} B", size_bytes);
  double value = static_cast<double>(size_bytes) / 1024;
  size_t prefix_index = 0;
  for (; value >= 1024 && prefix_index + 1 < kUnitPrefixes.size(); ++prefix_index) value /= 1024;
  return fmt::format("{:.4g} {}iB", value, kUnitPrefixes[prefix_index]);
}

}  // namespace twinblock
