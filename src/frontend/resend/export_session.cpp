#include "frontend/resend/export_session.h"

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

// A crash abandons the writes that were delivered since the last poll, and each can fail a later equal write.
constexpr Duration kMinPollInterval = 10ms;
// A longer interval between two commands may be a stall of the client, the network or this process.
constexpr Duration kMaxActiveInterval = 1s;
constexpr size_t kMaxOvertakenWriteCount = 4096;

}  // namespace

ExportSession::ExportSession(std::shared_ptr<Export> exported, Transport& transport,
                             WriteRecord::Protocol protocol, uint32_t queue_depth, uint32_t client_id)
    : export_(std::move(exported)),
      transport_(transport),
      protocol_(protocol),
      queue_depth_(queue_depth),
      client_id_(client_id),
      access_generation_(export_->attachment_->get_access_generation()) {
  export_->sessions_.push_back(*this);
}

bool ExportSession::update_access() {
  const uint32_t generation = export_->attachment_->get_access_generation();
  // F7: until the node registers again, any command may have waited in the host since before the preemption.
  const bool was_preempted = std::exchange(was_preempted_, export_->attachment_->is_preempted());
  return std::exchange(access_generation_, generation) < generation || was_preempted;
}

void ExportSession::record_disconnect() {
  if (!peer_kind_ || !is_nbdkit(*peer_kind_)) return confirm_all_replies();
  // With no fault, a client's reads of its own writes must not fail the next client.
  for (const WriteTable::EntryList* entries : {&relayed_writes_, &answered_writes_}) {
    for (const WriteTable::Entry& entry : *entries) {
      if (entry.is_observed_only_by_session) writes_.get_record(entry).flags &= ~WriteRecord::kObserved;
    }
  }
}

void ExportSession::set_peer_process(const PeerProcess& process) {
  peer_process_ = process;
  set_peer_kind(process.get_kind());
  if (process_id_ != 0) writes_.clear_process(*this);
  release_process();
  if (process.holds_all_requests() &&
      export_->get_resend_records().get_client_processes().add_session(process.get_id()))
    process_id_ = process.get_id();
  update_answered_writes();
}

// For the writes that the session has from the previous process.
void ExportSession::update_answered_writes() {
  for (WriteTable::Entry& entry : answered_writes_) {
    writes_.set_process(entry, process_id_);
    if (has_resend_window()) writes_.get_record(entry).has_resend_window = 1;
    if (peer_kind_) writes_.get_record(entry).has_resend_timeout = has_resend_timeout() ? 1 : 0;
  }
  schedule_poll();
}

void ExportSession::update_peer_kind() {
  if (!peer_process_) return;
  peer_process_->update_kind();
  if (peer_process_->get_kind() != peer_kind_) set_peer_process(*peer_process_);
}

void ExportSession::release_process() {
  if (process_id_ != 0)
    export_->get_resend_records().get_client_processes().remove_session(std::exchange(process_id_, 0));
}

bool ExportSession::may_have_interrupted_client(bool has_disconnected) const {
  return !has_disconnected && may_be_relay();
}

// An NVMe host resends only on a new controller, and that closes the old one first.
bool ExportSession::may_resend_on_other_session() const { return protocol_ == WriteRecord::Protocol::kNbd; }

// The requests of a direct client exist only in its process, and Linux closes a connection before it resends.
bool ExportSession::may_replace(const ExportSession& other) const {
  if (may_be_relay()) return other.may_be_relay();
  return peer_process_ && other.peer_process_ && peer_kind_ != PeerKind::kLinux &&
         peer_process_->get_id() == other.peer_process_->get_id();
}

std::vector<ExportSession*> ExportSession::list_replaced_sessions() const {
  std::vector<ExportSession*> sessions;
  for (AutoUnlinkHook& hook : export_->sessions_) {
    auto& other = static_cast<ExportSession&>(hook);
    if (other.session_number_ < session_number_ && other.may_resend_on_other_session() && may_replace(other))
      sessions.push_back(&other);
  }
  return sessions;
}

void ExportSession::mark_replaced_input() {
  for (const ExportSession* other : list_replaced_sessions())
    other->transport_.mark_early_input(session_number_ - 1);
}

