// What the library does when its process forks or exits.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <shared_mutex>

#include "base/time.h"

namespace twinblock {

// Only a callback that blocks delays a pause or a halt. It may be waiting for the thread that forks or exits.
constexpr Duration kHaltTimeout = 5s;

// Differs between a process and each child that it forks.
uint64_t get_fork_generation();

// Delays fork() for as long as the lock is held. For the creation and destruction of a node, which take
// OpenSSL's locks while no ProcessHook covers them.
[[nodiscard]] std::shared_lock<std::shared_timed_mutex> delay_forks();

// Connects the thread of an event loop to fork() and exit(). A forked child does not call the functions of
// its parent, and must not destroy their hooks.
class ProcessHook {
 public:
  struct Functions {
    // Returns once the thread holds no lock of any library, which a child would inherit.
    std::function<void()> pause;
    std::function<void()> resume;
    // Stops the thread permanently: after the last exit handler, or before OpenSSL's.
    std::function<void()> halt;
  };

  explicit ProcessHook(Functions functions);
  ProcessHook(const ProcessHook&) = delete;
  ProcessHook& operator=(const ProcessHook&) = delete;
  ~ProcessHook();

 private:
  std::list<Functions>::iterator entry_;
};

}  // namespace twinblock
