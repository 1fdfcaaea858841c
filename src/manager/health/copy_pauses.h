// A copy that fills a link or a drive delays the probes as a fault does, and no measurement beside it tells
// the two apart. So a delay beside a copy counts against no target. If it lasts, the copies of that target
// pause for a few seconds, and only a delay that remains counts. See
// journal/decisions/copies-and-evictions.md.
#pragma once

#include "manager/outbox.h"

namespace twinblock::manager {

class CopyPauses {
 public:
  CopyPauses(ClusterState& state, Outbox& outbox) : state_(state), outbox_(outbox) {}

  // Records that `target` is slow in this window. Returns whether copies can be the cause.
  bool attribute_delay(const Target& target);
  // Call every kLatencyWindow, after the calls of attribute_delay().
  void close_window();

 private:
  struct Observation {
    bool has_delay = false;         // In this window.
    bool has_copy_traffic = false;  // In the last window with a delay.
    TimePoint last_delay_time;
    uint32_t copy_window_count = 0;  // Those with both, since the last pause.
    uint32_t pause_count = 0;
    bool is_pausing = false;
    TimePoint pause_change_time;  // Of the start or the end of the last pause.
  };

  void update_pause(const std::string& target_name, Observation& observation) const;

  ClusterState& state_;
  Outbox& outbox_;
  std::map<std::string, Observation> observations_;  // By target name.
};

}  // namespace twinblock::manager
