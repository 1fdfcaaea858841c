#pragma once

#include "client/io/attachment.h"
#include "frontend/operation_gate.h"
#include "frontend/resend/client_process_watcher.h"
#include "frontend/resend/write_table.h"

namespace twinblock {

// The write records of one export, and how long those of lost connections stay. ResendDetector applies them.
class ResendRecords {
 public:
  // How long a matched record stays if it can expire, and how long Linux must have been connected at its end.
  static constexpr Duration kMatchedRecordTimeout = 600s;

  ResendRecords(Environment& environment, const Attachment& attachment, const OperationGate& gate,
                std::unique_ptr<WriteRecordStorage> storage);

  // Only the files of this directory use these two.
  WriteTable& get_table() { return writes_; }
  ClientProcessWatcher& get_client_processes() { return client_processes_; }

  // Only an NBD client can get from one export to the next, and only by the volume's name or the empty one.
  void remove_unreachable_writes(bool is_name_allowed);
  void inherit_writes(uint32_t attach_count) { writes_.inherit_entries(attach_count); }
  void disable_inheritance() { writes_.disable_inheritance(); }
  bool has_abandoned_writes() const { return writes_.has_abandoned_entries(); }
  // The client has stated that it will resend none of its abandoned writes.
  void remove_client_writes(uint32_t client_id);
  // For a planned restart.
  std::string encode_records() const { return std::string(to_text(std::as_bytes(writes_.get_records()))); }
  // Whether they would fail the IO of each later export too. The next one then gets a new name.
  bool has_blocking_records() const { return has_refused_late_resend_ || is_overfull(); }
  bool has_refused_late_resend() const { return has_refused_late_resend_; }
  void mark_late_resend_refused() { has_refused_late_resend_ = true; }

  // Returns what other attachments may have done to a write that started at `attach_count`.
  uint8_t get_foreign_flags(uint32_t attach_count);
  // Stores in the abandoned writes what the attachments so far may have done to them. The next export takes
  // every attachment that it cannot account for as a writer. Precondition: Export::confirm_attachment()
  // succeeded.
  void record_other_attachments();

  void retain_matched_records() {
    matched_record_deadline_ = environment_.get_time() + kMatchedRecordTimeout;
  }
  bool is_retaining_matched_records() const { return matched_record_deadline_.has_value(); }
  // Whether kMatchedRecordTimeout applies to an abandoned write.
  bool can_expire(const WriteTable::Entry& entry);
  // Removes the expired records, and applies the limits of WriteTable. Returns false if the export must fail.
  // The records of Linux expire only while `has_finished_resending` is true for them.
  bool limit_abandoned_writes(const std::function<bool(const WriteRecord&)>& has_finished_resending);

 private:
  bool is_overfull() const { return writes_.get_abandoned_count() > WriteTable::kMaxAbandonedCount; }
  bool check_sole_attachment();
  // Whether it fails no resend, unless a later reservation aborts it.
  bool is_harmless(const WriteRecord& record) const;

  Environment& environment_;
  const Attachment& attachment_;
  const OperationGate& gate_;
  WriteTable writes_;
  ClientProcessWatcher client_processes_{environment_, writes_};
  std::optional<TimePoint> matched_record_deadline_;  // Empty once it has passed.
  uint64_t eviction_sequence_ = 0;             // WriteTable::get_abandon_sequence() at the last eviction.
  std::optional<uint32_t> sole_attach_count_;  // When the volume last had no peer and no incomplete fence.
  bool has_refused_late_resend_ = false;
};

}  // namespace twinblock
