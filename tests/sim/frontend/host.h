// What the simulated NBD and NVMe hosts share: they hold requests while they are disconnected, resend the
// unanswered ones, and fail them after a timeout. A host is an Attachment, so that the ordinary workload and
// recorder run on it. Two times in the record follow the daemon, which cannot act on what it has not seen:
//
// - A request begins when the daemon reads its command. A transmission whose data it never read is ignored.
// - A request that the host fails without a reply ends with the close of a Unix socket, and once the daemon
//   has closed a TCP connection. If the daemon never reads it, it must have no effect.
#pragma once

#include "frontend/resend/write_table.h"
#include "protocol/sector_size.h"
#include "sim/frontend/socket_table.h"

namespace twinblock::sim {

class AmbiguousWrites;

struct HostRequest {
  history::OperationKind kind = history::OperationKind::kRead;
  std::vector<ByteRange> ranges;  // Only a discard can have several.
  ByteSpan data;
  ByteSpan expected;
  MutableByteSpan output;
  // Whether a discard is sent as write-zeroes, and not as trim or Dataset Management.
  bool uses_write_zeroes = false;
  std::vector<history::Operation*> operations;
  // The daemon has only saved this transmission for its next process, which reads it if it gets the
  // connection.
  const HostConnection* deferring_connection = nullptr;
  size_t deferring_restart_count = 0;
  bool was_read = false;                                     // The daemon has read a whole transmission.
  std::vector<std::shared_ptr<HostConnection>> connections;  // One for each transmission.
  // The connection's restart count when the daemon deferred the command. The next process starts the command,
  // and receives its data even while it is draining itself.
  std::optional<size_t> command_deferral_restart_count;
  bool overlaps_write = false;        // Another write to one of its sectors was in flight at the same time.
  std::optional<int64_t> failure_ns;  // When it ended without a reply.
  std::optional<Status> result;

  void resolve_deferral() {
    if (const HostConnection* connection = std::exchange(deferring_connection, nullptr))
      was_read |= connection->get_restart_count_at_last_read() > deferring_restart_count;
  }
};
using RequestPointer = std::shared_ptr<HostRequest>;

struct ExportIdentity {
  uint64_t instance_id = 0;
  pb::AttachmentMode mode = pb::ATTACHMENT_MODE_SHARED;
  // The export's first attachment. It also stands for those that resume it, so a fence must stop them too.
  AttachmentId attachment_id{};
};

// What the record of a host needs, and its protocol does not tell.
class ExportObserver {
 public:
  virtual ~ExportObserver() = default;
  virtual bool is_export_working(uint64_t instance_id) const = 0;
  // After a crash, the command line can take this front end from an export that keeps working.
  virtual bool must_serve_nvme(uint64_t instance_id) const = 0;
  // G5 does not count the time that `request` has taken so far.
  virtual void reset_latency(const HostRequest& request) = 0;
  // Whether a planned restart defers NVMe commands to the next process.
  virtual bool is_draining() const = 0;
  // The clock that the IO timeout uses, which a fault may step or speed up.
  virtual TimePoint get_daemon_time() const = 0;
  // Whether the injected faults explain an IO error for one block of a write. See LossOracle.
  virtual bool may_fail_write(const history::Operation& operation, bool keeps_version) const = 0;
  virtual bool has_crashed_since(int64_t start_ns) const = 0;
  virtual AmbiguousWrites& get_ambiguous_writes() = 0;
  // Includes the writes in flight of all hosts of the machine.
  virtual std::vector<RequestPointer>& get_writes(const std::string& volume_name) = 0;
};

struct HostTarget {
  std::string address;
  std::string export_name;        // The NBD export name, or the subsystem NQN.
  bool is_kernel_device = false;  // The daemon provides its socket.
  pb::VolumeRecord volume;
  ExportIdentity identity;
  ExportObserver& observer;
};

class Host : public Attachment {
 public:
  Host(RunContext& context, Process& process, SocketTable& sockets, HostTarget target);

