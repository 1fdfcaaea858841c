#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

#include "base/logging.h"

namespace twinblock {

void fail_check(const char* expression, const char* file, int line) {
  write_fatal_message(fmt::format("{}:{}: check failed: {}\n", file, line, expression));
  std::abort();
}

}  // namespace twinblock
