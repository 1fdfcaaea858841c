#pragma once

#include "frontend/export.h"
#include "frontend/resend/peer_process.h"
#include "protocol/frontend.pb.h"

namespace twinblock {

// One ordered channel of replies from an export: an NBD connection, an NVMe IO queue or a ublk queue.
//
// It keeps the record of each answered write until there is evidence that the client has the reply (F5). A
// client takes replies in order, so evidence for one covers all earlier ones. When the session ends, the
// remaining writes are abandoned: the client may send them again.
class ExportSession : public AutoUnlinkHook {
 public:
  class Transport {
   public:
    virtual ~Transport() = default;
    // Whether all replies have left the kernel's buffers at the client. It may take system calls.
    virtual bool has_delivered_replies() const = 0;
    // A byte stream can also tell how far its client has read: all but at most this many of the sent bytes.
    virtual std::optional<size_t> get_undelivered_bytes() const {
      return has_delivered_replies() ? std::optional<size_t>(0) : std::nullopt;
    }
    virtual uint64_t get_sent_bytes() const { return 0; }
    // The volume's state has changed, so update_access() may return true.
    virtual void check_access() = 0;
    // Whether the client has closed it without a disconnect request. It may take a system call.
    virtual bool has_lost_client() const { return false; }
    // Ends the session now in that case.
    virtual void close_if_lost() {}
    // Notes that the input so far has arrived while the export had had `opened_session_count` sessions.
    virtual void mark_early_input(uint64_t /*opened_session_count*/) {}
    // Whether it has yet to parse input that arrived before session `session_number` opened.
    virtual bool poll_early_input(uint64_t /*session_number*/) { return false; }
    // That count for the command which is starting, if it is such input.
    virtual std::optional<uint64_t> get_early_session_count() const { return std::nullopt; }
    // G5: a request has timed out.
    virtual void report_timeout() {}
    // The part of its timeout that the request which is starting has spent unread.
    virtual Duration get_wait_time() const { return {}; }
    // Whether the client has ended the session, and can receive no reply. It may take a system call.
    virtual bool has_client_hung_up() const { return false; }
  };

  // Linux and QEMU resend within this much active time on a new session, or on one that was already open.
  // Linux NBD does the latter at its request timeout, by default 30 s.
  static constexpr Duration kNewSessionResendTime = 5s;
  static constexpr Duration kOpenSessionResendTime = 60s;
  // A relay reads replies ahead of its client, which may have this many requests outstanding.
  static constexpr uint32_t kMaxRelayedQueueDepth = 16384;
  static constexpr Duration kRelayedCloseDelay = 1s;

  // The client has at most `queue_depth` requests outstanding. Its sessions have the same `client_id`, or 0.
  ExportSession(std::shared_ptr<Export> exported, Transport& transport, WriteRecord::Protocol protocol,
                uint32_t queue_depth, uint32_t client_id = 0);
  ExportSession(const ExportSession&) = delete;
  // Precondition: it has no ExportRequest.
  ~ExportSession() { abandon_writes(); }

  Export& get_export() const { return *export_; }
  WriteRecord::Protocol get_protocol() const { return protocol_; }
  uint32_t get_client_id() const { return client_id_; }
  uint32_t get_queue_depth() const { return queue_depth_; }
  Transport& get_transport() const { return transport_; }
  // Returns whether a reservation has aborted the node's writes since the last call. The caller must then
  // abort the commands that have arrived but have no ExportRequest yet.
  bool update_access();

  // The client has all replies so far, or has stated that it will resend nothing.
  void confirm_all_replies() { confirm_replies(reply_count_); }
  // The transport has delivered all replies so far.
  void confirm_delivered_replies() {
    if (!ignores_delivery_) confirm_all_replies();
  }
  // The peer has stated that it ends the session.
  void record_disconnect();
  void set_peer_kind(PeerKind kind) {
    peer_kind_ = kind;
    ignores_delivery_ = may_be_relay();
    if (may_be_relay()) std::ignore = export_->record_relay();  // Each write repeats it.
  }
  bool may_be_relay() const { return peer_kind_ && !trusts_delivery(); }
  void set_peer_process(const PeerProcess& process);
  // The client has had more than `queue_depth` requests outstanding.
  void record_deep_queue() { has_deep_queue_ = true; }
  // F5: an original can wait unparsed on a connection that this session replaces. A new session calls the
  // first function once its peer is known, and starts no command while the second returns true.
  void mark_replaced_input();
  bool poll_replaced_input();
  // Whether the commands show that they come from Linux, whatever lies in between.
  void set_linux_client(bool is_linux) { has_linux_client_ = is_linux; }
  // F3: whether a client may hold writes although the peer has ended the session with none outstanding.
  bool may_have_interrupted_client(bool has_disconnected) const;
  // Confirms the replies that the transport has delivered.
  void poll_delivery();
  // The same at the end of the session. It marks the delivered replies that it cannot confirm.
  void poll_final_delivery();
  void abandon_writes();
  // F5: a client closes a connection before it resends, so a relay forwards that close just after a late
  // original. Fails if it follows within kRelayedCloseDelay. No session that is open now then causes a wait.
  Task<Status> wait_for_relayed_close();

  // For a planned restart. The next process has the same write table, in which these writes are abandoned.
  void save_state(pb::SessionState& state) const;
  void restore_state(const pb::SessionState& state);

 private:
  friend class ResendDetector;