  AttachmentId get_id() const override { return target_.identity.attachment_id; }
  pb::AttachmentMode get_mode() const override { return target_.identity.mode; }
  const pb::VolumeState& get_volume_state() const override { return volume_state_; }
  // A host does not learn of a fence, and goes on writing.
  bool is_fenced() const override { return false; }
  void set_change_callback(std::function<void()> /*callback*/) override {}
  uint32_t get_access_generation() const override { return 0; }
  // Closes all connections, and fails all requests from now on.
  void abort_io() override;

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override;
  Task<Status> write(uint64_t offset_bytes, ByteSpan data, WriteOptions options) override;
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, WriteOptions options) override;
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                 WriteOptions options) override;
  Task<Status> flush() override { co_return Status(); }
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) override;

  // The daemon itself fails the requests of a kernel device that it removes, so they end at once.
  void handle_device_removal() { is_removed_ = true; }
  uint64_t get_instance_id() const { return target_.identity.instance_id; }
  bool is_export_working() const {
    return target_.observer.is_export_working(get_instance_id()) &&
           (!has_nvme_commands() || target_.observer.must_serve_nvme(get_instance_id()));
  }
  // The unit of its requests. A userspace NBD client does not follow the volume's sector size.
  uint32_t get_sector_size_bytes() const {
    return has_nvme_commands() || target_.is_kernel_device
               ? decode_sector_size(target_.volume.sector_size_bytes())
               : kSectorSize;
  }
  virtual bool is_connected() const = 0;
  // Whether the protocol has compare-and-write and reservations.
  virtual bool has_nvme_commands() const = 0;
  virtual std::vector<std::shared_ptr<HostConnection>> list_connections() const = 0;
  // The host sees an error on one of its connections, or its user resets it.
  virtual void cut_connection() = 0;

 protected:
  // Returns nothing if the connection was lost before the reply. Precondition: is_connected().
  virtual Task<std::optional<Status>> transmit_request(RequestPointer request) = 0;
  virtual bool can_resend(const HostRequest& request) const = 0;
  virtual void close_connections() = 0;

  // Call these right after the command, or the last of its data, has been sent on `connection`.
  void observe_command(const RequestPointer& request, const std::shared_ptr<HostConnection>& connection,
                       uint64_t tag);
  void observe_data(const RequestPointer& request, HostConnection& connection);
  // Call this after is_connected() may have changed.
  void handle_connection_change();
  bool is_stopped() const { return is_stopped_; }
  void stop_requests();

  RunContext& context_;
  Process& process_;
  SocketTable& sockets_;
  HostTarget target_;
  pb::VolumeState volume_state_;
  Duration hold_timeout_{};  // How long after the loss of the connection requests still wait for a new one.
  WaitQueue state_changes_{process_};

 private:
  RequestPointer make_request(history::OperationKind kind, ByteRange range);
  Task<bool> wait_until_connected();
  Task<Status> execute_request(RequestPointer request);
  // Returns false if the device is removed first.
  Task<bool> wait_for_connections(RequestPointer request, bool (*is_done)(const HostConnection&));
  Task<> wait_for_daemon_close(RequestPointer request);
  void record_overlaps(const RequestPointer& request);
  void check_continuity(const HostRequest& request, Status& status, Duration latency);

  bool is_stopped_ = false;
  bool is_removed_ = false;
  std::optional<TimePoint> disconnection_time_;
  RequestPointer plugged_discard_;  // Later discards are merged into it, as in the Linux block layer.
};

std::unique_ptr<Host> create_nbd_host(RunContext& context, Process& process, SocketTable& sockets,
                                      HostTarget target);
std::unique_ptr<Host> create_nvme_host(RunContext& context, Process& process, SocketTable& sockets,
                                       HostTarget target);

inline constexpr const char* kHostNqn = "nqn.2027-01.io.twinblock.test:host";

}  // namespace twinblock::sim