bool ExportSession::poll_replaced_input() {
  if (!may_have_replaced_input_) return false;
  const std::vector<ExportSession*> sessions = list_replaced_sessions();
  has_replaced_session_ = !sessions.empty();
  may_have_replaced_input_ = std::ranges::any_of(sessions, [this](const ExportSession* other) {
    return other->transport_.poll_early_input(session_number_);
  });
  return may_have_replaced_input_;
}

void ExportSession::record_new_write(uint64_t write_id) {
  if (++new_write_count_ > queue_depth_ || !may_be_relay() || !may_resend_on_other_session()) return;
  for (ExportSession* other : list_replaced_sessions()) {
    if (session_number_ <= other->outlived_session_count_) continue;
    if (other->overtaken_writes_.size() == kMaxOvertakenWriteCount) other->overtaken_writes_.pop_front();
    other->overtaken_writes_.push_back({write_id, session_number_});
  }
}

Task<Status> ExportSession::wait_for_relayed_close() {
  const uint64_t session_count = export_->opened_session_count_;
  // In two steps, so that a pause of this process takes only one.
  for (int step = 0; step < 2; ++step) co_await sleep_for(export_->environment_, kRelayedCloseDelay / 2);
  if (transport_.has_lost_client()) co_return ErrorCode::kIoError;
  outlived_session_count_ = std::max(outlived_session_count_, session_count);
  std::erase_if(overtaken_writes_,
                [&](const OvertakenWrite& write) { return write.session_number <= session_count; });
  co_return {};
}

// Linux resends at once on a connection, but may take any time to get one.
bool ExportSession::has_finished_resending(const WriteRecord& record) const {
  return record.protocol == protocol_ && has_resend_timeout() &&
         (record.is_from_device == 0 || is_device()) &&
         export_->environment_.get_time() - open_time_ >= ResendRecords::kMatchedRecordTimeout;
}

ExportSession::Reply& ExportSession::get_last_reply(uint64_t tag) {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  return last_replies_[tag * kFibonacciMultiplier >> (64 - kReplyIndexBits)];
}

bool ExportSession::has_new_abandoned_writes() const {
  return may_resend_on_other_session() && abandon_sequence_ != writes_.get_abandon_sequence();
}

bool ExportSession::may_be_resending() const {
  return remaining_resend_count_ > 0 || remaining_resend_time_ > 0s || has_new_abandoned_writes();
}

void ExportSession::advance_resend_window() {
  if (!may_be_resending()) return;
  if (has_new_abandoned_writes()) {
    abandon_sequence_ = writes_.get_abandon_sequence();
    remaining_resend_time_ = kOpenSessionResendTime;
    remaining_resend_count_ = queue_depth_ + 1;
  }
  const TimePoint time = export_->environment_.get_time();
  remaining_resend_time_ -=
      std::min<Duration>(time - std::exchange(last_command_time_, time), kMaxActiveInterval);
  if (remaining_resend_count_ > 0) --remaining_resend_count_;
}

// A client reuses a tag only after it has received the reply with that tag.
void ExportSession::record_command(uint64_t tag) {
  advance_resend_window();
  if (const Reply& reply = get_last_reply(tag); reply.tag == tag && reply.number != 0) {
    ignores_delivery_ |= protocol_ == WriteRecord::Protocol::kNbd && !trusts_delivery();
    confirm_replies(reply.number);
  }
  if (std::exchange(has_unpolled_discard_, false)) poll_delivery();
}

void ExportSession::record_reply(uint64_t tag, WriteTable::EntryList& writes) {
  record_reply_ends();
  get_last_reply(tag) = {tag, ++reply_count_};
  for (WriteTable::Entry& entry : writes) {
    entry.reply_number = reply_count_;
    // Its task was cancelled at the deadline.
    if (entry.end_sequence == WriteTable::kNever) entry.end_sequence = export_->gate_.advance_sequence();
    // All discards of a range are equal, so a record of one that outlived a crash would fail a later one.
    has_unpolled_discard_ |= writes_.get_record(entry).kind == WriteRecord::Kind::kZeroes;
  }
  if (!writes.empty()) schedule_poll();
  answered_writes_.splice(answered_writes_.end(), writes);
  if (reply_count_ > queue_depth_) confirm_replies_beyond_queue();
  if (!is_rule_enabled(ProtocolRule::kF5ReplyEvidence)) confirm_all_replies();
}

