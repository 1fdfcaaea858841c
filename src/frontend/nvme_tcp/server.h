#pragma once

#include <set>

#include "frontend/connection.h"
#include "frontend/nvme_tcp/controller.h"
#include "io/task_scope.h"

namespace twinblock {

// The NVMe/TCP port of a node: a discovery subsystem, and one subsystem for each export.
class NvmeServer {
 public:
  struct ConnectResult {
    nvme::StatusCode status = nvme::kSuccess;
    uint32_t error_location = 0;  // For kConnectInvalidParameters.
    std::shared_ptr<NvmeController> controller;
    // The subsystem may still appear. A host retries after a closed connection, but not after a refusal.
    bool should_close = false;
  };

  // Only the host `allowed_host_nqn` can connect. `exports` must outlive the server.
  NvmeServer(Environment& environment, const ExportTable& exports, std::string allowed_host_nqn);

  Environment& get_environment() const { return environment_; }
  const ExportTable& get_exports() const { return exports_; }
  ConnectionSet& get_connections() { return connections_; }
  // The "HOST:PORT" that discovery reports.
  const std::string& get_address() const { return address_; }
  void set_address(std::string address) { address_ = std::move(address); }

  void accept_connection(std::unique_ptr<Stream> stream);
  // Continues a connection of the previous process, or closes it if its export is gone. The admin queue of a
  // controller must be resumed first.
  void resume_connection(std::unique_ptr<Stream> stream, const pb::ConnectionState& connection_state);
  // The exports with `instance_ids` are resuming, and until the last has ended, `controller_ids` are reserved
  // for resume_connection.
  void begin_resumption(std::set<uint64_t> instance_ids, std::set<uint16_t> controller_ids);
  void end_resumption(uint64_t instance_id);
  // Called when a controller of an export gets an IO queue, and when its host shuts it down.
  using UseCallback = std::function<void(const NvmeController& controller, bool is_in_use)>;
  void set_use_callback(UseCallback callback) { use_callback_ = std::move(callback); }
  void report_use(const NvmeController& controller, bool is_in_use) const;
  void report_events();
  uint32_t allocate_client_id() { return ++last_client_id_; }

  // Executes a Connect command.
  Task<ConnectResult> connect_queue(nvme::Command command, const nvme::ConnectData& data);

 private:
  bool is_resuming(std::string_view subsystem_nqn) const;
  bool is_repeated_reconnect(const nvme::ConnectData& data);
  void schedule_rescans(std::string_view ended_subsystem_nqn);
  Task<> request_rescans();
  void close_replaced_controllers(const NvmeController& successor);
  std::shared_ptr<NvmeController> find_controller(uint16_t controller_id) const;
  std::shared_ptr<Export> find_subsystem(std::string_view nqn) const;
  std::shared_ptr<NvmeController> add_controller(std::shared_ptr<Export> exported,
                                                 pb::NvmeControllerState state);
  uint16_t allocate_controller_id();

  Environment& environment_;
  const ExportTable& exports_;
  std::string allowed_host_nqn_;
  std::string address_;
  std::map<uint16_t, std::weak_ptr<NvmeController>> controllers_;
  std::set<uint64_t> resuming_instance_ids_;
  std::set<uint16_t> resuming_controller_ids_;
  UseCallback use_callback_;
  uint16_t last_controller_id_ = 0;
  uint32_t last_client_id_ = 0;
  // Of refused connections to ended subsystems, by NQN and host identifier.
  std::map<std::pair<std::string, nvme::HostId>, TimePoint> refusal_times_;
  std::map<std::string, TimePoint> rescan_deadlines_;  // By volume name.
  ConnectionSet connections_;
  TaskScope rescans_{environment_};
};

}  // namespace twinblock
