#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/transport/target_connection.h"
#include "protocol/node_control.pb.h"
#include "protocol/peer_report.pb.h"
#include "protocol/topology.pb.h"

namespace twinblock {

enum class DialPolicy : uint8_t {
  kEager,     // Every shard that a group record names is connected, so that no IO waits for a handshake.
  kOnDemand,  // Only while a request waits.
};

// The target connections of one node. Its periodic work is proportional to the busy connections only.
class ConnectionPool {
 public:
  ConnectionPool(Environment& environment, Network& network, DialPolicy dial_policy)
      : environment_(environment), network_(network), dial_policy_(dial_policy) {}

  // The connection stays valid while it has replicas.
  TargetConnection& get_connection(const std::string& target_name, const std::string& address);
  // Connects to an entry of TopologyDelta.announced_shards.
  void dial_announced_shard(const pb::Replica& shard);
  // Moves the announced shards whose attempt has ended to `report`.
  void report_dialed_shards(pb::NodeReport& report);
  void run_tick();
  void flush_settles();
  // The manager's connection had to be opened again, so the network has probably dropped the others too.
  void allow_mass_redial();
  // Called when a new connection works while established ones do not.
  void set_dead_connection_callback(std::function<void()> callback) {
    dead_connection_callback_ = std::move(callback);
  }
  // Closes and refuses the connections to targets with these certificates.
  void update_revoked_serials(const pb::CredentialRevocations& revocations);

  bool has_newly_silent_connection() const {
    return std::ranges::any_of(busy_connections_, &TargetConnection::is_newly_silent);
  }
  // Targets that have left requests unanswered for over a second. Sorted and distinct.
  std::vector<std::string> list_unreachable_targets() const;
  // Adds the error of each connection to those targets.
  void add_link_failures(pb::PeerReport& report) const;
  size_t get_connection_count() const { return connections_.size(); }
  const std::map<std::string, uint64_t>& get_attempt_counts() const { return attempt_counts_; }
  // T8: when a target last sent a busy notice.
  const TimePoint& get_busy_time() const { return busy_time_; }
  LinkScheduler& get_link_scheduler() { return link_scheduler_; }
  // The data of the running requests of up to kMaxLatencyClassBytes, over all attachments.
  int64_t& get_small_request_bytes() { return small_request_bytes_; }

  // For TargetConnection.
  void record_busy_notice() { busy_time_ = environment_.get_time(); }
  Environment& get_environment() const { return environment_; }
  Task<Result<std::unique_ptr<Stream>>> connect(const std::string& target_name, const std::string& address,
                                                TimePoint deadline);
  DialPolicy get_dial_policy() const { return dial_policy_; }
  bool is_revoked(const PeerIdentity& peer) const {
    return revoked_serials_.contains(peer.certificate_serial);
  }
  void add_busy_connection(TargetConnection& connection) { busy_connections_.push_back(connection); }
  void add_settling_connection(TargetConnection& connection) { settling_connections_.push_back(connection); }
  // On a full drive the outstanding writes may wait for the settles, so that no next request would carry
  // them.
  void schedule_settle_flush();
  // Returns whether a silent connection may be replaced now.
  bool claim_redial();
  void request_expiry_checks() { needs_expiry_checks_ = true; }

 private:
  void check_liveness();
  void flush_settles_behind_calls();
  const TargetConnection* choose_trial_connection();
  Task<> run_trial(std::string target_name, std::string address);

  Environment& environment_;
  Network& network_;
  DialPolicy dial_policy_;
  TaggedList<TargetConnection, BusyConnectionTag> busy_connections_;
  TaggedList<TargetConnection, SettlingConnectionTag> settling_connections_;
  bool needs_expiry_checks_ = false;
  TimePoint busy_time_ = TimePoint::min();
  int64_t small_request_bytes_ = 0;
  uint64_t tick_count_ = 0;
  uint64_t next_redial_tick_ = 0;
  uint64_t mass_redial_end_tick_ = 0;
  uint64_t next_trial_tick_ = 0;
  uint64_t trial_count_ = 0;
  bool has_failed_trial_ = false;  // Since the last one that succeeded, or the last time without silence.
  bool is_checking_liveness_ = false;
  uint64_t dead_connection_tick_ = 0;
  std::vector<pb::Replica> announced_shards_;
  LinkScheduler link_scheduler_{environment_};
  std::function<void()> dead_connection_callback_;
  std::set<uint64_t> revoked_serials_;
  std::map<std::string, uint64_t> attempt_counts_;
  std::map<std::pair<std::string, std::string>, TargetConnection> connections_;
  Callback settle_callback_{[this] { flush_settles_behind_calls(); }};
  Timer settle_timer_{settle_callback_};
  TaskScope trial_task_{environment_};
};

}  // namespace twinblock
