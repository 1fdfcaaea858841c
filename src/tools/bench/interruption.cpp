#include "tools/bench/interruption.h"

#include <csignal>

namespace twinblock::bench {
namespace {

volatile std::sig_atomic_t is_interrupted = 0;

}  // namespace

void defer_interruption() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) { is_interrupted = 1; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

Status check_interruption() {
  return is_interrupted != 0 ? Status(ErrorCode::kUnavailable, "interrupted") : Status();
}

}  // namespace twinblock::bench
