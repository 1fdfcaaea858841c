#pragma once

#include "sim/frontend/host.h"

namespace twinblock::sim {

// A host and the program that uses it, for one export. Both outlive the export for a while, as a virtual
// machine does that nobody has stopped.
class HostSession {
 public:
  HostSession(RunContext& context, Process& process, std::unique_ptr<Host> host)
      : context_(context), process_(process), host_(*host), attachment_(std::move(host), context.recording) {}

  Host& get_host() const { return host_; }
  uint64_t get_instance_id() const { return host_.get_instance_id(); }
  const std::string& get_volume_name() const { return host_.get_volume_state().volume().name(); }
  bool is_idle() const { return activities_.is_empty() && disconnection_.is_empty(); }
  bool is_ending() const { return is_ending_; }

  void start_burst();
  void start_activity(Task<> task) { activities_.spawn(std::move(task)); }
  // Starts no further burst, and disconnects the host: at once, or after its requests have completed.
  void end_session(bool waits_for_requests);

 private:
  Task<> run_burst();
  Task<> disconnect_host(bool waits_for_requests);

  RunContext& context_;
  Process& process_;
  Host& host_;
  history::RecordedAttachment attachment_;
  size_t burst_count_ = 0;
  bool is_ending_ = false;
  TaskScope activities_{process_};
  TaskScope disconnection_{process_};
};

}  // namespace twinblock::sim
