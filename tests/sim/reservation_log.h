#pragma once

#include "sim/run_context.h"

namespace twinblock::sim {

// Issues random reservation commands, and derives from their results when each node must not write.
class ReservationLog {
 public:
  explicit ReservationLog(RunContext& context) : context_(context) {}

  Task<> execute_random_command(Attachment& attachment, size_t client_index);
  // Adds a fence for each interval in which a node certainly had no write access.
  void add_fences(history::History& history) const;

 private:
  struct Command {
    uint64_t volume_id = 0;
    int64_t invoke_ns = 0;
    int64_t response_ns = history::kNever;  // Unless the command may still take effect.
    std::optional<pb::Reservation> result;
  };

  RunContext& context_;
  std::deque<Command> commands_;
};

// Removes the reservation and all registrations.
Task<Status> clear_reservation(Attachment& attachment);

}  // namespace twinblock::sim
