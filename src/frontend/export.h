#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/attachment.h"
#include "frontend/operation_gate.h"
#include "frontend/write_table.h"

namespace twinblock {

// What the front ends advertise for one discard, so that it completes within the timeouts of a kernel.
constexpr uint32_t kMaxDiscardSectorCount = (2U << 30) / kSectorSize;

// An attachment as the front ends see it. A connection or device stays bound to the Export that it was opened
// on, and a failed Export never works again, so nothing that a kernel retries lands after a fence (F3).
// Reads and writes go through ExportRequest.
class Export {
 public:
  Export(Environment& environment, std::unique_ptr<Attachment> attachment, uint64_t instance_id,
         std::unique_ptr<WriteRecordStorage> storage = std::make_unique<VolatileWriteRecordStorage>());

  const std::string& get_name() const { return get_volume().name(); }
  const pb::VolumeRecord& get_volume() const { return attachment_->get_volume_state().volume(); }
  uint64_t get_size_bytes() const { return get_volume().size_bytes(); }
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
  void mark_selected_as_default() { was_selected_as_default_ = true; }
  WriteTable& get_write_table() { return writes_; }

  // Fails all started and future IO. Only the first `cause` is kept.
  void fail(std::string_view cause);
  // The same for an export that is about to be detached, which is no error.
  void close();
  void set_resize_callback(std::function<void()> callback) { resize_callback_ = std::move(callback); }
  // Fails with kInvalidArgument if the range is not sector-aligned, or with kOutOfRange.
  Status check_range(uint64_t offset_bytes, uint64_t size_bytes) const;

  Task<Status> flush();
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request);
  // Asks the manager for the volume's attachments. All IO waits meanwhile, so it soon fails with kTimeout.
  Task<Status> refresh_attach_count();
  // Succeeds if the manager states that nobody has fenced the attachment. It also works after close().
  Task<Status> confirm_attachment();
  // Precondition: close() was called.
  Task<Status> detach();

 private:
  friend class ExportRequest;
  friend class ExportSession;

  void handle_attachment_change();
  Task<Status> refresh_volume_state(Duration timeout);
  void stop_io(std::string_view cause);

  Environment& environment_;
  std::unique_ptr<Attachment> attachment_;
  uint64_t instance_id_;
  uint64_t reported_size_bytes_;
  Status status_;
  TimePoint next_refresh_time_ = TimePoint::min();
  bool was_selected_as_default_ = false;
  std::function<void()> resize_callback_;
  WriteTable writes_;
  OperationGate gate_;
  IntrusiveList<AutoUnlinkHook> sessions_;
};

// By NBD export name, or by volume name for NVMe.
using ExportTable = std::map<std::string, std::shared_ptr<Export>, std::less<>>;

// Returns null if `exports` has no working export `name`.
std::shared_ptr<Export> find_working_export(const ExportTable& exports, std::string_view name);

}  // namespace twinblock
