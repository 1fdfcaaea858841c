#pragma once

#include "sim/cluster.h"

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
  // Call it after each commit.
  void record_committed_states(const Cluster& cluster);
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

  struct CommittedState {
    int64_t commit_ns = 0;
    std::optional<pb::Reservation> reservation;  // Empty while the metadata is erased or outdated.
  };
  struct VolumeStates {
    uint64_t highest_version = 0;
    std::vector<CommittedState> changes{1};
  };

  static bool is_isolated(const Command& command, const std::vector<const Command*>& commands);
  void check_denial(const history::AttachEvent& attach, int64_t start_ns, int64_t end_ns) const;
  void check_preempted_export(const history::History& history, const history::AttachEvent& attach,
                              const std::vector<const Command*>& commands) const;
  void check_committed_denial(history::History& history, const history::AttachEvent& attach,
                              const Command& command) const;

  RunContext& context_;
  std::map<uint64_t, VolumeStates> committed_states_;  // By volume id.
  std::map<uint64_t, int64_t> export_times_ns_;        // By attachment id.
  std::deque<Command> commands_;
};

}  // namespace twinblock::sim
