#pragma once

#include "frontend/resend/resend_detector.h"

namespace twinblock {

// One command of a client, from its arrival to its reply. All IO of the front ends goes through it.
//
// F4: it is bound to the export and the write access that it found on arrival, however late its data comes.
// Its owner must destroy its task before the client can see it fail in any other way than by its reply.
class ExportRequest final : private WriteGuard {
 public:
  static constexpr size_t kZeroChunkBytes = ExportWrite::kZeroChunkBytes;

  // `tag` is the client's identifier for the command. `session` must outlive the request.
  ExportRequest(ExportSession& session, uint64_t tag) : session_(session), detector_(session, tag) {}
  // For a command whose tag is unknown. It must get no reply.
  explicit ExportRequest(ExportSession& session) : session_(session), detector_(session) {}
  // Precondition: no operation of `other` is running.
  ExportRequest(ExportRequest&& other) = default;
  // Abandons the writes if record_reply() was not called.
  ~ExportRequest() override = default;

  Export& get_export() const { return export_; }
  // For a command that arrived before the latest loss of write access. Its writes fail.
  void abort_writes() { detector_.abort_writes(); }
  // For a command that has waited for a planned restart.
  void set_held_time(Duration held_time) { held_time_ = held_time; }
  // Call it when the reply is queued for the client.
  void record_reply() { detector_.record_reply(); }
  // For a write that this session will not start, so that an abort also covers its resend.
  void record_held_write(WriteRecord::Kind kind, const ByteRange& range) {
    detector_.record_held_write(kind, range);
  }
  // The same if its range is unknown. After an abort, every write of `kind` in a resend window then fails.
  void record_unparsed_write(WriteRecord::Kind kind) { detector_.record_unparsed_write(kind); }

  // As in Attachment, except that an empty range is allowed. A write that may be a resend, and cannot be
  // applied again, fails with kIoError.
  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data);
  Task<Status> get_block_status(ByteRange range, BlockStatus& result);
  Task<Status> write(uint64_t offset_bytes, ByteSpan data);
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes);
  // The ranges run concurrently, so that one IO timeout covers them all. Returns the first error.
  Task<Status> write_zeroes(std::span<const ByteRange> ranges);
  // Writes zeros as data, kZeroChunkBytes at a time.
  Task<Status> write_allocated_zeroes(uint64_t offset_bytes, uint64_t size_bytes);
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data);
  // F4: it starts at most kReservationLifetime after its client was last seen to wait for it.
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request);

 private:
  using Write = ExportWrite;
  struct Comparison;
  struct Differences;

  bool is_approval_ready(uint64_t& ticket) override;
  bool approve_transmission() override;
  Task<Status> approve_reservation_change();
  Status check_write(const ByteRange& range) const;
  Status admit_write(const Write& write);
  Task<Status> execute_write(Write write);
  Task<Status> execute_delayed_write(Write write, OperationGate::Operation& operation, bool is_resend);
  // These fill `block_status` unless it is null, and `data` otherwise.
  Task<Status> run_read(ByteRange range, MutableByteSpan data, BlockStatus* block_status);
  Task<Status> execute_read(ByteRange range, MutableByteSpan data, BlockStatus* block_status,
                            OperationGate::Operation& operation);
  Task<Status> execute_new_write(const Write& write, const OperationGate::Operation& operation);
  Duration get_used_time(const ByteRange& range, const CancelledRequests::Attempt& attempt) const;
  Task<Status> limit_duration(Task<Status> task, Duration elapsed);
  Status complete_operation(CancelledRequests::Attempt& attempt, Status status) const;
  Task<Status> execute_resend(const Write& write, OperationGate::Operation& operation);
  Task<Status> apply_write(const Write& write);
  Task<Status> write_zero_chunks(Write write);
  Task<Semaphore::Permit> acquire_comparison_permit(const Write& write) const;
  Task<> compare_block(const Write& write, Comparison& block);
  Task<Status> compare_content(const Write& write);
  Task<Status> rewrite_equal_content(const Write& write, Differences* differences);
  Task<Status> confirm_equal_content(const Write& write, OperationGate::Operation& operation,
                                     Differences* differences);
  Task<Status> apply_shared_resend(const Write& write, OperationGate::Operation& operation,
                                   const WriteTable::Entry& entry);
  Task<Status> compare_and_apply_resend(const Write& write, OperationGate::Operation& operation,
                                        const WriteTable::Entry& entry);
  Task<Status> discard_blocks_if_alone(const Write& write, const WriteTable::Entry& entry);
  Task<Status> write_differences(const Write& write, const Differences& differences);

  ExportSession& session_;
  Export& export_ = session_.get_export();
  ResendDetector detector_;
  Duration held_time_{};
  bool has_large_comparison_ = false;
};

}  // namespace twinblock
