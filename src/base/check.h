#pragma once

namespace twinblock {

[[noreturn]] void fail_check(const char* expression, const char* file, int line);

}  // namespace twinblock

// Aborts on a programming error, in every build. Bad input gets a Status instead.
#define TWINBLOCK_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::twinblock::fail_check(#condition, __FILE__, __LINE__))
