// S7 and S8, as the wire shows them. No attachment sends a write
//
// - from its node's confirmation until the leader sends the next step, or the hold expires on the node's
// clock;
// - from the sending of a release until its node accepts that, because the write would be in the old layer.
//
// A node accepts no release later than D + 0.5 s. Events of one instant have no order, because each stream is
// flushed by itself.
#pragma once

#include "protocol/control.pb.h"
#include "protocol/data_message.h"
#include "sim/run_context.h"

namespace twinblock::sim {

class HoldAudit {
 public:
  explicit HoldAudit(RunContext& context) : context_(context) {}

  // `peer` is the end of the connection that is not a manager.
  void observe_control_message(const Process& peer, const pb::ControlMessage& message);
  void observe_write(const RequestHeader& header);

 private:
  // One attempt on one node.
  struct NodeHold {
    const Process* node = nullptr;
    Duration drain_timeout{};
    TimePoint earliest_expiry;              // On the node's clock.
    std::optional<TimePoint> latest_start;  // The same.
    std::optional<Duration> confirmation_time;
    std::optional<Duration> release_time;
    bool is_ending = false;  // A later step has been sent.
    std::optional<Duration> first_write_time_after_release;
  };

  void observe_request(const Process& node, const pb::HoldRequest& request);
  void observe_report(const Process& node, const pb::HoldReport& report);

  RunContext& context_;
  std::map<std::pair<const Process*, uint64_t>, NodeHold> holds_;  // By node and attempt id.
  std::map<AttachmentId, NodeHold*> last_holds_;
};

}  // namespace twinblock::sim
