#pragma once

#include "sim/cluster.h"
#include "sim/reservation_log.h"

namespace twinblock::sim {

history::WorkloadOptions draw_burst_workload(Random& random, const Scenario& scenario);

// What a ClientMachine can run in place of its own sessions. The methods are those of ClientMachine.
class ClientProgram {
 public:
  virtual ~ClientProgram() = default;
  virtual void start() = 0;
  virtual void destroy() = 0;
  virtual void start_burst() = 0;
  virtual void hold_attachments() = 0;
  virtual bool is_idle() const = 0;
};

// A production ClientNode that attaches and detaches at random, and runs the recorded workload in bursts.
// Bursts keep a run cheap: the load is high only around faults and reconfigurations.
class ClientMachine final : public Node {
 public:
  ClientMachine(RunContext& context, size_t index, ReservationLog& reservations);

  // Restarts the machine with `program`.
  void replace_program(ClientProgram& program);
  AttachOptions draw_attach_options(const VolumeScenario& volume, AttachmentId resumed_id = {});
  ReservationLog& get_reservations() const { return reservations_; }

  // Runs the workload on each attachment for a few request times.
  void start_burst();
  // Cancels the requests in flight, whose outcome is then unknown.
  void cancel_bursts();
  // Keeps the current attachments, makes no new ones, and issues requests only in start_burst().
  void hold_attachments();
  bool is_idle() const {
    return program_ != nullptr ? program_->is_idle() : !is_running() || activity_count_ == 0;
  }
  std::vector<history::RecordedAttachment*> list_attachments() const;

  // G5 does not count time in which the process was paused or its clock was slow. Without
  // `attachment_id`, the interval applies to all attachments.
  void add_excluded_time(Duration start_time, Duration end_time,
                         std::optional<AttachmentId> attachment_id = {}) {
    excluded_times_.push_back({start_time, end_time, attachment_id});
  }
  void reset_latency(const history::Operation& operation) {
    latency_start_times_[&operation] = context_.get_elapsed_time();
  }
  // The time that G5 counts.
  Duration get_latency(const history::Operation& operation) const;

 private:
  struct ExcludedInterval {
    Duration start_time;
    Duration end_time;
    std::optional<AttachmentId> attachment_id;
  };

  struct Session {
    const VolumeScenario* volume = nullptr;
    std::unique_ptr<history::RecordedAttachment> attachment;
    AttachmentId resumable_id{};
    size_t burst_count = 0;
  };

  Duration get_excluded_time(Duration start_time, Duration end_time, AttachmentId attachment_id) const;
  void start_program() override;
  void destroy_program() override;
  Task<> run_session(Session& session);
  Task<> use_attachment(Session& session);
  Task<> run_burst(Session& session);
  Task<> run_reservation_command(Session& session);

  size_t index_;
  ReservationLog& reservations_;
  ClientProgram* program_ = nullptr;
  bool is_holding_ = false;
  size_t activity_count_ = 0;  // Bursts, and calls to the manager.
  std::vector<ExcludedInterval> excluded_times_;
  std::map<const history::Operation*, Duration> latency_start_times_;
  std::unique_ptr<ClientNode> client_;
  std::vector<Session> sessions_;
  std::vector<std::weak_ptr<history::StopSignal>> burst_completions_;
  WaitQueue burst_requests_{process_};
  TaskScope tasks_{process_};
};

}  // namespace twinblock::sim
