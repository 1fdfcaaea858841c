#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinblock {

// Parses a byte count with an optional fraction, space and unit, in any letter case. K to P, Ki to Pi and KiB
// to PiB are powers of 1024; KB to PB are powers of 1000. A size in a decimal unit, or one that is not a
// whole number of bytes, is rounded up to a block.
Result<uint64_t> parse_size(std::string_view text);

// Parses a whole number. A suffix k or M multiplies by 1,000 or 1,000,000.
Result<uint64_t> parse_count(std::string_view text);

// Parses a positive whole number with an optional unit s, m, h or d, up to 30 years.
Result<std::chrono::seconds> parse_duration(std::string_view text);

// Returns text such as "1.5 GiB".
std::string format_size(uint64_t size_bytes);

}  // namespace twinblock
