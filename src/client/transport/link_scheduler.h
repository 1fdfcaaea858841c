// Admits the bulk requests of one event loop to the network, oldest first and one per step. They wait here
// and not in a socket, so other requests overtake them, and one that expires is never sent.
//
// A transfer needs room in two windows. That of the node follows the delay that all targets have in common,
// and that of its target follows the rest, which other senders to that target can cause.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/transport/delay_window.h"
#include "io/environment.h"
#include "io/saturation_meter.h"

namespace twinblock {

class LinkScheduler;
struct LinkPath;

// The data of one request or of its reply. Destroying it cancels it.
class LinkTransfer : public AutoUnlinkHook {
 public:
  // `send` runs in a later step.
  LinkTransfer(LinkScheduler& scheduler, LinkPath& path, size_t size_bytes, std::function<void()> send);
  LinkTransfer(const LinkTransfer&) = delete;
  LinkTransfer& operator=(const LinkTransfer&) = delete;
  ~LinkTransfer();

  Duration get_wait_time(TimePoint now) const { return (is_sent_ ? send_time_ : now) - submission_time_; }
  // `target_time` is what the request has spent in the target's queue and store.
  void record_reply(size_t data_size_bytes, Duration target_time, bool is_target_saturated);

 private:
  friend class LinkScheduler;
  void start(TimePoint now);
  void release_windows();

  LinkScheduler& scheduler_;
  LinkPath& path_;
  size_t size_bytes_;
  size_t node_bytes_ = 0;  // What counts against the node's window.
  std::function<void()> send_;
  uint64_t sequence_;
  TimePoint submission_time_;
  TimePoint send_time_;
  bool is_sent_ = false;
};

// The route to one target.
struct LinkPath {
  DelayWindow window;
  IntrusiveList<LinkTransfer> waiting_transfers;
  size_t waiting_count = 0;
  // A transfer was overdue, and no reply has arrived since. The target then takes no room from the others.
  bool is_silent = false;
  bool has_latency_work = false;  // Of the target's event loop, in its last reply.
  bool is_listed = false;         // In LinkScheduler::waiting_paths_.
};

class LinkScheduler {
 public:
  explicit LinkScheduler(Environment& environment) : environment_(environment) {}

  // The path stays valid.
  LinkPath& get_path(const std::string& target_name) { return paths_[target_name]; }
  // The largest that should be submitted now. Small IO waits for whole transfers, in the link and in both
  // loops.
  size_t get_transfer_bytes(const LinkPath& path) const;
  void record_small_round_trip(LinkPath& path, Duration round_trip) {
    for (DelayWindow* window : {&window_, &path.window})
      window->record_small_round_trip(round_trip, environment_.get_time());
  }
  // When a window last held back a transfer.
  TimePoint get_last_wait_time() const { return last_wait_time_; }
  // The shortest queueing delay of the replies since the previous call, or zero.
  Duration take_min_delay() { return std::exchange(min_delay_, {}).value_or(Duration()); }

 private:
  friend class LinkTransfer;
  bool has_latency_work() const;
  void schedule_step();
  void run_step();
  void release_overdue_transfers(TimePoint now);
  // Returns the oldest transfer that may be sent, or else lowers `retry_time`.
  LinkTransfer* select_transfer(TimePoint now, TimePoint& retry_time);

  Environment& environment_;
  DelayWindow window_;
  std::map<std::string, LinkPath> paths_;
  std::vector<LinkPath*> waiting_paths_;
  IntrusiveList<LinkTransfer> sent_transfers_;  // Those that count against the windows, oldest first.
  uint64_t last_sequence_ = 0;
  Duration last_round_trip_ = 50ms;  // The first transfers on a slow link must not be overdue.
  std::optional<Duration> min_delay_;
  TimePoint last_empty_time_;  // Of sent_transfers_.
  TimePoint last_wait_time_ = TimePoint::min();
  SaturationMeter saturation_{environment_};
  Callback step_{[this] { run_step(); }};
  Callback retry_{[this] { schedule_step(); }};
  Timer retry_timer_{retry_};
};

}  // namespace twinblock
