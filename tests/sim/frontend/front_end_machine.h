#pragma once

#include "sim/extension.h"
#include "sim/frontend/ambiguous_writes.h"
#include "sim/frontend/daemon_process.h"
#include "sim/frontend/host_session.h"
#include "sim/loss_oracle.h"

namespace twinblock::sim {

// A client machine that runs `twinblock serve`, its hosts, and an operator who keeps volumes attached. The
// daemon has the client's process, so every fault of a client hits it. The hosts have their own, and survive
// everything but a power loss.
class FrontEndMachine final : public ClientProgram, public ExportObserver {
 public:
  FrontEndMachine(const RunComponents& components, size_t client_index);

  void start() override;
  void destroy() override;
  void start_burst() override;
  void hold_attachments() override;
  bool is_idle() const override;
  bool is_export_working(uint64_t instance_id) const override;
  bool must_serve_nvme(uint64_t instance_id) const override;
  void reset_latency(const HostRequest& request) override {
    for (const history::Operation* operation : request.operations) client_.reset_latency(*operation);
  }
  bool is_draining() const override;
  TimePoint get_daemon_time() const override { return client_.get_process().get_time(); }
  bool may_fail_write(const history::Operation& operation, bool keeps_version) const override {
    // L4, L8: every replica has lost the lock of a shared write.
    return oracle_.may_fail_write(operation, keeps_version) ||
           (keeps_version &&
            (context_.has_marked_since(client_.get_process(), "l4_error", operation.invoke_ns) ||
             context_.has_marked_since(client_.get_process(), "l8_error", operation.invoke_ns)));
  }
  bool has_crashed_since(int64_t start_ns) const override { return last_crash_ns_ > start_ns; }
  AmbiguousWrites& get_ambiguous_writes() override { return ambiguous_writes_; }
  std::vector<RequestPointer>& get_writes(const std::string& volume_name) override {
    return writes_[volume_name];
  }

  ClientMachine& get_client() const { return client_; }
  size_t get_client_index() const { return client_index_; }
  // Returns null if no host is connected.
  std::shared_ptr<HostSession> choose_session();
  // `twinblock detach --force`, or SIGTERM for a daemon without a control socket.
  void detach_volume(const std::string& volume_name);
  void stop_daemon() { daemon_.stop(); }
  void restart_daemon();
  // The next start of the daemon names another volume, mode or state directory.
  void draw_command_line();

 private:
  void exclude_time_since(Duration start_time) {
    client_.add_excluded_time(start_time, context_.get_elapsed_time());
  }
  pb::DaemonAttachRequest draw_attach_request(const VolumeScenario& volume);
  Task<> run_workload();
  Task<> run_operator();
  void start_daemon();
  Task<> attach_volume(const VolumeScenario& volume);
  Task<> run_detach(std::string volume_name);
  Task<Status> call_daemon(pb::DaemonRequest request);
  const pb::ExportRecord* find_record(const std::string& volume_name) const;
  ExportIdentity identify_export(const pb::ExportRecord& record);
  bool is_export_resuming(const std::string& volume_name) const;
  Task<> observe_resumption(std::string volume_name, AttachmentId attachment_id);
  void handle_daemon_start(int64_t start_ns);
  void handle_device_removal(uint64_t instance_id);
  void connect_new_exports(int64_t invoke_ns);
  void connect_export(const pb::ExportDescription& description, int64_t invoke_ns);

  RunContext& context_;
  Cluster& cluster_;
  const LossOracle& oracle_;
  ClientMachine& client_;
  size_t client_index_;
  Process& host_process_;
  SocketTable sockets_;
  DaemonOptions options_;
  DaemonProcess daemon_;
  bool is_holding_ = false;
  int64_t last_crash_ns_ = 0;
  std::optional<Duration> restart_time_;
  std::map<uint64_t, ExportIdentity> identities_;  // By instance id.
  std::set<uint64_t> connected_instance_ids_;
  std::set<std::string> volumes_started_without_nvme_;  // By any command line of this machine.
  std::map<std::string, std::vector<RequestPointer>> writes_;
  AmbiguousWrites ambiguous_writes_{context_, client_.get_process()};
  std::vector<std::shared_ptr<HostSession>> sessions_;
  TaskScope commands_{host_process_};
  TaskScope resumptions_{host_process_};
  TaskScope tasks_{host_process_};
};

}  // namespace twinblock::sim
