#include "frontend/resend/resend_detector.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <boost/container_hash/hash.hpp>

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

using Entry = WriteTable::Entry;
using Kind = WriteRecord::Kind;
using Operation = OperationGate::Operation;

// For an answer of the manager that does not decide the result of the write. It covers two slow commits.
constexpr Duration kOptionalQueryTimeout = 1500ms;

// For std::ranges::binary_search: a resend can have thousands of equal originals.
WriteTable::Entries sort_by_address(WriteTable::Entries entries) {
  std::ranges::sort(entries);
  return entries;
}

// A collision costs one wait.
uint64_t compute_write_id(const ExportWrite& write) {
  size_t id = write.checksum;
  for (const uint64_t value :
       {write.range.offset_bytes, write.range.size_bytes, uint64_t{to_integer(write.kind)}})
    boost::hash_combine(id, value);
  return id;
}

}  // namespace

ResendDetector::ResendDetector(ExportSession& session)
    : session_(session),
      export_(session.get_export()),
      access_generation_(export_.attachment_->get_access_generation()) {}

ResendDetector::ResendDetector(ExportSession& session, uint64_t tag) : ResendDetector(session) {
  tag_ = tag;
  is_parsed_ = true;
  session_.record_command(tag);
  arrived_in_resend_window_ = session_.may_be_resending();
}

ResendDetector::~ResendDetector() {
  mark_unsent_writes();
  while (!writes_.empty()) {
    writes_.front().end_sequence = export_.gate_.advance_sequence();
    table_.abandon_entry(writes_.front());
  }
}

void ResendDetector::record_reply() {
  mark_unsent_writes();
  session_.record_reply(tag_, writes_);
}

void ResendDetector::mark_unsent_writes() {
  if (may_have_written_) return;
  for (const Entry& entry : writes_) table_.get_record(entry).flags |= WriteRecord::kInvisible;
}

void ResendDetector::record_unstarted_write(const ExportWrite& write, uint8_t flags) {
  const Result<Entry*> entry = add_record(write, flags);
  if (!entry.is_ok()) return;
  (*entry)->end_sequence = export_.gate_.advance_sequence();
  // The record of an unparsed command matches any data, so the next export inherits it only after an abort.
  if (!is_parsed_ && (flags & WriteRecord::kAborted) == 0) table_.get_record(**entry).ends_with_export = 1;
}

void ResendDetector::record_held_write(Kind kind, const ByteRange& range) {
  if (range.size_bytes == 0 || !export_.check_range(range.offset_bytes, range.size_bytes).is_ok()) return;
  const uint8_t abort_flag = access_generation_ ? 0 : WriteRecord::kAborted;
  record_unstarted_write({kind, range}, WriteRecord::kInvisible | WriteRecord::kAnyData | abort_flag);
  session_.held_writes_.splice(session_.held_writes_.end(), writes_);
}

// No write can be identified as its resend, so the record is matched from the start, and expires.
void ResendDetector::record_unparsed_write(Kind kind) {
  const uint8_t abort_flag = access_generation_ ? 0 : WriteRecord::kAborted;
  record_unstarted_write({kind, WriteRecord::kUnknownRange},
                         WriteRecord::kInvisible | WriteRecord::kMatched | abort_flag);
  session_.held_writes_.splice(session_.held_writes_.end(), writes_);
  records_.retain_matched_records();
}

Status ResendDetector::prepare_write() {
  session_.update_peer_kind();
  return session_.may_be_relay() ? export_.record_relay() : Status();
}

void ResendDetector::limit_records() {
  const auto has_finished_resending = [this](const WriteRecord& record) {
    return std::ranges::any_of(export_.sessions_, [&](const AutoUnlinkHook& hook) {
      return static_cast<const ExportSession&>(hook).has_finished_resending(record);
    });
  };
  if (!records_.limit_abandoned_writes(has_finished_resending))
    export_.fail(fmt::format("lost connections have left more than {} unconfirmed writes",
                             WriteTable::kMaxAbandonedCount));
}

void ResendDetector::record_refused_write(const ExportWrite& write, bool is_aborted) {
  may_have_written_ = true;  // It may repeat a write that was sent.
  record_unstarted_write(write, is_aborted ? WriteRecord::kAborted : 0);
}

