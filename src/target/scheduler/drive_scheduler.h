// Decides when the requests and the background work of a target may use one drive. Requests of nodes share a
// FairQueue. Copies, verification and the scrub share the RecoveryThrottle, which yields to their latency.
// Checkpoints and discards are paced by the store, which knows their deadlines.
#pragma once

#include "target/scheduler/fair_queue.h"
#include "target/scheduler/recovery_throttle.h"

namespace twinblock {

class DriveScheduler {
 public:
  DriveScheduler(Environment& environment, uint32_t max_recovery_mib_per_second)
      : queue_(environment),
        throttle_(environment, max_recovery_mib_per_second),
        transfer_slots_(environment, kMaxTransferCount),
        version_namespace_lock_(environment, 1) {}

  FairQueue& get_queue() { return queue_; }
  RecoveryThrottle& get_throttle() { return throttle_; }
  const RecoveryThrottle& get_throttle() const { return throttle_; }
  // Bounds the copy data in flight to the drive.
  Task<Semaphore::Permit> acquire_transfer_slot() { return transfer_slots_.acquire(); }
  // Held from the check of a slot until its write (R12).
  Semaphore& get_version_namespace_lock() { return version_namespace_lock_; }

 private:
  static constexpr uint64_t kMaxTransferCount = 8;

  FairQueue queue_;
  RecoveryThrottle throttle_;
  Semaphore transfer_slots_;
  Semaphore version_namespace_lock_;
};

}  // namespace twinblock
