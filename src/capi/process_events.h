// What the library does when its process forks or exits.
#pragma once

#include <cstdint>
#include <functional>
#include <list>

namespace twinblock {

// Differs between a process and each child that it forks.
uint64_t get_fork_generation();

// While it exists, exit() calls `function` after the application's exit handlers, and before those of OpenSSL
// and spdlog. A forked child does not call the functions of its parent, and must not destroy their hooks.
class ExitHook {
 public:
  explicit ExitHook(std::function<void()> function);
  ExitHook(const ExitHook&) = delete;
  ExitHook& operator=(const ExitHook&) = delete;
  ~ExitHook();

 private:
  std::list<std::function<void()>>::iterator entry_;
};

}  // namespace twinblock
