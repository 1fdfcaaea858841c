// Internal to the simulated network.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/bytes.h"
#include "sim_environment/process.h"

namespace twinblock::sim {

struct Segment {
  enum class Kind : uint8_t { kOpen, kData, kClose };
  Kind kind = Kind::kData;
  Buffer bytes;
  Duration arrival_time{};
};

// One direction of a connection.
struct Pipe : std::enable_shared_from_this<Pipe> {
  Pipe(Process& source_process, Process& destination_process)
      : source(source_process), destination(destination_process) {}

  void send_segment(Segment::Kind kind, Buffer bytes = {});
  void schedule_delivery(Duration minimum_delay = {});
  // Drops the segments in flight, and closes the pipe at the destination now.
  void abort_delivery();

  Process& source;
  Process& destination;
  std::function<void(Segment)> receive_callback;  // Runs outside all processes.
  std::function<void()> window_callback;          // Called after unread_bytes has decreased.
  size_t unread_bytes = 0;
  Duration stalled_until{};

 private:
  void deliver_segments();

  std::deque<Segment> segments_;
  bool is_closed_ = false;
};

}  // namespace twinblock::sim
