#pragma once

#include "frontend/export_session.h"

namespace twinblock {

// One command of a client, from its arrival to its reply. All IO of the front ends goes through it.
//
// F4: it is bound to the export and the write access that it found on arrival, however late its data comes.
// Its owner must destroy its task before the client can see it fail in any other way than by its reply.
class ExportRequest final : private WriteGuard {
 public:
  static constexpr size_t kZeroChunkBytes = 1 << 20;

  // `tag` is the client's identifier for the command. `session` must outlive the request.
  ExportRequest(ExportSession& session, uint64_t tag);
  // For a command whose tag is unknown. It must get no reply.
  explicit ExportRequest(ExportSession& session);
  // Precondition: no operation of `other` is running.
  ExportRequest(ExportRequest&& other) = default;
  // Abandons the writes if record_reply() was not called.
  ~ExportRequest() override;

  Export& get_export() const { return export_; }
  // For a command that arrived before the latest loss of write access. Its writes fail.
  void abort_writes() { access_generation_.reset(); }
  // For a command that has waited for a planned restart.
  void set_held_time(Duration held_time) { held_time_ = held_time; }
  // Call it when the reply is queued for the client.
  void record_reply();
  // For a write that this session will not start, so that an abort also covers its resend.
  void record_held_write(WriteRecord::Kind kind, const ByteRange& range);
  // The same if its range is unknown. After an abort, every write of `kind` in a resend window then fails.
  void record_unparsed_write(WriteRecord::Kind kind);

  // As in Attachment, except that an empty range is allowed. A write that may be a resend, and cannot be
  // applied again, fails with kIoError.
  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data);
  Task<Status> write(uint64_t offset_bytes, ByteSpan data);
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes);
  // The ranges run concurrently, so that one IO timeout covers them all. Returns the first error.
  Task<Status> write_zeroes(std::span<const ByteRange> ranges);
  // Writes zeros as data, kZeroChunkBytes at a time.
  Task<Status> write_allocated_zeroes(uint64_t offset_bytes, uint64_t size_bytes);
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data);

 private:
  struct Write {
    WriteRecord::Kind kind;
    ByteRange range;
    ByteSpan data;
    ByteSpan expected;
    bool allocates_zeroes = false;
    uint32_t checksum = 0;  // Of `range`.

    // Precondition: `range` contains `part`.
    uint32_t compute_checksum(const ByteRange& part) const;
    // `position` is relative to `range`. Precondition: size_bytes <= kZeroChunkBytes.
    ByteSpan get_content(uint64_t position, size_t size_bytes) const;
  };

  struct Comparison;
  struct Differences;

  bool approve_transmission() override;
  void mark_unsent_writes();
  Status check_write(const ByteRange& range) const;
  void record_unstarted_write(const Write& write, uint8_t flags);
  Status admit_write(const Write& write);
  Task<Status> execute_write(Write write);
  Task<Status> execute_delayed_write(Write write, OperationGate::Operation& operation, bool is_resend);
  Task<Status> execute_read(ByteRange range, MutableByteSpan data, OperationGate::Operation& operation);
  Task<Status> execute_new_write(const Write& write, const OperationGate::Operation& operation);
  Duration get_used_time(const ByteRange& range, const CancelledRequests::Attempt& attempt) const;
  Task<Status> limit_duration(Task<Status> task, Duration elapsed);
  Status complete_operation(CancelledRequests::Attempt& attempt, Status status) const;
  Task<uint8_t> query_other_attachments(const Write& write);
  Task<Status> execute_resend(const Write& write, OperationGate::Operation& operation);
  Task<Status> apply_write(const Write& write);
  Task<Status> write_zero_chunks(ByteRange range);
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
  Task<Status> discard_blocks_if_alone(ByteRange range, const WriteTable::Entry& entry);
  Task<Status> write_differences(const Write& write, const Differences& differences);

  void close_lost_sessions(const Write& write) const;
  // Whether this request could be the resend of `original` outside a resend window.
  bool may_resend_late(const WriteTable::Entry* original) const;
  // Whether it could be that resend although an equal write has arrived before.
  bool may_be_overtaken_resend(const WriteTable::Entry& original) const;
  WriteTable::Entries find_originals(const Write& write) const;
  void mark_originals_matched(const WriteTable::Entries& originals, const ByteRange& range) const;
  bool is_visible(const WriteTable::Entry* original) const;
  bool was_aborted(const WriteTable::Entry* original) const;
  uint8_t get_flags(const WriteTable::Entry& original) const;
  Result<WriteTable::Entry*> add_record(const Write& write, uint8_t flags);
  Result<WriteTable::Entry*> record_write_start(const Write& write, uint8_t flags,
                                                const WriteTable::Entries& sorted_originals);
  bool arrived_without_access() const;
  void record_write_end(WriteTable::Entry& entry, const OperationGate::Operation& operation,
                        const Status& status);
  void record_read(const ByteRange& range, const OperationGate::Operation& operation);
  WriteTable::Entries find_overlapping_writes(const ByteRange& range) const;

  ExportSession& session_;
  Export& export_;
  uint64_t tag_ = 0;
  Duration held_time_{};
  bool is_parsed_ = false;
  std::optional<uint32_t> access_generation_;
  bool arrived_in_resend_window_ = false;
  bool may_have_written_ = false;  // This request, or one that it repeats.
  bool has_large_comparison_ = false;
  WriteTable::EntryList writes_;
};

}  // namespace twinblock
