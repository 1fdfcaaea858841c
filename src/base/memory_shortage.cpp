#include "base/memory_shortage.h"

#include <thread>
#include <utility>

#include "base/check.h"
#include "base/time.h"

namespace twinblock {
namespace {

constexpr Duration kRetryDelay = 10ms;
constexpr Duration kMaxFailureInterval = 1s;  // A later failure starts a new shortage.
// A process that has reached its own limit frees nothing while it waits, and only a restart helps.
constexpr Duration kOutOfMemoryTimeout = 30s;

}  // namespace

void wait_for_memory() {
  thread_local TimePoint shortage_start_time;
  thread_local TimePoint last_failure_time;
  const TimePoint now = std::chrono::steady_clock::now();
  if (now - std::exchange(last_failure_time, now) > kMaxFailureInterval) shortage_start_time = now;
  TWINBLOCK_CHECK(now - shortage_start_time < kOutOfMemoryTimeout);
  std::this_thread::sleep_for(kRetryDelay);
}

}  // namespace twinblock