  struct Reply {
    uint64_t tag = 0;
    uint64_t number = 0;
  };
  struct OvertakenWrite {
    uint64_t id = 0;
    uint64_t session_number = 0;  // Of the possible resend. 0 after a planned restart.
  };
  static constexpr int kReplyIndexBits = 9;

  // The reader is known to be the client. Linux's nbd driver reuses a cookie now and then, by chance.
  bool trusts_delivery() const { return peer_kind_ && is_direct_client(*peer_kind_); }
  bool has_resend_window() const {
    return has_linux_client_ || !peer_kind_ || resends_within_window(*peer_kind_);
  }
  bool has_resend_timeout() const {
    return has_linux_client_ || peer_kind_.value_or(PeerKind::kLinux) == PeerKind::kLinux;
  }
  // Whether the client is the ublk device or nbd-device of the export, which has at most one.
  bool is_device() const { return !peer_kind_ || (peer_process_ && peer_process_->is_own_process()); }
  bool is_shared_by_clients() const { return peer_kind_ == PeerKind::kSharedNbdkit; }
  bool is_delivery_evidence() const;
  // Call it before each write.
  void update_peer_kind();
  void update_answered_writes();
  void release_process();
  bool may_resend_on_other_session() const;
  // Whether the client of `other` may have reconnected as this session, and left that one open.
  bool may_replace(const ExportSession& other) const;
  // Whether `write` may be on such a half-open connection. A later command on that connection proves nothing,
  // because a relay may have delayed it.
  bool may_follow_half_open(const WriteTable::Entry& write) const {
    return write.opened_session_count < session_number_ && may_replace(*write.session);
  }
  std::vector<ExportSession*> list_replaced_sessions() const;
  // F5: a relay can forward an original after its resend. So a first write of this session that repeats no
  // record may be that resend, and an equal one of an earlier relayed session its original.
  void record_new_write(uint64_t write_id);
  bool may_be_overtaken(uint64_t write_id) const {
    return std::ranges::find(overtaken_writes_, write_id, &OvertakenWrite::id) != overtaken_writes_.end();
  }
  bool has_finished_resending(const WriteRecord& record) const;
  // Whether the latest command can be a resend that an equal write has overtaken.
  bool may_be_resending() const;
  bool has_new_abandoned_writes() const;
  void advance_resend_window();
  // For a client that resends more than a queue of requests.
  void extend_resend_window() { remaining_resend_count_ = queue_depth_ + 1; }
  Reply& get_last_reply(uint64_t tag);
  void record_command(uint64_t tag);
  void record_reply(uint64_t tag, WriteTable::EntryList& writes);
  void confirm_replies(uint64_t last_reply_number);
  void confirm_replies_beyond_queue();
  // A command that the previous process has held now has `record`, and needs none that matches any data.
  void remove_held_write(const WriteRecord& record);
  void retain_relayed_write(WriteTable::Entry& entry);
  void remove_writes(WriteTable::EntryList& entries, uint64_t last_reply_number);
  void record_reply_ends();
  WriteTable::Entries list_delivered_writes();
  void schedule_poll();
  void run_scheduled_poll();

  std::shared_ptr<Export> export_;
  WriteTable& writes_ = export_->get_resend_records().get_table();
  Transport& transport_;
  WriteRecord::Protocol protocol_;
  uint32_t queue_depth_;
  uint32_t client_id_;
  uint32_t access_generation_;
  bool was_preempted_ = export_->attachment_->is_preempted();
  uint64_t session_number_ = ++export_->opened_session_count_;
  uint64_t reply_count_ = 0;
  uint64_t delivered_bytes_ = 0;  // A lower bound.
  uint64_t new_write_count_ = 0;
  std::deque<OvertakenWrite> overtaken_writes_;
  uint64_t outlived_session_count_ = 0;  // The export's sessions up to this one have not replaced it.
  TimePoint open_time_ = export_->environment_.get_time();
  bool may_have_replaced_input_ = true;
  bool has_replaced_session_ = false;
  WriteTable::EntryList answered_writes_;  // In the order of their replies.
  WriteTable::EntryList relayed_writes_;   // Earlier ones, whose replies a relay may still hold.
  WriteTable::EntryList held_writes_;  // Their commands have arrived, and this session will not start them.
  // The resend window is open until both are used up.
  Duration remaining_resend_time_ = kNewSessionResendTime;
  uint32_t remaining_resend_count_ = queue_depth_ + 1;
  TimePoint last_command_time_ = export_->environment_.get_time();  // Updated only within the window.
  uint64_t abandon_sequence_ = writes_.get_abandon_sequence();
  // Also set once an NBD client has reused a cookie, because it then confirms its own replies.
  bool ignores_delivery_ = false;
  std::optional<PeerKind> peer_kind_;  // Empty if the transport is no socket of the kernel.
  std::optional<PeerProcess> peer_process_;
  int process_id_ = 0;  // For WriteTable::Entry.
  bool has_linux_client_ = false;
  bool has_deep_queue_ = false;
  bool may_have_held_writes_ = false;  // Of the previous process, in answered_writes_.
  // By a hash of the tag. A collision only delays a confirmation.
  std::vector<Reply> last_replies_{size_t{1} << kReplyIndexBits};
  bool has_unpolled_discard_ = false;
  Duration poll_interval_{};
  Callback poll_callback_{[this] { run_scheduled_poll(); }};
  Timer poll_timer_{poll_callback_};
};

}  // namespace twinblock
