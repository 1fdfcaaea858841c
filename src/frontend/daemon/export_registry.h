#pragma once

#include "client/control/client_node.h"
#include "frontend/daemon/daemon_platform.h"
#include "frontend/daemon/nbd_names.h"
#include "frontend/daemon/pending_attachment.h"
#include "frontend/daemon/restriction_backup.h"
#include "frontend/nvme_tcp/server.h"
#include "frontend/resend/peer_process.h"

namespace twinblock {

// The exports of a node, with their attachments, devices and connections. Rule F3 is implemented here:
//
// - An export continues in a new process only by resuming its attachment, which the manager refuses if anyone
//   has fenced it. After a crash, a shared export does not continue at all.
// - An export that cannot continue stays listed as failed. Its device is removed, which fails the IO that the
//   kernel holds, and no front end offers it. Only attach() replaces it, under a new instance id
//   and a new NBD export name.
// - An export keeps the name of its attach, also if its volume is renamed. The write records belong to the
//   volume's UUID, so an attach under another name replaces the volume's failed export too.
class ExportRegistry {
 public:
  enum class Origin : uint8_t { kCommandLine, kControlSocket };

  // `save_state` is called before an attachment is used, and after each other change of get_records().
  ExportRegistry(Environment& environment, DaemonPlatform& platform, ClientNode& node,
                 std::string allowed_host_nqn, std::function<Status()> save_state);

  void set_restriction_backup(RestrictionBackup& backup) { restriction_backup_ = &backup; }
  const ExportTable& get_nbd_exports() const { return nbd_exports_; }
  // See NbdConnection::ClientCheck.
  Status check_nbd_client(const Export& exported, std::string_view name,
                          const std::optional<PeerProcess>& peer) const;
  void adopt_restrictions(const pb::DaemonState& state);
  const NbdNames& get_nbd_names() const { return nbd_names_; }
  ConnectionSet& get_nbd_connections() { return nbd_connections_; }
  NvmeServer& get_nvme_server() { return nvme_server_; }
  const NvmeServer& get_nvme_server() const { return nvme_server_; }
  std::vector<pb::ExportRecord> get_records() const;
  // Fills in everything but the addresses. Precondition: the export exists.
  pb::ExportDescription describe_export(const std::string& volume_name) const;

  // `is_abandoned` ends the wait for the manager.
  Task<Status> attach(pb::DaemonAttachRequest request, Origin origin, std::function<bool()> is_abandoned);
  // Fails with kBusy if the export's device is mounted or an NVMe host is connected, unless `force` is set.
  Task<Status> detach(std::string volume_name, bool force);
  // Writes the dirty data of this machine's file systems on the exports, for as long as that makes progress.
  Task<> flush_file_systems();
  Task<Status> detach_all();

  // Continues the exports and connections of the previous process. Returns once all exports serve or have
  // failed, shortly after a manager's first answer, or at `deadline`. The others continue in the background.
  Task<> resume(const pb::DaemonState& state, TimePoint deadline);
  // These concern the wait for a manager. An export that then waits for its volume counts as resumed.
  Task<> wait_until_resumed() { return resumptions_.wait_for_all(); }
  Status check_resumed() const;
  // Completes once an export accepts clients although no manager has resumed its attachment.
  Task<> wait_for_pending_export();
  // Fails unless the running requests of the exports with an extended IO timeout end soon.
  Task<Status> check_io_progress() const;
  // G5: suspend() would hold the requests of all exports while it waits for a stalled client.
  Task<> wait_for_stalled_clients();
  // Completes all started IO, and adds the open connections to `state`. The registry is unusable afterwards.
  // Precondition: no export is resuming.
  Task<> suspend(pb::DaemonState& state);

 private:
  // How long a start or a stop waits for the fence of an earlier process's attachment.
  static constexpr Duration kFenceTimeout = 5s;