bool ResendDetector::detect_resend(const ExportWrite& write) {
  close_lost_sessions(write);
  bool is_resend = !find_originals(write).empty();
  if (is_resend) {
    // Its client gets no error, so it may repeat the attempt for any time.
    if (export_.gate_.has_extended_timeout()) records_.retain_matched_records();
    records_.get_client_processes().remove_writes_of_exited_clients();
    is_resend = !find_originals(write).empty();
  }
  if (is_resend) return true;
  session_.record_new_write(compute_write_id(write));
  return false;
}

bool ResendDetector::may_be_late_original(const ExportWrite& write) const {
  return session_.may_be_overtaken(compute_write_id(write));
}

uint8_t ResendDetector::get_unknown_attachment_flags() const {
  return export_.is_shared() ? kConflictFlags : uint8_t{WriteRecord::kObserved};
}

std::optional<Duration> ResendDetector::get_attachment_query_timeout(const ExportWrite& write) const {
  const uint8_t unknown_flags = get_unknown_attachment_flags();
  bool has_visible_original = false;
  uint8_t flags = 0;
  for (const Entry* original : find_originals(write)) {
    has_visible_original |= is_visible(original);
    flags |= get_flags(*original);
  }
  if (!has_visible_original || (flags | unknown_flags) == flags) return std::nullopt;
  return (flags | unknown_flags) == kConflictFlags ? Export::kConfirmationTimeout : kOptionalQueryTimeout;
}

Result<Resend> ResendDetector::begin_resend(const ExportWrite& write, bool knows_attachments) {
  const uint8_t unknown_flags = knows_attachments ? 0 : get_unknown_attachment_flags();
  // The reply to the resend can be lost too, so its record inherits the flags.
  const WriteTable::Entries originals = find_originals(write);
  uint8_t flags = 0;
  for (const Entry* original : originals) flags |= get_flags(*original);
  const bool has_visible_original =
      std::ranges::any_of(originals, std::bind_front(&ResendDetector::is_visible, this));
  may_have_written_ |= has_visible_original;
  const uint8_t possible_flags = has_visible_original ? unknown_flags | flags : 0;
  if (possible_flags == kConflictFlags && flags != kConflictFlags) {
    mark_coverage("f5_attachment_assumed");
    flags = kConflictFlags;
  }
  const bool is_aborted = std::ranges::any_of(originals, std::bind_front(&ResendDetector::was_aborted, this));
  const bool is_late = std::ranges::any_of(originals, [this](const Entry* original) {
    const bool reaches_next_export = session_.protocol_ == WriteRecord::Protocol::kNbd;
    return original->process_id == 0 &&
           (may_resend_late(original) || (reaches_next_export && !records_.can_expire(*original)));
  });
  for (Entry* original : originals) {
    if (arrived_in_resend_window_ && table_.get_record(*original).precedes_queue != 0 &&
        !std::exchange(original->has_extended_window, true))
      session_.extend_resend_window();
  }
  const WriteTable::Entries sorted_originals = sort_by_address(originals);
  const Result<Entry*> entry = record_write_start(write, flags, sorted_originals);
  if (!entry.is_ok()) return entry.get_status();
  // A write that changes nothing may be a new one, so the real resend must still find its original.
  const bool is_compared = flags == kConflictFlags && !is_aborted && write.kind != Kind::kCompareAndWrite;
  if (!is_compared) mark_originals_matched(originals, write.range);

  mark_coverage(flags == kConflictFlags ? "f5_resend_compared" : "f5_resend_applied");
  ResendAction action = is_compared ? ResendAction::kConfirmEqualContent : ResendAction::kRefuse;
  if (is_aborted) {
    action = ResendAction::kAbort;
  } else if (flags != kConflictFlags) {
    const bool needs_comparison =
        export_.is_shared() && has_visible_original && is_rule_enabled(ProtocolRule::kF5SharedResend);
    action = needs_comparison ? ResendAction::kCompareAndApply : ResendAction::kApply;
  }
  return Resend{.action = action,
                .entry = *entry,
                .sorted_originals = sorted_originals,
                .has_visible_original = has_visible_original,
                .may_be_observed = (possible_flags & WriteRecord::kObserved) != 0,
                .is_late = is_late};
}

