#include "frontend/resend/resend_records.h"

namespace twinblock {

ResendRecords::ResendRecords(Environment& environment, const Attachment& attachment,
                             const OperationGate& gate, std::unique_ptr<WriteRecordStorage> storage)
    : environment_(environment), attachment_(attachment), gate_(gate), writes_(std::move(storage)) {
  retain_matched_records();
  check_sole_attachment();
}

void ResendRecords::remove_unreachable_writes(bool is_name_allowed) {
  writes_.remove_abandoned_entries([&](const WriteTable::Entry& write) {
    return !is_name_allowed || writes_.get_record(write).protocol != WriteRecord::Protocol::kNbd;
  });
}

void ResendRecords::remove_client_writes(uint32_t client_id) {
  writes_.remove_abandoned_entries(
      [&](const WriteTable::Entry& write) { return write.client_id == client_id; });
}

// A new leader takes any incomplete fence for that of a peer, and a metadata recovery always starts one. It
// has no peer to end if the attachment has been alone, and nobody has attached since.
bool ResendRecords::check_sole_attachment() {
  const pb::VolumeState& volume = attachment_.get_volume_state();
  if (volume.attachments_size() > 1) return false;
  if (volume.total_attachment_count() <= 1) {
    sole_attach_count_ = volume.attach_count();
    return true;
  }
  return volume.has_unfenced_peer() && sole_attach_count_ == volume.attach_count();
}

uint8_t ResendRecords::get_foreign_flags(uint32_t attach_count) {
  const bool was_alone =
      check_sole_attachment() && attachment_.get_volume_state().attach_count() == attach_count;
  // Only an exclusive attachment excludes other writers.
  if (attachment_.get_mode() == pb::ATTACHMENT_MODE_EXCLUSIVE) return was_alone ? 0 : WriteRecord::kObserved;
  return was_alone ? 0 : kConflictFlags;
}

bool ResendRecords::is_harmless(const WriteRecord& record) const {
  return (record.flags & (WriteRecord::kInvisible | WriteRecord::kAborted)) == WriteRecord::kInvisible &&
         record.access_generation >= attachment_.get_access_generation();
}

// A client can be away for any time. Only the export's device is known to be the one that has returned.
bool ResendRecords::can_expire(const WriteTable::Entry& entry) {
  const WriteRecord& record = writes_.get_record(entry);
  return is_harmless(record) || record.is_from_device != 0 ||
         (record.has_resend_window != 0 && record.matches_any_data());
}

bool ResendRecords::limit_abandoned_writes(
    const std::function<bool(const WriteRecord&)>& has_finished_resending) {
  const auto is_matched = [](const WriteRecord& record) {
    return (record.flags & WriteRecord::kMatched) != 0;
  };
  if (!writes_.has_abandoned_entries()) return true;
  // A resend can wait, also unread, for as long as another request is stalled.
  if (matched_record_deadline_ &&
      environment_.get_time() >=
          std::max(*matched_record_deadline_, gate_.get_last_stall_time() + kMatchedRecordTimeout)) {
    matched_record_deadline_.reset();
    writes_.remove_abandoned_entries([&](const WriteTable::Entry& entry) {
      const WriteRecord& record = writes_.get_record(entry);
      if (!is_matched(record) || !can_expire(entry)) return false;
      if (record.has_resend_timeout == 0 || is_harmless(record) || has_finished_resending(record))
        return true;
      retain_matched_records();
      return false;
    });
  }
  if (writes_.get_abandoned_count() <= WriteTable::kEvictionCount ||
      std::exchange(eviction_sequence_, writes_.get_abandon_sequence()) == writes_.get_abandon_sequence())
    return true;
  client_processes_.remove_writes_of_exited_clients();
  // The oldest first, and more than needed, so that the table is not scanned for each lost connection.
  writes_.remove_abandoned_entries([&](const WriteTable::Entry& entry) {
    const WriteRecord& record = writes_.get_record(entry);
    return (record.was_delivered != 0 || (is_matched(record) && is_harmless(record))) &&
           writes_.get_abandoned_count() > WriteTable::kEvictionCount / 8 * 7;
  });
  return !is_overfull();
}

void ResendRecords::record_other_attachments() {
  for (const WriteTable::Entry& entry : writes_.get_abandoned_entries()) {
    WriteRecord& record = writes_.get_record(entry);
    record.flags |= get_foreign_flags(record.attach_count);
    record.attach_count = attachment_.get_volume_state().attach_count();
    if ((record.flags & WriteRecord::kAnyData) == 0 && record.range != WriteRecord::kUnknownRange) continue;
    if (record.access_generation < attachment_.get_access_generation()) record.flags |= WriteRecord::kAborted;
    if ((record.flags & WriteRecord::kAborted) != 0) record.ends_with_export = 0;
  }
}

}  // namespace twinblock
