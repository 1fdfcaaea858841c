// F3: a supervisor or a reboot can delete all files of a daemon while its NBD clients try to reconnect. So
// the manager keeps, for each node name, socket path and state, the restrictions of NBD names that a crash
// would leave. A daemon adopts those of the other states whose daemons do not run, and replaces their
// records. Containers can share the name and the path, so the adopter may be the wrong one. Each later daemon
// therefore also takes what a running one has adopted.
//
// A metadata recovery loses the records. From then on, a daemon keeps one even without restrictions, with the
// id of that recovery. A new state that finds none with that id has unknown clients (unknown_clients.h).
#pragma once

#include "client/control/client_node.h"
#include "frontend/daemon/daemon_platform.h"
#include "frontend/daemon/remote_restrictions.h"
#include "io/task_scope.h"

namespace twinblock {

class RestrictionBackup {
 public:
  static constexpr Duration kCallTimeout = 30s;

  // It must merge the restrictions of its argument into the daemon's state, and save that.
  using AdoptCallback = std::function<Status(const pb::DaemonState&)>;

  // With `discards_stored_record`, it adopts nothing.
  RestrictionBackup(Environment& environment, DaemonPlatform& platform, ClientNode& node,
                    const std::string& nbd_socket_path, bool discards_stored_record, AdoptCallback adopt);
  RestrictionBackup(const RestrictionBackup&) = delete;
  ~RestrictionBackup() { node_.set_new_leader_callback({}); }

  // As in pb::DaemonState.
  bool may_lack_restrictions() const { return may_lack_restrictions_; }
  void set_may_lack_restrictions(bool may_lack) {
    may_lack_restrictions_ = may_lack && !discards_stored_record_;
  }
  // Call it with each saved state. The manager is updated in the background.
  void update_state(const pb::DaemonState& state);
  // Whether the manager has the last state, or can keep none.
  bool is_current() const { return !is_required_ || is_unsupported_ || has_stored_record(); }
  // Precondition: update_state() was called.
  // Completes once the stored restrictions are adopted, and the manager has that state or a later one.
  Task<Status> synchronize(Duration timeout);

 private:
  struct Content {
    uint64_t state_id = 0;
    RestrictionTable restrictions;
    std::vector<uint64_t> attachment_ids;
    uint64_t recovery_id = 0;

    bool is_empty() const { return restrictions.empty() && recovery_id == 0; }
    bool operator==(const Content&) const = default;
  };

  uint64_t get_key() const { return (content_.state_id & ~uint64_t{UINT32_MAX}) | socket_checksum_; }
  bool has_stored_record() const { return is_loaded_ && stored_content_ == content_; }
  void start_updates();
  Task<> run_updates();
  Task<Status> load_record();
  Status adopt_record(const pb::RelatedNodeRecord& record);
  Status check_for_lost_record(const pb::NodeRecordReply& reply);
  Task<Status> store_record();

  Environment& environment_;
  DaemonPlatform& platform_;
  ClientNode& node_;
  uint32_t socket_checksum_;
  bool discards_stored_record_;
  AdoptCallback adopt_;
  Content content_;
  std::optional<Content> stored_content_;
  std::vector<pb::RelatedNodeRecord> replaced_records_;  // The next store removes them.
  uint64_t started_store_count_ = 0;
  uint64_t last_successful_store_ = 0;
  bool is_required_ = discards_stored_record_;  // A daemon without NBD exports sends no request.
  bool may_lack_restrictions_ = false;
  bool is_loaded_ = false;
  bool is_unsupported_ = false;
  Status last_status_;
  WaitQueue completions_{environment_};
  TaskScope updates_{environment_};
};

}  // namespace twinblock
