// What peers have reported recently, and which of them the leader refuses. Only the status reads this, so no
// report can change an epoch, a fence or a placement.
#pragma once

#include <map>
#include <string>

#include "base/failure_streak.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

constexpr Duration kNodeDownTime = 5s;
constexpr Duration kIoFailureLifetime = 60s;

struct ObservedLinkFailure {
  std::string error_message;
  TimePoint time;
};

// The peers that cannot reach one target.
struct TargetLinkFailures {
  std::map<std::string, ObservedLinkFailure> nodes;
  // The last failed lookup of its host. Kept while the target is excluded, because no peer dials it then.
  std::optional<ObservedLinkFailure> resolution_failure;
};

struct ObservedIoFailure {
  uint64_t error_count = 0;  // Since the last pause of kIoFailureLifetime.
  ErrorCode error_code{};
  std::string error_message;
  TimePoint time;
};

struct ObservedRefusal {
  PeerIdentity peer;
  std::string address;  // Of a duplicate target.
  FailureStreak streak;
  TimePoint time;
};

struct ObservedSession {
  std::string version;
  std::vector<pb::ManagerLink> manager_links;
};

class Observations {
 public:
  explicit Observations(const ClusterState& state) : state_(state) {}

  // Ignores a session that has not registered.
  void record_message(SessionId id, const pb::ControlMessage& message);
  void record_duplicate_target(const PeerIdentity& peer, const std::string& address);
  void record_revoked_peer(const PeerIdentity& peer);
  // Call every second.
  void remove_expired_entries();

  // Precondition: the session has registered.
  std::string get_version(SessionId id) const;
  // How long the node of the attachment has not been heard, in this term.
  Duration get_silence(const Attachment& attachment) const;
  bool is_node_down(const Attachment& attachment) const;

  std::map<SessionId, ObservedSession> sessions;
  std::map<std::string, TargetLinkFailures> link_failures;                    // By target name.
  std::map<std::pair<VolumeId, std::string>, ObservedIoFailure> io_failures;  // By volume and node name.
  std::map<std::string, ObservedRefusal> duplicate_targets;                   // By name.
  std::map<std::pair<Role, std::string>, ObservedRefusal> revoked_peers;

 private:
  void record_link_failure(const std::string& target_name, const std::string& error_message,
                           const std::string& reporter_name, bool is_node);
  void record_io_failure(const Node& node, const pb::IoFailure& failure);

  const ClusterState& state_;
  TimePoint start_time_ = state_.get_time();
};

}  // namespace twinblock::manager