// NBD negotiates no queue depth, so a program may exceed queue_depth_. Its socket then has unread replies.
void ExportSession::confirm_replies_beyond_queue() {
  const uint64_t last_reply_number = reply_count_ - queue_depth_;
  if (protocol_ != WriteRecord::Protocol::kNbd || peer_kind_.value_or(PeerKind::kLinux) == PeerKind::kLinux)
    return confirm_replies(last_reply_number);
  if (reply_count_ > kMaxRelayedQueueDepth)
    remove_writes(relayed_writes_, reply_count_ - kMaxRelayedQueueDepth);
  while (!answered_writes_.empty() && answered_writes_.front().reply_number <= last_reply_number) {
    WriteTable::Entry& entry = answered_writes_.front();
    // The replies of the previous process end at byte 0, and may still be in the socket.
    if (entry.reply_end_bytes >= delivered_bytes_) {
      const uint64_t sent_bytes = transport_.get_sent_bytes();
      const std::optional<size_t> undelivered_bytes = transport_.get_undelivered_bytes();
      if (!undelivered_bytes || *undelivered_bytes > sent_bytes) return;
      delivered_bytes_ = std::max(delivered_bytes_, sent_bytes - *undelivered_bytes);
      if (entry.reply_end_bytes > delivered_bytes_) return;
    }
    if (may_be_relay()) {
      retain_relayed_write(entry);
    } else {
      writes_.remove_entry(entry);
    }
  }
}

void ExportSession::remove_held_write(const WriteRecord& record) {
  if (!std::exchange(may_have_held_writes_, false)) return;
  for (WriteTable::Entry& entry : answered_writes_) {
    const WriteRecord& held = writes_.get_record(entry);
    if ((held.flags & WriteRecord::kAnyData) == 0) continue;
    may_have_held_writes_ = true;
    if (held.kind == record.kind && held.range == record.range) return writes_.remove_entry(entry);
  }
}

// Few clients have such a queue, so the record can be evicted. Unless this client has shown one, it applies
// only to the first writes of a session.
void ExportSession::retain_relayed_write(WriteTable::Entry& entry) {
  WriteRecord& record = writes_.get_record(entry);
  record.was_delivered = 1;
  if (!has_deep_queue_) {
    record.flags |= WriteRecord::kMatched;
    record.has_resend_window = record.precedes_queue = 1;
  }
  entry.AutoUnlinkHook::unlink();
  relayed_writes_.push_back(entry);
}

// A reply is sent after record_reply(), so its end is known only later.
void ExportSession::record_reply_ends() {
  for (auto entry = answered_writes_.rbegin();
       entry != answered_writes_.rend() && entry->reply_end_bytes == WriteTable::kNever; ++entry) {
    entry->reply_end_bytes = transport_.get_sent_bytes();
  }
}

void ExportSession::remove_writes(WriteTable::EntryList& entries, uint64_t last_reply_number) {
  while (!entries.empty() && entries.front().reply_number <= last_reply_number)
    writes_.remove_entry(entries.front());
}

void ExportSession::confirm_replies(uint64_t last_reply_number) {
  remove_writes(relayed_writes_, last_reply_number);
  remove_writes(answered_writes_, last_reply_number);
}

// An unclassified peer may be a relay. On a shared volume, a reply that it drops would be enough to replace
// another node's write.
bool ExportSession::is_delivery_evidence() const {
  return !ignores_delivery_ && (!export_->is_shared() || trusts_delivery());
}

void ExportSession::poll_delivery() {
  if (!is_delivery_evidence()) return;
  for (WriteTable::Entry* entry : list_delivered_writes()) writes_.remove_entry(*entry);
}

void ExportSession::poll_final_delivery() {
  poll_delivery();
  if (may_be_relay()) return;
  for (WriteTable::Entry* entry : list_delivered_writes()) {
    WriteRecord& record = writes_.get_record(*entry);
    record.was_delivered = record.has_resend_window = 1;
    // An aborted write would fail the next equal one, whose record would fail the one after that.
    if (trusts_delivery() && (record.flags & WriteRecord::kAborted) != 0) writes_.remove_entry(*entry);
  }
}