Status ResendDetector::end_resend(const ExportWrite& write, const Resend& resend, const Operation& operation,
                                  Status status) {
  const auto& [action, entry, sorted_originals, has_visible_original, may_be_observed, is_late] = resend;
  const bool is_aborted = action == ResendAction::kAbort;
  if (action == ResendAction::kConfirmEqualContent) {
    if (!status.is_ok()) mark_originals_matched(find_originals(write), write.range);
  } else if (status.is_ok() && !may_be_observed) {
    // This write explains every later read of its data, so the originals may take effect at any other time.
    for (const Entry* original : find_originals(write)) {
      if (std::ranges::binary_search(sorted_originals, original))
        table_.get_record(*original).flags |= WriteRecord::kInvisible;
    }
  }
  record_write_end(*entry, operation, status);
  if (is_late && is_aborted && !records_.has_refused_late_resend()) {
    spdlog::warn(
        "export {}: failed a write of size_bytes={} at offset_bytes={}, because it may repeat an aborted "
        "write "
        "of a lost connection. Such writes fail until the volume is detached and attached again",
        export_.get_name(), write.range.size_bytes, write.range.offset_bytes);
  }
  if (is_late && (is_aborted || status.get_code() == ErrorCode::kMiscompare))
    records_.mark_late_resend_refused();
  if (status.get_code() != ErrorCode::kMiscompare) return status;
  // A miscompare states that the original wrote nothing either.
  if (!has_visible_original) {
    table_.remove_entry(*entry);
    return status;
  }
  mark_coverage("f5_resend_refused");
  spdlog::warn(
      "export {}: failed a write of size_bytes={} at offset_bytes={}, because it repeats a write of a lost "
      "connection, or an unconfirmed one of an earlier connection, and the range has changed since{}{}",
      export_.get_name(), write.range.size_bytes, write.range.offset_bytes,
      is_late ? ". Equal writes fail until the volume is detached and attached again" : "",
      session_.protocol_ == WriteRecord::Protocol::kNbd && session_.may_be_relay()
          ? ". If no relay connects to the NBD socket, start `serve` with --nbd-peers direct"
          : "");
  return ErrorCode::kIoError;
}

// A resend on one NBD connection can be read before the end of the connection that has its original.
void ResendDetector::close_lost_sessions(const ExportWrite& write) const {
  boost::container::small_vector<ExportSession*, 4> sessions;
  for (const Entry* entry : table_.find_equal_entries(write.range.offset_bytes, write.checksum)) {
    if (entry->session != &session_ && std::ranges::count(sessions, entry->session) == 0) {
      sessions.push_back(entry->session);
    }
  }
  for (ExportSession* session : sessions) {
    if (session_.may_replace(*session)) session->poll_delivery();
    session->get_transport().close_if_lost();
  }
}

// A record that matches any data fails a write only after an abort.
bool ResendDetector::may_resend_late(const Entry* original) const {
  const WriteRecord& record = table_.get_record(*original);
  return record.has_resend_window == 0 && !session_.has_resend_window() &&
         (!record.matches_any_data() || was_aborted(original));
}

bool ResendDetector::may_be_overtaken_resend(const Entry& original) const {
  if (!records_.is_retaining_matched_records()) {
    if (records_.can_expire(original)) return false;
    if (table_.get_record(original).matches_any_data()) return may_resend_late(&original);
  }
  return arrived_in_resend_window_ || session_.may_be_resending() || may_resend_late(&original);
}

WriteTable::Entries ResendDetector::find_originals(const ExportWrite& write) const {
  const bool may_follow_half_open = session_.may_be_relay() || session_.has_replaced_session_;
  if (!table_.has_abandoned_entries() && !may_follow_half_open) return {};
  if (!is_rule_enabled(ProtocolRule::kF5ResendCheck)) return {};
  WriteTable::Entries candidates = table_.find_abandoned_entries(write.range);
  if (may_follow_half_open) {
    // Only Linux merges requests, and it may be behind a relay.
    for (Entry* entry : session_.may_be_relay()
                            ? table_.find_session_entries(write.range)
                            : table_.find_equal_entries(write.range.offset_bytes, write.checksum)) {
      if (!write.range.contains(entry->range)) continue;
      if (session_.may_follow_half_open(*entry)) candidates.push_back(entry);
    }
  }
  WriteTable::Entries originals;
  ByteRange checksum_range;
  uint32_t checksum = 0;
  for (Entry* entry : candidates) {
    const WriteRecord& record = table_.get_record(*entry);
    if (record.kind != write.kind || record.protocol != session_.protocol_) continue;
    if (record.precedes_queue != 0 && follows_new_write_) continue;
    const uint8_t match_flags =
        WriteRecord::kMatched | (record.range == write.range ? 0 : WriteRecord::kMatchedInside);
    if ((record.flags & match_flags) != 0 && !may_be_overtaken_resend(*entry)) continue;
    if (record.range == WriteRecord::kUnknownRange) {
      if (was_aborted(entry)) originals.push_back(entry);
      continue;
    }
    if (std::exchange(checksum_range, record.range) != record.range)
      checksum = write.compute_checksum(record.range);
    const bool is_data_unknown =
        (record.flags & WriteRecord::kAnyData) != 0 ||
        (record.kind == Kind::kZeroes && record.checksum == WriteRecord::kUnknownZeroes);
    if (record.checksum == checksum || is_data_unknown) originals.push_back(entry);
  }
  return originals;
}

