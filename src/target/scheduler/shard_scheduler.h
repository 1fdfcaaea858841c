// T8: shares the CPU time of a shard among its connections, and keeps a backlog in their sockets.
//
// Flows are served in the order of start-time fair queuing. A step costs its bytes of data plus one request
// price, times a factor for a volume that several waiting flows use. Virtual time follows the flows
// with a backlog, and also advances while the shard is idle. A flow that is at most a burst ahead of it and
// has small requests is in the latency class. Any other is bulk. A flow whose drive is behind is not served.
// See docs/internals/scheduler.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "io/receive_pacer.h"
#include "io/step_scheduler.h"
#include "target/scheduler/fair_queue.h"

namespace twinblock {

class ShardScheduler {
 public:
  // Steps that run in order and share one account. The scheduler must outlive it.
  class Flow final
      : public ReceivePacer,
        public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    class Turn;

    explicit Flow(ShardScheduler& scheduler) : scheduler_(scheduler) {}
    Flow(const Flow&) = delete;
    Flow& operator=(const Flow&) = delete;
    ~Flow() { scheduler_.dequeue_flow(*this); }

    void schedule_receive(Runnable& receive) override;
    size_t get_receive_limit_bytes() override;
    void record_receive(size_t size_bytes, bool has_more_input) override;

    // A flow is ranked by its last requests, because the next ones are still in the socket.
    void record_request(size_t drive_index, VolumeId volume_id, IoClass io_class);
    void record_partial_bulk_request() { has_bulk_requests_ = true; }
    // Adds work that a request causes beyond its received bytes, unless that exceeds the running step.
    bool try_charge_step(size_t cost_bytes);
    // Continues the task in a bulk step.
    [[nodiscard]] Turn wait_for_turn(size_t cost_bytes);

    bool is_waiting() const { return !steps_.empty(); }
    // The bytes received since the last call, if the socket has not been emptied since then.
    std::optional<size_t> take_backlog_progress();
    bool operator<(const Flow& other) const { return start_time_ < other.start_time_; }

   private:
    friend class ShardScheduler;
    size_t get_step_limit_bytes() const;

    ShardScheduler& scheduler_;
    IntrusiveList<Runnable> steps_;
    uint64_t start_time_ = 0;  // Virtual, of the next step.
    VolumeId volume_id_{};
    VolumeId queued_volume_id_{};
    bool is_queued_with_small_requests_ = false;
    size_t backlog_progress_bytes_ = 0;
    uint32_t lane_index_ = kDrivelessLane;
    uint32_t last_drive_lane_index_ = kDrivelessLane;
    uint8_t same_drive_request_count_ = 0;
    uint8_t heavy_step_count_ = 0;  // Its small requests do not shorten the rounds for this many steps.
    IoClass queued_class_ = IoClass::kLatency;
    bool has_bulk_requests_ = false;
    bool has_more_input_ = false;
    bool has_uninterrupted_backlog_ = false;
  };

  explicit ShardScheduler(Environment& environment);

  // Called when a flow may wait for long.
  void set_backlog_callback(std::function<void()> callback) { on_backlog_ = std::move(callback); }
  // In the order of the drive indexes.
  void add_drive(FairQueue& queue);
  size_t get_drive_count() const { return lanes_.size() - kFirstDriveLane; }
  // Whether bulk work is cut short for the sake of latency work.
  bool has_short_steps() const { return steps_.get_step_bytes() < StepScheduler::kLongStepBytes; }

 private:
  using FlowQueue = boost::intrusive::multiset<Flow, boost::intrusive::constant_time_size<false>>;

  struct VolumeFlowCounts {
    size_t total_count = 0;
    size_t small_request_count = 0;  // Of the flows whose last request was small.
  };

  // The flows that depend on the same drives.
  struct Lane {
    Lane(ShardScheduler& scheduler, FairQueue* drive_queue)
        : drive(drive_queue), completion([&scheduler] { scheduler.schedule_steps(); }) {}

    FairQueue* drive;
    std::array<FlowQueue, 2> queues;  // By IoClass.
    Callback completion;
    uint64_t completed_count = 0;  // Of the drive, at pause_start_time.
    TimePoint pause_start_time = TimePoint::min();
  };

  static constexpr uint32_t kDrivelessLane = 0;
  static constexpr uint32_t kAllDrivesLane = 1;
  static constexpr uint32_t kFirstDriveLane = 2;

  void enqueue_flow(Flow& flow);
  void dequeue_flow(Flow& flow);
  void schedule_steps();
  void schedule_step(IoClass io_class);
  // Also arranges for schedule_steps() at the end of the pause.
  bool should_pause_drive(Lane& lane, IoClass io_class);
  Flow* find_next_flow(IoClass io_class);
  void run_step(IoClass io_class);
  void charge_flow(Flow& flow, size_t cost_bytes);

  Environment& environment_;
  StepScheduler& steps_;
  std::function<void()> on_backlog_ = [] {};
  std::deque<Lane> lanes_;
  std::array<size_t, 2> flow_counts_{};  // Of the queued flows, by IoClass.
  // Of the queued flows. Has no entry without one.
  boost::unordered_flat_map<VolumeId, VolumeFlowCounts> volume_flow_counts_;
  uint64_t virtual_time_ = 0;
  Duration idle_time_;  // Of the environment, at the last update of virtual_time_.
  size_t running_cost_bytes_ = 0;
  Callback latency_step_{[this] { run_step(IoClass::kLatency); }};
  Callback bulk_step_{[this] { run_step(IoClass::kBulk); }};
  Callback pause_end_{[this] { schedule_steps(); }};
  Timer pause_timer_{pause_end_};
};

class ShardScheduler::Flow::Turn final : public Runnable, public std::suspend_always {
 public:
  Turn(Flow& flow, size_t cost_bytes) : flow_(flow), cost_bytes_(cost_bytes) {}

  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    flow_.schedule_receive(*this);
  }
  void run() override {
    flow_.scheduler_.charge_flow(flow_, cost_bytes_);
    handle_.resume();
  }

 private:
  Flow& flow_;
  size_t cost_bytes_;
  std::coroutine_handle<> handle_;
};

}  // namespace twinblock
