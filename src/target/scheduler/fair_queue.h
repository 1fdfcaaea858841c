// T8: shares one drive. The store serves requests in order, so it gets only a window of them, and the others
// wait here. They leave in the order of weighted fair queuing, with one flow for each attachment. Half of the
// bytes are divided equally among the volumes with a backlog, and half among such attachments. So the writers
// of a shared volume neither starve nor displace other volumes. A small request without a backlog is next.
#pragma once

#include <map>

#include "base/check.h"
#include "base/ids.h"
#include "io/io_class.h"
#include "io/synchronization.h"

namespace twinblock {

class FairQueue {
 public:
  // The part of the window that a running request occupies.
  class Slot {
   public:
    // `is_bypassing`: such a request never waits, because it has a block lock or is a repair.
    Slot(FairQueue& queue, size_t size_bytes, size_t request_count = 1, bool is_bypassing = false);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // Adapts the window to the time that the request has spent in the store.
    void record_latency(Duration latency, Duration commit_latency) const;
    void record_read_latency(Duration latency, Duration commit_latency) const;

   private:
    FairQueue& queue_;
    size_t cost_bytes_;
    size_t running_bytes_;  // Of the queue, at the start of this request.
    size_t bypassing_bytes_;
  };

  // A waiting request. From its grant until its destruction it holds a slot.
  class Entry {
   public:
    Entry(FairQueue& queue, VolumeId volume_id, AttachmentId attachment_id, size_t size_bytes);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Precondition: the queue had no capacity at the construction, and nothing has suspended since.
    Waiter wait_for_grant() {
      TWINBLOCK_CHECK(!slot_);
      return grant_.wait();
    }

   private:
    friend class FairQueue;
    void leave_queue();

    FairQueue& queue_;
    VolumeId volume_id_;
    AttachmentId attachment_id_;
    size_t size_bytes_;
    std::multimap<uint64_t, Entry*>::iterator position_;  // Valid until slot_ is set.
    std::optional<Slot> slot_;
    WaitQueue grant_;
  };

  explicit FairQueue(Environment& environment) : environment_(environment) {}

  // Whether a request may start without an entry.
  bool has_capacity() const { return has_free_window() && entries_.empty(); }
  // Grants every entry, for a drive that refuses all requests.
  void release_entries();

  // Whether a fast drive has so much in flight that further requests of the class should stay in their
  // sockets.
  bool is_behind(IoClass io_class, bool has_short_steps) const;
  uint64_t get_completed_count() const { return completed_count_; }
  // Schedules `runnable` when the next slot ends, unless it is already scheduled.
  void schedule_at_completion(Runnable& runnable) {
    if (!runnable.is_linked()) completion_waiters_.push_back(runnable);
  }

 private:
  static constexpr size_t kMinWindowBytes = 256 << 10;
  static constexpr size_t kInitialWindowBytes = 4 << 20;
  static constexpr size_t kMaxWindowBytes = 32 << 20;

  struct Flow {
    uint64_t finish_time = 0;  // Of its last entry.
    size_t entry_count = 0;
  };

  // Bypassing requests could fill any window, so the others always have the minimum one.
  bool has_free_window() const {
    return running_bytes_ < window_bytes_ || running_bytes_ - bypassing_bytes_ < kMinWindowBytes;
  }
  void start_first_entry();

  Environment& environment_;
  size_t window_bytes_ = kInitialWindowBytes;
  size_t running_bytes_ = 0;
  size_t bypassing_bytes_ = 0;      // A part of running_bytes_.
  uint64_t low_latency_bytes_ = 0;  // Completed beside a backlog, since the last slow request.
  Duration base_commit_latency_{};  // The lowest since the window was last at its minimum.
  uint64_t virtual_time_ = 0;       // Rises by the bytes that a volume with a backlog is due on average.
  std::multimap<uint64_t, Entry*> entries_;  // By the virtual time at which they would finish.
  std::map<AttachmentId, Flow> flows_;
  std::map<VolumeId, size_t> waiting_flow_counts_;  // Has no zero.
  size_t waiting_flow_count_ = 0;
  Duration mean_read_latency_{};  // Each write counts as a read without latency.
  Duration drive_latency_{};
  uint64_t completed_count_ = 0;
  IntrusiveList<Runnable> completion_waiters_;
};

}  // namespace twinblock