void ResendDetector::mark_originals_matched(const WriteTable::Entries& originals,
                                            const ByteRange& range) const {
  // Each of several equal originals may be resent, so only one is matched: the least restrictive.
  const auto get_rank = [this](const Entry* entry) {
    return std::pair(was_aborted(entry), std::popcount(get_flags(*entry)));
  };
  Entry* equal = nullptr;
  for (Entry* original : originals) {
    if (original->range != range || (table_.get_record(*original).flags & WriteRecord::kMatched) != 0)
      continue;
    if (equal == nullptr || get_rank(original) < get_rank(equal)) equal = original;
  }
  if (equal != nullptr) {
    table_.get_record(*equal).flags |= WriteRecord::kMatched;
    records_.retain_matched_records();
    // Otherwise a client that times out and resends again and again would fill the table.
    const auto is_duplicate = [&](const Entry* other) {
      return other != equal && other->session == nullptr && equal->session == nullptr &&
             table_.get_record(*other) == table_.get_record(*equal);
    };
    if (std::ranges::any_of(originals, is_duplicate)) table_.remove_entry(*equal);
    return;
  }
  for (const Entry* original : originals) {
    uint8_t& flags = table_.get_record(*original).flags;
    if ((flags & (WriteRecord::kMatched | WriteRecord::kMatchedInside)) != 0) continue;
    flags |= WriteRecord::kMatchedInside;
    records_.retain_matched_records();
  }
}

bool ResendDetector::is_visible(const Entry* original) const {
  return (table_.get_record(*original).flags & WriteRecord::kInvisible) == 0;
}

bool ResendDetector::was_aborted(const Entry* original) const {
  const WriteRecord& record = table_.get_record(*original);
  return (record.flags & WriteRecord::kAborted) != 0 || record.access_generation < access_generation_;
}

// Returns those of kConflictFlags that apply.
uint8_t ResendDetector::get_flags(const Entry& original) const {
  const WriteRecord& record = table_.get_record(original);
  if (!is_visible(&original)) return 0;
  return (record.flags & kConflictFlags) | records_.get_foreign_flags(record.attach_count);
}

WriteTable::Entries ResendDetector::find_overlapping_writes(const ByteRange& range) const {
  return table_.find_overlapping_entries(range, export_.gate_.get_oldest_sequence());
}

Result<Entry*> ResendDetector::record_write_start(const ExportWrite& write, uint8_t flags,
                                                  const WriteTable::Entries& sorted_originals) {
  // The result of a compare-and-write reveals earlier writes, and depends on its own place among them.
  const uint8_t read_flag = write.kind == Kind::kCompareAndWrite ? WriteRecord::kObserved : 0;
  for (Entry* other : find_overlapping_writes(write.range)) {
    if (write.kind == Kind::kZeroes && table_.get_record(*other).kind == Kind::kZeroes) continue;
    if (write.kind == Kind::kData && std::ranges::binary_search(sorted_originals, other)) continue;
    // A resend on one connection can be read before its original on another.
    if (const WriteRecord& record = table_.get_record(*other);
        write.kind == Kind::kData && record.kind == Kind::kData && record.range == write.range &&
        record.checksum == write.checksum)
      continue;
    // With both flags a repeat would fail. A client that waits for each reply has read this one by now.
    if (other->session != nullptr && other->reply_number != WriteTable::kNever &&
        (get_flags(*other) | read_flag) == WriteRecord::kObserved) {
      other->session->poll_delivery();
    }
    table_.get_record(*other).flags |= WriteRecord::kOverwritten | read_flag;
    if (read_flag != 0) other->is_observed_only_by_session = false;
    if (other->end_sequence == WriteTable::kNever) {
      const bool is_reading = table_.get_record(*other).kind == Kind::kCompareAndWrite;
      flags |= is_reading ? kConflictFlags : uint8_t{WriteRecord::kOverwritten};
    }
    if (other->session != nullptr) other->session->schedule_poll();
  }
  return add_record(
      write,
      flags | read_flag | records_.get_foreign_flags(export_.attachment_->get_volume_state().attach_count()));
}

