#include "capi/process_events.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <cstdlib>
#include <mutex>

#include "base/status.h"
#include "capi/library_log.h"

namespace twinblock {
namespace {

struct ProcessState {
  // A waiting fork holds it, so that overlapping calls of delay_forks() cannot starve the fork.
  std::mutex admission_mutex;
  std::shared_timed_mutex fork_mutex;
  std::unique_lock<std::shared_timed_mutex> fork_lock;
  std::mutex mutex;
  std::list<ProcessHook::Functions> hooks;
  uint64_t fork_generation = 0;                // Changes only while the process has one thread.
  const ProcessState* parent_state = nullptr;  // Keeps it reachable for leak checkers.
};

// Never destroyed, because other threads keep running during exit().
ProcessState* process_state = nullptr;

// The child cannot unlock fork_mutex, because its thread has another id.
void reset_after_fork() {
  process_state =
      new ProcessState{.fork_generation = process_state->fork_generation + 1, .parent_state = process_state};
}

void pause_loops() {
  process_state->admission_mutex.lock();
  process_state->fork_lock =
      std::unique_lock(process_state->fork_mutex, std::chrono::system_clock::now() + kHaltTimeout);
  process_state->mutex.lock();
  for (const auto& hook : process_state->hooks) hook.pause();
}

void resume_loops() {
  for (const auto& hook : process_state->hooks) hook.resume();
  process_state->mutex.unlock();
  process_state->fork_lock = {};
  process_state->admission_mutex.unlock();
}

void disconnect_logger_at_exit() {
  pause_loops();
  disconnect_program_logger();
  resume_loops();
}

// As a destructor of the library, it also follows the exit handlers that were registered before a dlopen().
[[gnu::destructor]] void halt_loops() {
  const std::lock_guard lock(process_state->mutex);
  for (const auto& hook : process_state->hooks) hook.halt();
}

// Exit handlers run in the reverse order of their registration, so this happens when the library is loaded.
[[gnu::constructor]] void register_process_handlers() {
  process_state = new ProcessState;
  // OpenSSL would register its handler at its first use. If that was earlier, the handler halts the loops.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  TWINBLOCK_CHECK(OPENSSL_atexit(halt_loops) == 1);
  create_library_logger();
  TWINBLOCK_CHECK(std::atexit(disconnect_logger_at_exit) == 0);
  TWINBLOCK_CHECK(pthread_atfork(pause_loops, resume_loops, reset_after_fork) == 0);
}

}  // namespace

uint64_t get_fork_generation() { return process_state->fork_generation; }

std::shared_lock<std::shared_timed_mutex> delay_forks() {
  const std::lock_guard lock(process_state->admission_mutex);
  return std::shared_lock(process_state->fork_mutex);
}

ProcessHook::ProcessHook(Functions functions) {
  const std::lock_guard lock(process_state->mutex);
  entry_ = process_state->hooks.insert(process_state->hooks.end(), std::move(functions));
}

ProcessHook::~ProcessHook() {
  const std::lock_guard lock(process_state->mutex);
  process_state->hooks.erase(entry_);
}

}  // namespace twinblock
