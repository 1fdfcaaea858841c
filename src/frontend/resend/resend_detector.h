// F5. After a lost connection or a crash of the daemon, a client sends each write again whose reply it lacks.
// Nothing marks a resend, so a write counts as one if it contains the range and the data of an abandoned
// write, its original. It may contain more, because a kernel merges adjacent requests.
//
// A write that is applied twice is still linearizable if one of the two times is invisible:
// - If nothing overwrote the original, the second time changes nothing.
// - If nobody read the original, the write takes effect at the second time.
// Otherwise reads would return A, B, A. The write is then not applied: it succeeds if the range already has
// its data, and fails if not, and both results are also right for a new write. If the volume has had another
// attachment since the original, that counts as a read of it, and on a shared volume as a write too.
//
// The write may also be a new one that has overtaken the resend. So its original stays, marked as matched,
// for the sessions that may still be resending. Only Linux and QEMU are known to finish that within a window.
//
// A resend runs alone in its range, so that no read or write changes these facts after they were checked.
// Only equal resends of its session may run beside it.
#pragma once

#include "frontend/export_write.h"
#include "frontend/resend/export_session.h"

namespace twinblock {

enum class ResendAction : uint8_t {
  kApply,
  kCompareAndApply,  // Another node may attach meanwhile, so only the blocks that lack its data are written.
  kConfirmEqualContent,  // It succeeds only if it would change nothing.
  kAbort,                // A reservation has aborted an original.
  kRefuse,
};

struct Resend {
  ResendAction action;
  WriteTable::Entry* entry;
  // For ResendDetector::end_resend():
  WriteTable::Entries sorted_originals;
  bool has_visible_original;
  bool may_be_observed;
  bool is_late;  // An original has a record that does not expire.
};

// Keeps the write records of one ExportRequest, and decides what each of its writes may do. It does no IO.
class ResendDetector {
 public:
  // See ExportRequest for these.
  ResendDetector(ExportSession& session, uint64_t tag);
  explicit ResendDetector(ExportSession& session);
  ResendDetector(ResendDetector&& other) = default;
  ~ResendDetector();
  void abort_writes() { access_generation_.reset(); }
  void record_reply();
  void record_held_write(WriteRecord::Kind kind, const ByteRange& range);
  void record_unparsed_write(WriteRecord::Kind kind);

  // That at the arrival of the request. Empty after abort_writes().
  std::optional<uint32_t> get_access_generation() const { return access_generation_; }
  void record_read(const ByteRange& range, const OperationGate::Operation& operation);

  // Call it once before each write.
  Status prepare_write();
  // Call it before each admission of a write. It fails the export if there are too many records.
  void limit_records();
  void record_refused_write(const ExportWrite& write, bool is_aborted);
  void record_cancelled_write(const ExportWrite& write) {
    record_unstarted_write(write, WriteRecord::kInvisible);
  }
  void record_transmission() { may_have_written_ = true; }
  // If it returns true, `write` must run alone in its range, between begin_resend() and end_resend().
  bool detect_resend(const ExportWrite& write);
  // If it returns true, `write` must start only after ExportSession::wait_for_relayed_close().
  bool may_be_late_original(const ExportWrite& write) const;

  Result<WriteTable::Entry*> begin_new_write(const ExportWrite& write) {
    return record_write_start(write, 0, {});
  }
  void end_new_write(WriteTable::Entry& entry, const OperationGate::Operation& operation,
                     const Status& status) {
    record_write_end(entry, operation, status);
    if (status.get_code() == ErrorCode::kMiscompare) table_.remove_entry(entry);
  }

  // Nodes are not told of new attachments, so without an answer from the manager there may be one. Returns
  // nothing if the answer cannot matter.
  std::optional<Duration> get_attachment_query_timeout(const ExportWrite& write) const;
  Result<Resend> begin_resend(const ExportWrite& write, bool knows_attachments);
  // Takes kMiscompare for a resend that could not be applied. Returns the status for the client.
  Status end_resend(const ExportWrite& write, const Resend& resend, const OperationGate::Operation& operation,
                    Status status);
  // For Resend::entry, by the attachments that are known now:
  bool may_be_overwritten(const WriteTable::Entry& entry) const {
    return (get_flags(entry) & WriteRecord::kOverwritten) != 0;
  }
  bool has_conflict(const WriteTable::Entry& entry) const { return get_flags(entry) == kConflictFlags; }

 private:
  void mark_unsent_writes();
  void record_unstarted_write(const ExportWrite& write, uint8_t flags);
  void record_write_end(WriteTable::Entry& entry, const OperationGate::Operation& operation,
                        const Status& status);
  uint8_t get_unknown_attachment_flags() const;
  void close_lost_sessions(const ExportWrite& write) const;
  // Whether this request could be the resend of `original` outside a resend window.
  bool may_resend_late(const WriteTable::Entry* original) const;
  // Whether it could be that resend although an equal write has arrived before.
  bool may_be_overtaken_resend(const WriteTable::Entry& original) const;
  WriteTable::Entries find_originals(const ExportWrite& write) const;
  void mark_originals_matched(const WriteTable::Entries& originals, const ByteRange& range) const;
  bool is_visible(const WriteTable::Entry* original) const;
  bool was_aborted(const WriteTable::Entry* original) const;
  uint8_t get_flags(const WriteTable::Entry& original) const;
  Result<WriteTable::Entry*> add_record(const ExportWrite& write, uint8_t flags);
  Result<WriteTable::Entry*> record_write_start(const ExportWrite& write, uint8_t flags,
                                                const WriteTable::Entries& sorted_originals);
  bool arrived_without_access() const;
  WriteTable::Entries find_overlapping_writes(const ByteRange& range) const;

  ExportSession& session_;
  Export& export_;
  ResendRecords& records_ = export_.get_resend_records();
  WriteTable& table_ = records_.get_table();
  uint64_t opened_session_count_ =
      session_.get_transport().get_early_session_count().value_or(export_.opened_session_count_);
  uint64_t tag_ = 0;
  bool is_parsed_ = false;
  std::optional<uint32_t> access_generation_;
  bool follows_new_write_ = session_.new_write_count_ > 0;  // On its session.
  bool arrived_in_resend_window_ = false;
  bool may_have_written_ = false;  // This request, or one that it repeats.
  WriteTable::EntryList writes_;
};

}  // namespace twinblock