Result<Entry*> ResendDetector::add_record(const ExportWrite& write, uint8_t flags) {
  const pb::VolumeState& volume = export_.attachment_->get_volume_state();
  Result<Entry*> entry =
      table_.add_entry({.range = write.range,
                        .checksum = write.checksum,
                        .attach_count = volume.attach_count(),
                        .kind = write.kind,
                        .flags = flags,
                        .protocol = session_.protocol_,
                        .has_resend_timeout = static_cast<uint8_t>(session_.has_resend_timeout()),
                        .is_from_device = static_cast<uint8_t>(session_.is_device()),
                        .has_resend_window = static_cast<uint8_t>(session_.has_resend_window()),
                        .access_generation = access_generation_.value_or(0)});
  if (entry.is_ok()) {
    (*entry)->session = &session_;
    (*entry)->opened_session_count = opened_session_count_;
    (*entry)->client_id = session_.client_id_;
    table_.set_process(**entry, session_.process_id_);
    writes_.push_back(**entry);
    if (session_.may_resend_on_other_session()) table_.index_content(**entry);
    session_.remove_held_write(table_.get_record(**entry));
  }
  return entry;
}

// Nothing has aborted such a write. Its resend is like a command that its client has held until the release.
bool ResendDetector::arrived_without_access() const {
  const Attachment& attachment = *export_.attachment_;
  return !may_have_written_ && export_.has_write_conflict() && !attachment.is_preempted() &&
         access_generation_ == attachment.get_access_generation();
}

void ResendDetector::record_write_end(Entry& entry, const Operation& operation, const Status& status) {
  entry.end_sequence = export_.gate_.advance_sequence();
  may_have_written_ |= status.is_ok();
  if (status.is_ok()) ++export_.successful_write_count_;
  export_.gate_.report_status(status);
  if (status.get_code() == ErrorCode::kReservationConflict && !arrived_without_access())
    table_.get_record(entry).flags |= WriteRecord::kAborted;
  // An operation that has left the gate has changed no data.
  if (!status.is_ok() || !operation.is_in_gate()) return;
  for (Entry* other : find_overlapping_writes(entry.range)) {
    if (other->end_sequence > operation.get_start_sequence() || !entry.range.contains(other->range)) continue;
    // Equal data sets no kOverwritten, so later writes must still find that record.
    if ((table_.get_record(*other).flags & WriteRecord::kOverwritten) == 0) continue;
    other->replacement_sequence = std::min(other->replacement_sequence, entry.end_sequence);
    table_.get_record(*other).flags |= WriteRecord::kReplaced;
  }
}

void ResendDetector::record_read(const ByteRange& range, const Operation& operation) {
  const ExportSession* polled_session = nullptr;
  for (Entry* entry : find_overlapping_writes(range)) {
    // A poll may have removed `entry`. Its record is then unused, and its flags have no effect.
    uint8_t& flags = table_.get_record(*entry).flags;
    if (((flags & WriteRecord::kObserved) != 0 && !entry->is_observed_only_by_session) ||
        entry->replacement_sequence < operation.get_start_sequence()) {
      continue;
    }
    if (entry->session != nullptr && entry->reply_number != WriteTable::kNever) {
      // Whoever receives this read's data has received the earlier replies of its session. But nbdkit can
      // serve several clients through one.
      if (entry->session == &session_ && !session_.is_shared_by_clients()) continue;
      entry->is_observed_only_by_session = entry->session == &session_;
      if (std::exchange(polled_session, entry->session) != entry->session) entry->session->poll_delivery();
    }
    flags |= WriteRecord::kObserved;
  }
}

}  // namespace twinblock
