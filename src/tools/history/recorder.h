#pragma once

#include "tools/history/history.h"

namespace twinblock::history {

// The destination of a history, and its clock. Single-threaded.
class Recorder {
 public:
  virtual ~Recorder() = default;

  virtual int64_t get_time_ns() = 0;
  // Returns storage that stays valid for the life of the recorder. The caller sets `outcome` last.
  virtual Operation& add_operation(const Operation& operation) = 0;
  virtual void add_attach(const AttachEvent& event) = 0;
  virtual void add_fence(const FenceEvent& event) = 0;
};

}  // namespace twinblock::history
