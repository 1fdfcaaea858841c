#include "capi/process_events.h"

#include <openssl/crypto.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <mutex>

#include "base/status.h"

namespace twinblock {
namespace {

struct ProcessState {
  std::mutex mutex;
  std::list<std::function<void()>> exit_functions;
  uint64_t fork_generation = 0;  // Changes only while the process has one thread.
};

// Never destroyed, because other threads keep running during exit().
ProcessState* process_state = nullptr;

void reset_after_fork() {
  ++process_state->fork_generation;
  process_state->exit_functions.clear();
  process_state->mutex.unlock();
}

void run_exit_functions() {
  const std::lock_guard lock(process_state->mutex);
  for (const auto& function : process_state->exit_functions) function();
}

// Exit handlers run in the reverse order of their registration, so this happens when the library is loaded.
[[gnu::constructor]] void register_process_handlers() {
  process_state = new ProcessState;
  // OpenSSL would register its handler at its first use. If that was earlier, the order is already right.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  spdlog::default_logger_raw();  // Constructs spdlog's registry, which registers its destructor.
  TWINBLOCK_CHECK(std::atexit(run_exit_functions) == 0);
  TWINBLOCK_CHECK(pthread_atfork([] { process_state->mutex.lock(); }, [] { process_state->mutex.unlock(); },
                                 reset_after_fork) == 0);
}

}  // namespace

uint64_t get_fork_generation() { return process_state->fork_generation; }

ExitHook::ExitHook(std::function<void()> function) {
  const std::lock_guard lock(process_state->mutex);
  entry_ = process_state->exit_functions.insert(process_state->exit_functions.end(), std::move(function));
}

ExitHook::~ExitHook() {
  const std::lock_guard lock(process_state->mutex);
  process_state->exit_functions.erase(entry_);
}

}  // namespace twinblock