WriteTable::Entries ExportSession::list_delivered_writes() {
  if (answered_writes_.empty()) return {};
  const std::optional<size_t> undelivered_bytes = transport_.get_undelivered_bytes();
  if (!undelivered_bytes) return {};
  record_reply_ends();
  WriteTable::Entries entries;
  for (WriteTable::Entry& entry : answered_writes_) {
    if (entry.reply_end_bytes + *undelivered_bytes > transport_.get_sent_bytes()) break;
    entries.push_back(&entry);
  }
  return entries;
}

void ExportSession::schedule_poll() {
  if (!is_delivery_evidence() || (poll_timer_.is_armed() && poll_interval_ == kMinPollInterval)) return;
  poll_interval_ = kMinPollInterval;
  export_->environment_.arm_timer(poll_timer_, export_->environment_.get_time() + poll_interval_);
}

void ExportSession::run_scheduled_poll() {
  poll_delivery();
  if (answered_writes_.empty()) return;
  poll_interval_ *= 2;
  export_->environment_.arm_timer(poll_timer_, export_->environment_.get_time() + poll_interval_);
}

void ExportSession::abandon_writes() {
  answered_writes_.splice(answered_writes_.begin(), relayed_writes_);
  answered_writes_.splice(answered_writes_.end(), held_writes_);
  while (!answered_writes_.empty()) writes_.abandon_entry(answered_writes_.front());
  release_process();
}

void ExportSession::save_state(pb::SessionState& state) const {
  state.set_access_generation(access_generation_);
  state.set_reuses_cookies(ignores_delivery_);
  if (peer_kind_) state.set_peer_kind(static_cast<uint32_t>(*peer_kind_));
  if (peer_process_) {
    const std::vector<std::string>& arguments = peer_process_->get_emulator_arguments();
    state.mutable_emulator_arguments()->Assign(arguments.begin(), arguments.end());
    state.set_is_peer_kind_final(peer_process_->is_kind_final());
  }
  for (const OvertakenWrite& write : overtaken_writes_) state.add_overtaken_write_ids(write.id);
  state.set_new_write_count(new_write_count_);
  state.set_has_deep_queue(has_deep_queue_);
  state.set_session_number(session_number_);
  state.set_opened_session_count(export_->opened_session_count_);
  for (const WriteTable::EntryList* entries : {&relayed_writes_, &answered_writes_, &held_writes_}) {
    for (const WriteTable::Entry& entry : *entries) {
      state.add_write_indexes(entry.index);
      state.add_write_opened_session_counts(entry.opened_session_count);
      if (entry.is_observed_only_by_session) state.add_session_observed_indexes(entry.index);
    }
  }
}

void ExportSession::restore_state(const pb::SessionState& state) {
  export_->opened_session_count_ = std::max(export_->opened_session_count_, state.opened_session_count()) + 1;
  if (state.session_number() != 0) session_number_ = state.session_number();
  access_generation_ = state.access_generation();
  for (const uint64_t id : state.overtaken_write_ids()) overtaken_writes_.push_back({id});
  has_deep_queue_ = state.has_deep_queue();
  // A session of an earlier release is not new either.
  new_write_count_ = state.has_new_write_count() ? state.new_write_count() : queue_depth_;
  ignores_delivery_ |= state.reuses_cookies() && !trusts_delivery();
  if (may_resend_on_other_session()) remaining_resend_time_ = kOpenSessionResendTime;
  ++reply_count_;
  may_have_held_writes_ = true;
  const std::set<uint32_t> observed_indexes(state.session_observed_indexes().begin(),
                                            state.session_observed_indexes().end());
  for (int position = 0; position < state.write_indexes_size(); ++position) {
    const uint32_t index = state.write_indexes(position);
    WriteTable::Entry* entry = writes_.adopt_entry(index);
    if (entry == nullptr) continue;
    entry->session = this;
    // Release 1.1.0 has saved no counts. Sessions resume in the order of their connects.
    entry->opened_session_count = position < state.write_opened_session_counts_size()
                                      ? state.write_opened_session_counts(position)
                                      : session_number_;
    entry->is_observed_only_by_session = observed_indexes.contains(index);
    entry->client_id = client_id_;
    entry->reply_number = reply_count_;
    answered_writes_.push_back(*entry);
    if (may_resend_on_other_session()) writes_.index_content(*entry);
  }
  update_answered_writes();
}

}  // namespace twinblock
