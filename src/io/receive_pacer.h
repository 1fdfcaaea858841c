#pragma once

#include <cstddef>

#include "io/environment.h"

namespace twinblock {

// Decides when a stream reads from its socket, and how much. What is not read stays in the socket, and
// finally in its sender. See Stream::set_receive_pacer().
class ReceivePacer {
 public:
  // The stream has input. The pacer runs `receive` later, normally as a step. Does nothing while `receive` is
  // linked. The stream cancels by unlinking it.
  virtual void schedule_receive(Runnable& receive) = 0;
  // Called from `receive`: the most bytes to read now. Not 0.
  virtual size_t get_receive_limit_bytes() = 0;
  // Called from `receive`, before the handler gets the bytes. `has_more_input`: the read reached its limit.
  virtual void record_receive(size_t size_bytes, bool has_more_input) = 0;

 protected:
  ~ReceivePacer() = default;
};

}  // namespace twinblock
