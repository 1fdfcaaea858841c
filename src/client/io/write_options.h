#pragma once

#include <cstdint>

namespace twinblock {

// Lets the caller stop a write whose failure is decided outside this process (F4).
class WriteGuard {
 public:
  virtual ~WriteGuard() = default;
  // Called before each transmission of a chunk, once its order among the other writes is fixed. If it returns
  // false, the write fails with kUnavailable. It must not cancel the write.
  virtual bool approve_transmission() = 0;
  // Polled before that until it returns true. `ticket` is 0 when the order has just been fixed. If the guard
  // changes it, the order stays fixed for as long as it keeps that value.
  virtual bool is_approval_ready(uint64_t& /*ticket*/) { return true; }
};

struct WriteOptions {
  WriteGuard* guard = nullptr;    // It must outlive the write.
  bool allocates_zeroes = false;  // A compare-and-write of zeros with zeros allocates its block.
  bool is_continuation = false;   // A compare-and-write whose request the IOPS limit has already counted.
  // F5. Unless it is 0, the write fails with kMiscompare on a replica that knows a higher
  // pb::VolumeState::attach_count.
  uint32_t max_attach_count = 0;

  bool approve_transmission() const { return guard == nullptr || guard->approve_transmission(); }
  // For a write that another one would carry, and that cannot wait.
  bool approve_immediate_transmission() const {
    uint64_t ticket = 0;
    return guard == nullptr || (guard->is_approval_ready(ticket) && guard->approve_transmission());
  }
};

}  // namespace twinblock
