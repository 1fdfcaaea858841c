#pragma once

#include "sim/run_context.h"

namespace twinblock::sim {

// Issues random reservation commands, and derives from their results when each node must not write.
class ReservationLog {
 public:
  explicit ReservationLog(RunContext& context) : context_(context) {}

  Task<> execute_random_command(Attachment& attachment, size_t client_index);
  Task<> execute_command(Attachment& attachment, pb::ReservationRequest request);
  // Removes the reservation and all registrations.
  Task<Status> clear_reservation(Attachment& attachment);
  // F7 applies to the preemptions from now on.
  void add_export(AttachmentId id) { export_times_ns_.try_emplace(to_integer(id), context_.get_time_ns()); }
  // Checks that no node wrote without access, and adds a fence for each loss of write access.
  void check_commands(history::History& history) const;

 private:
  struct Command {
    uint64_t volume_id = 0;
    int64_t invoke_ns = 0;
    int64_t response_ns = history::kNever;  // Unless the command may still take effect.
    std::optional<pb::Reservation> result;
    bool is_preemption = false;
    uint64_t attachment_id = 0;
  };

  static bool is_isolated(const Command& command, const std::vector<const Command*>& commands);
  void check_denial(const history::AttachEvent& attach, int64_t start_ns, int64_t end_ns) const;
  void check_preempted_export(const history::History& history, const history::AttachEvent& attach,
                              const std::vector<const Command*>& commands) const;

  RunContext& context_;
  std::map<uint64_t, int64_t> export_times_ns_;  // By attachment id.
  std::deque<Command> commands_;
};

}  // namespace twinblock::sim