  struct Entry {
    pb::ExportRecord record;
    std::shared_ptr<Export> exported;  // Null if the export failed before this process had it.
    std::unique_ptr<KernelDevice> device;
    PendingAttachment* pending_attachment = nullptr;  // That of `exported`, until it is resolved.
    bool is_changing = false;
    bool is_resuming = false;
    // Whether its saved connections of that kind may be a failed export's. See find_ambiguous_connections().
    bool has_ambiguous_clients = false;
    bool has_ambiguous_device = false;
    bool has_unknown_clients = false;  // See find_local_clients().
    // By ExportRecord.nvme_host_ids. Empty for a host that has not connected to this process.
    std::map<std::string, std::optional<uint16_t>> nvme_controller_ids;
    std::unique_ptr<TaskScope> resizes;  // Null until the first resize.

    std::string get_failure() const;
    bool is_waiting() const;
  };

  // The part of an export's resumption that does not wait for a slow manager.
  struct EarlyResumption {
    bool has_started = false;
    std::optional<Status> device_status;  // Of KernelDevice::recover.
    TaskScope task;
  };

  void mark_clients_local(Entry& entry);
  Task<> find_local_clients(std::string volume_name);
  Status create_export(Entry& entry, std::unique_ptr<Attachment>& attachment, bool is_new_export);
  Task<Status> open_export(Entry& entry, pb::DaemonAttachRequest request, std::function<bool()> is_abandoned);
  Task<Status> synchronize_restrictions(const Entry& entry, std::function<bool()> is_abandoned);
  // Runs `start`, which may read the partition table, and fails if that stalls.
  Task<Status> start_device(Entry& entry, Task<Status> start);
  Task<Status> remove_earlier_exports(const Entry& entry, std::string volume_uuid);
  static Status make_resuming_error(std::string_view volume_name);
  Task<Status> save_state_in_batch();
  Task<> resume_export(Entry& entry, bool is_planned_restart);
  Task<> resume_without_attachment(Entry& entry, bool is_planned_restart, EarlyResumption& early);
  Task<Result<std::unique_ptr<Attachment>>> request_attachment(const pb::ExportRecord& record);
  Task<Status> resume_attachment(Entry& entry, EarlyResumption& early);
  void resolve_attachment(Entry& entry, std::unique_ptr<Attachment> attachment);
  Task<Status> recover_export(Entry& entry, bool is_planned_restart);
  Task<Status> close_frontends(Entry& entry);
  Task<Status> close_export(Entry& entry);
  Task<Status> confirm_detach(const pb::ExportRecord& record);
  LocalEndpoints get_local_endpoints() const;
  Status check_nvme_host(const Entry& entry);
  void record_nvme_use(const NvmeController& controller, bool is_in_use);
  Task<> detach_and_record_error(std::string volume_name, Status& first_error);
  Task<> release_nbd_name(Entry& entry, bool has_failed);
  void record_nbd_client_loss(const std::string& volume_name, pb::NbdClientLoss loss);
  bool may_have_default_name(const pb::ExportRecord& record) const;
  std::string get_printed_nbd_name(const pb::ExportRecord& record) const;
  void update_default_export();
  void publish_export(Entry& entry);
  void handle_resize(Entry& entry);
  void hold_connections(const pb::DaemonState& state);
  void find_ambiguous_connections();
  void resume_connections(const std::string& volume_name);
  void resume_connection(const pb::ConnectionState& state);
  void resume_nbd_connection(Entry& entry, std::unique_ptr<Stream> stream, const pb::ConnectionState& state);

  Environment& environment_;
  DaemonPlatform& platform_;
  ClientNode& node_;
  std::function<Status()> save_state_;
  RestrictionBackup* restriction_backup_ = nullptr;
  uint64_t saved_batch_count_ = 0;
  Status last_batch_status_;
  std::map<std::string, Entry> entries_;
  bool is_stopping_ = false;
  NbdNames nbd_names_;
  ExportTable nbd_exports_;
  ExportTable nvme_exports_;
  ConnectionSet nbd_connections_;
  NvmeServer nvme_server_;
  // Those of the previous process, by volume name, until their export has resumed or failed.
  std::map<std::string, std::vector<pb::ConnectionState>> held_connections_;
  WaitQueue resumption_ends_{environment_};
  WaitQueue pending_exports_{environment_};
  TaskScope releases_{environment_};  // Of the attachments of exports that failed to resume.
  TaskScope resumptions_{environment_};
  TaskScope conversions_{environment_};
};

}  // namespace twinblock
