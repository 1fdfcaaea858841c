#pragma once

#include <memory>
#include <string_view>

#include "base/time.h"

namespace twinblock {

// Writes lines to a file descriptor without blocking the caller. The writer thread exists only while lines
// are queued, and blocks all signals. Thread-safe. A forked child must not use its parent's queue.
class LogQueue {
 public:
  static constexpr size_t kCapacityBytes = 1 << 20;

  // `file_descriptor` must stay open until the queue is empty.
  explicit LogQueue(int file_descriptor);

  // Drops `line` if the queue is full. The output then has the number of dropped lines at that position.
  void push_line(std::string_view line);
  // Ignores the capacity. For the last message of a process.
  void push_final_line(std::string_view line);
  // Returns false if lines are still queued after `timeout`.
  bool wait_until_empty(Duration timeout);

 private:
  struct State;
  std::shared_ptr<State> state_;  // A blocked writer thread outlives the queue.
};

}  // namespace twinblock
