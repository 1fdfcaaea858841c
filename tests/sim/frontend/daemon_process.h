#pragma once

#include "frontend/daemon/daemon.h"
#include "sim/frontend/socket_table.h"

namespace twinblock::sim {

// Runs the production Daemon as `twinblock serve` does, and keeps what outlives its process.
class DaemonProcess final : private DaemonPlatform {
 public:
  enum class State : uint8_t { kExited, kStarting, kReady, kStopping, kRestarting };

  struct Callbacks {
    // After each successful start, with the time at which that start began.
    std::function<void(int64_t start_ns)> on_ready;
    std::function<void(uint64_t instance_id)> on_device_removal;
  };

  DaemonProcess(RunContext& context, Process& process, SocketTable& sockets, Callbacks callbacks)
      : context_(context), process_(process), sockets_(sockets), callbacks_(std::move(callbacks)) {}

  Duration get_drain_end_time() const { return drain_end_time_; }
  State get_state() const { return state_; }
  const Status& get_start_status() const { return start_status_; }
  const pb::DaemonState& get_saved_state() const { return directories_.at(options_.state_directory).state; }
  // Whether a leader has had time to answer the resumes of this process. The daemon has no part in it.
  bool has_reached_manager() const { return manager_check_.is_empty(); }
  // Empty if no daemon runs.
  pb::DaemonReply describe_exports() const;

  // Precondition: the state is kExited.
  void start(DaemonOptions options);
  // SIGTERM and SIGUSR1. Both do nothing unless the state is kReady.
  void stop();
  void restart();
  void kill();
  // A reboot does the same.
  void remove_sockets_and_state();

 private:
  struct StateDirectory {
    pb::DaemonState state;
    std::map<std::string, std::shared_ptr<WriteRecordStorage>> write_records;  // By volume UUID.
  };

  StateDirectory& get_directory() { return directories_[options_.state_directory]; }
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           Network::AcceptCallback callback) override {
    return sockets_.listen(address, std::move(callback));
  }
  uint64_t get_socket_file_id(const std::string& path) const override {
    return sockets_.get_socket_file_id("unix:" + path);
  }
  Status save_state(const pb::DaemonState& state) override;
  void create_socket_file(const std::string& path) override { sockets_.create_socket_file("unix:" + path); }
  Result<std::unique_ptr<WriteRecordStorage>> open_write_records(const pb::ExportRecord& record) override;
  void remove_write_records(const pb::ExportRecord& record) override {
    get_directory().write_records.erase(record.volume_uuid());
  }
  uint64_t draw_random_value() override { return context_.random(); }
  Task<Status> release_socket(std::unique_ptr<Stream> stream, TimePoint deadline,
                              pb::ConnectionState& state) override;
  std::unique_ptr<Stream> adopt_socket(const pb::ConnectionState& state) override;
  std::unique_ptr<KernelDevice> make_device(const pb::ExportRecord& record,
                                            ConnectionSet& nbd_connections) override;

  Task<> run_start(pb::DaemonState previous_state);
  Task<> wait_for_manager();
  Task<> run_stop();
  Task<> run_restart();
  void check_read_only_exports();
  void destroy_daemon();
  void exit_process();

  RunContext& context_;
  Process& process_;
  SocketTable& sockets_;
  Callbacks callbacks_;
  DaemonOptions options_;
  State state_ = State::kExited;
  Status start_status_;
  Duration drain_end_time_{};
  std::map<std::filesystem::path, StateDirectory> directories_;
  std::vector<std::unique_ptr<Stream>> released_sockets_;  // By descriptor.
  std::unique_ptr<ClientNode> node_;
  std::unique_ptr<Daemon> daemon_;
  TaskScope manager_check_{process_};
  TaskScope tasks_{process_};
};

}  // namespace twinblock::sim
