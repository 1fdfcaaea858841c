#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "client/io/attachment.h"
#include "frontend/cancelled_requests.h"
#include "frontend/held_requests.h"
#include "frontend/hidden_pause_check.h"
#include "frontend/operation_gate.h"
#include "frontend/resend/resend_records.h"
#include "frontend/volume_state_query.h"

namespace twinblock {

// What the front ends advertise for one discard, so that it completes within the timeouts of a kernel.
constexpr uint32_t kMaxDiscardSectorCount = (2U << 30) / kSectorSize;

// An attachment as the front ends see it. A connection or device stays bound to the Export that it was opened
// on, and a failed Export never works again, so nothing that a kernel retries lands after a fence (F3).
// Reads and writes go through ExportRequest.
class Export {
 public:
  // Longer than a manager failover, and shorter than the IO timeout.
  static constexpr Duration kConfirmationTimeout = 5s;

  struct DefaultNameCallbacks {
    std::function<Status()> save_selection;
  };

  Export(Environment& environment, std::string name, std::unique_ptr<Attachment> attachment,
         uint64_t instance_id,
         std::unique_ptr<WriteRecordStorage> storage = std::make_unique<VolatileWriteRecordStorage>());

  // The volume's name at the attach. After a rename, get_volume() has another.
  const std::string& get_name() const { return name_; }
  const pb::VolumeRecord& get_volume() const { return attachment_->get_volume_state().volume(); }
  uint64_t get_size_bytes() const { return get_volume().size_bytes(); }
  // The logical block size of the kernel devices and the NVMe namespace.
  uint32_t get_sector_size_bytes() const { return sector_size_bytes_; }
  void set_sector_size_bytes(uint32_t size_bytes) { sector_size_bytes_ = size_bytes; }
  uint64_t get_instance_id() const { return instance_id_; }
  bool is_read_only() const { return attachment_->get_mode() == pb::ATTACHMENT_MODE_READ_ONLY; }
  bool is_shared() const { return attachment_->get_mode() == pb::ATTACHMENT_MODE_SHARED; }
  // Whether a reservation of another node excludes writes, as far as this node knows.
  bool has_write_conflict() const;
  // kFenced, with the cause, once the export has failed.
  const Status& get_status() const { return status_; }
  const Attachment& get_attachment() const { return *attachment_; }
  // Whether an NBD client has selected the export without naming it.
  bool was_selected_as_default() const { return was_selected_as_default_; }
  // Fails, and marks nothing, if the selection cannot be saved.
  Status mark_selected_as_default();
  void set_default_name_callbacks(DefaultNameCallbacks callbacks) {
    default_name_callbacks_ = std::move(callbacks);
  }
  // F5: a client behind a possible relay outlives a reboot, unlike the write records. The callback must make
  // that durable, and is called until it has succeeded.
  void set_relay_callback(std::function<Status()> callback) { relay_callback_ = std::move(callback); }
  Status record_relay();
  // The writes of a relayed NBD client wait until `check` has returned true after that.
  void set_relay_durability_check(std::function<bool()> check) { relay_durability_check_ = std::move(check); }
  bool poll_relay_durability();
  bool has_possible_relay() const;  // Among its open sessions.
  // The running requests and unsent replies of its connections.
  size_t& get_buffered_bytes() { return buffered_bytes_; }
  uint64_t get_successful_write_count() const { return successful_write_count_; }
  const OperationGate& get_gate() const { return gate_; }
  ResendRecords& get_resend_records() { return resend_records_; }
  CancelledRequests& get_cancelled_requests() { return cancelled_requests_; }
  HeldRequests& get_held_requests() { return held_requests_; }

  // Fails all started and future IO. Only the first `cause` is kept.
  void fail(std::string_view cause);
  // The same for an export that is about to be detached, which is no error.
  void close();
  void set_failure_callback(std::function<void()> callback) { failure_callback_ = std::move(callback); }
  // For a change of the attachment's access generation.
  void set_access_callback(std::function<void()> callback) { access_callback_ = std::move(callback); }
  bool has_resize_callback() const { return resize_callback_ != nullptr; }
  void set_resize_callback(std::function<void()> callback) { resize_callback_ = std::move(callback); }
  // For the connection of an nbd-device, which only the daemon can replace.
  void set_device_loss_callback(std::function<void()> callback) {
    device_loss_callback_ = std::move(callback);
  }
  void report_lost_device_connection() const {
    if (device_loss_callback_) device_loss_callback_();
  }
  // Fails with kInvalidArgument if the range is not sector-aligned, or with kOutOfRange.
  Status check_range(uint64_t offset_bytes, uint64_t size_bytes) const;

  Task<Status> flush();
  // See Attachment::change_approved_reservation() for `approve`.
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request,
                                                   ReservationApproval approve = {});
  HiddenPauseCheck& get_pause_check() { return pause_check_; }
  // Asks the manager for the volume's state. All calls in one manager outage share `timeout`, so that a
  // client with a short request timeout does not resend indefinitely.
  Task<Status> refresh_volume_state(Duration timeout);
  // Succeeds if the manager states that nobody has fenced the attachment. It also works after close().
  Task<Status> confirm_attachment();
  // Precondition: close() was called.
  Task<Status> detach();

 private:
  friend class ExportRequest;
  friend class ExportSession;
  friend class ResendDetector;

  // Bounds the buffers and the block locks of the resends that compare their ranges concurrently.
  static constexpr size_t kMaxComparedBlockCount = 1024;

  void handle_attachment_change();
  void record_writer(uint32_t client_id);
  void stop_io(std::string_view cause);
  // Returns get_status() for a request that has not started, and reports it if the export has failed.
  const Status& admit_request();

  Environment& environment_;
  const std::string name_;
  std::unique_ptr<Attachment> attachment_;
  uint64_t instance_id_;
  uint64_t reported_size_bytes_;
  uint32_t reported_access_generation_ = attachment_->get_access_generation();
  uint32_t sector_size_bytes_ = kSectorSize;
  Status status_;
  bool has_failed_ = false;  // Unlike after close().
  bool was_selected_as_default_ = false;
  std::function<void()> failure_callback_;
  std::function<void()> access_callback_;
  std::function<void()> resize_callback_;
  std::function<Status()> relay_callback_;
  std::function<bool()> relay_durability_check_;
  std::function<void()> device_loss_callback_;
  DefaultNameCallbacks default_name_callbacks_;
  OperationGate gate_;
  ResendRecords resend_records_;
  CancelledRequests cancelled_requests_{environment_, *attachment_};
  HeldRequests held_requests_{environment_, *attachment_};
  Semaphore comparison_permits_{environment_, kMaxComparedBlockCount};
  uint64_t compared_block_count_ = 0;
  uint64_t successful_write_count_ = 0;
  size_t buffered_bytes_ = 0;
  VolumeStateQuery state_query_{environment_, *attachment_};
  HiddenPauseCheck pause_check_{environment_, *attachment_};
  std::optional<uint32_t> last_writer_id_;  // The client id of the last write that has started.
  TimePoint writer_change_time_ = TimePoint::min();
  IntrusiveList<AutoUnlinkHook> sessions_;
  uint64_t opened_session_count_ = 0;  // Includes the ended ones. Those of the previous process count as one.
};

// By NBD export name, or by volume name for NVMe.
using ExportTable = std::map<std::string, std::shared_ptr<Export>, std::less<>>;

// Returns null if `exports` has no working export `name`.
std::shared_ptr<Export> find_working_export(const ExportTable& exports, std::string_view name);

}  // namespace twinblock
