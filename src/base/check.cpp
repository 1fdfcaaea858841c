#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace twinblock {

void fail_check(const char* expression, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, expression);
  std::abort();
}

}  // namespace twinblock
