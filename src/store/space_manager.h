// Admits log entries, and runs the background work that frees space for them: checkpoints, and growing and
// shrinking a sparse file. An idle store has no timer.
#pragma once

#include "store/checkpointer.h"

namespace twinblock::store {

class SpaceManager {
 public:
  explicit SpaceManager(StoreState& state);

  // Call once, after recovery.
  void start();

  bool has_free_space(const SpaceRequest& request) const;
  // Whether the request can be appended to the log now.
  bool can_append(const SpaceRequest& request) const;
  // Returns once the request may be appended. Fails with kNoSpace if reclaiming cannot free space.
  Task<Status> wait_for_free_space(SpaceRequest request);
  Task<> wait_for_background_space();
  // For an unsettled overwrite on a full drive. Waits until settles have made room for the versions that it
  // replaces, or else fails with kNoSpace.
  //
  // Two mirrors can each fill that room with writes that wait on the other. Only a repair ends that, and it
  // is ordered behind the waiting write. So a write that blocks such an operation while no settle arrives
  // fails with kNotReady. The others keep their turn, or large writes would starve.
  Task<Status> wait_for_version_capacity(uint64_t block_count, const Operation& operation);
  // For new blocks. Waits, for at most 2 s, while only replaced versions take their capacity.
  Task<> wait_for_settled_capacity(uint64_t block_count);
  // Waits for a checkpoint that includes all entries so far.
  Task<Status> wait_for_checkpoint();
  void request_checkpoint();
  // Merges all extents so far into map pages, which makes the used space exact. Returns false if `is_done`
  // becomes true before that, because each merged segment may lower the used space.
  Task<bool> wait_for_full_merge(std::function<bool()> is_done);
  // For state that only a checkpoint stores. Such checkpoints take at most a tenth of the time.
  void request_deferred_checkpoint();
  // Changes when a checkpoint starts. Empty while one is running.
  std::optional<uint64_t> get_idle_checkpoint_count() const {
    if (started_checkpoint_count_ != finished_checkpoint_count_) return std::nullopt;
    return finished_checkpoint_count_;
  }
  // Call after appending to the log.
  void notify_append();
  void notify_settle() {
    settle_deadline_ = kNoDeadline;
    settles_.notify_all();
  }
  void set_free_space_callback(std::function<void()> callback) { free_space_callback_ = std::move(callback); }
  // Call when the free blocks have changed other than by an append.
  void notify_free_space();
  void poll_free_space();
  // See StoreStatistics.
  bool is_file_system_full() const;
  bool is_awaiting_repairs() const { return state_.environment.get_time() < repair_deadline_; }
  bool is_awaiting_settles() const { return state_.environment.get_time() - 1s < last_settle_wait_time_; }

 private:
  struct VersionWaiter : AutoUnlinkHook {
    VersionWaiter(SpaceManager& owner, const Operation& write);
    VersionWaiter(const VersionWaiter&) = delete;
    VersionWaiter& operator=(const VersionWaiter&) = delete;
    ~VersionWaiter();

    IntrusiveList<VersionWaiter>& queue;
    const Operation& operation;
    WaitQueue wakeups;
    bool is_refused = false;
  };

  void refuse_awaited_writes();
  bool may_use_checkpoint_reserve(const SpaceRequest& request) const;
  bool should_await_repairs(const SpaceRequest& request, TimePoint start_time);
  bool is_tail_above(uint64_t limit_factor, uint64_t slack_bytes = 0) const;
  bool is_idle_merge_due() const;
  bool is_idle_checkpoint_due() const;
  void request_full_merge();
  void update_limits();
  void run_periodic_work();
  Task<> write_checkpoints();
  Task<> back_zones();
  Task<> allocate_partly_written_zones();
  bool is_backing_due(bool is_growing) const;
  int64_t count_excess_zones() const;
  Task<> discard_excess_zones();
  bool should_initialize_new_zones() const;

  StoreState& state_;
  Checkpointer checkpointer_;
  uint64_t tail_limit_bytes_ = 0;
  uint64_t tail_slack_bytes_ = 0;
  uint64_t write_count_limit_ = 0;
  std::function<void()> free_space_callback_;
  uint64_t notified_free_count_ = 0;
  uint64_t notification_block_count_ = 0;  // Appends call it from this count of stored blocks on.
  uint32_t known_free_zone_count_ = UINT32_MAX;
  uint64_t started_checkpoint_count_ = 0;
  uint64_t finished_checkpoint_count_ = 0;
  // Consecutive checkpoints that tried to free space and freed nothing.
  uint64_t ineffective_checkpoint_count_ = 0;
  bool is_checkpoint_requested_ = false;
  bool is_full_merge_requested_ = false;
  bool has_deferred_checkpoint_ = false;
  bool is_space_short_ = false;
  // By the last checkpoint, on a sparse file. Only the next one can evacuate the zones that held them.
  uint64_t merged_removed_block_count_ = 0;
  std::vector<SpaceRequest> blocked_requests_;  // They wait for the file to grow.
  TimePoint next_idle_checkpoint_time_;
  TimePoint next_discard_time_;
  int64_t discard_zone_limit_ = 1;
  TimePoint settle_deadline_ = kNoDeadline;  // Kept until a settle, so that a failed wait is not repeated.
  TimePoint last_settle_wait_time_ = TimePoint::min();
  TimePoint repair_deadline_ = TimePoint::min();
  uint32_t awaited_zone_count_ = 0;  // The retained zones when repair_deadline_ was set, or 0 after progress.
  int idle_period_count_ = 0;
  std::array<Semaphore, 3> admission_permits_;    // By SpaceClass.
  IntrusiveList<VersionWaiter> version_waiters_;  // Only the first waits for settles.
  Semaphore merge_permit_{state_.environment, 1};
  WaitQueue settles_;
  WaitQueue checkpoint_requests_;
  WaitQueue backing_requests_;
  WaitQueue backing_results_;
  Callback periodic_callback_{[this] { run_periodic_work(); }};
  Timer periodic_timer_{periodic_callback_};
  TaskScope tasks_;
};

}  // namespace twinblock::store
