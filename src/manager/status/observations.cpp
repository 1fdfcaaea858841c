#include "manager/status/observations.h"

#include "base/address.h"
#include "base/quoted_text.h"

namespace twinblock::manager {
namespace {

// Peers report, and refused ones reconnect, about every second.
constexpr Duration kReportLifetime = 3s;
constexpr size_t kMaxTextLength = 512;
constexpr size_t kMaxManagerLinkCount = 16;
constexpr size_t kMaxManagerLinkBytes = 4096;
constexpr size_t kMaxIoFailureCount = 1 << 16;

// Cuts between UTF-8 sequences.
std::string truncate_text(const std::string& text) {
  size_t length = std::min(text.size(), kMaxTextLength);
  while (length > 0 && (static_cast<uint8_t>(text[length]) & 0xc0) == 0x80) --length;
  return text.substr(0, length);
}

bool is_excluded_as_unreachable(const Target& target, TimePoint now) {
  return now < target.excluded_until ||
         std::ranges::any_of(
             target.drives,
             [](const auto& entry) {
               return entry.second->stored->is_slow() &&
                      entry.second->stored->eviction_cause() == pb::EVICTION_CAUSE_UNREACHABLE;
             });
}

}  // namespace

void Observations::record_message(SessionId id, const pb::ControlMessage& message) {
  if (!message.has_peer_report() && !message.has_node_report()) return;
  const pb::PeerReport& report = message.peer_report();
  if (const auto node = state_.nodes.find(id); node != state_.nodes.end()) {
    for (const std::string& name : message.node_report().unreachable_targets())
      record_link_failure(name, "", node->second.name, true);
    for (const pb::LinkFailure& failure : report.link_failures())
      record_link_failure(failure.target_name(), failure.error_message(), node->second.name, true);
    for (const pb::IoFailure& failure : report.io_failures()) record_io_failure(node->second, failure);
  } else if (const auto shard = state_.shards.find(id); shard != state_.shards.end()) {
    const std::string& name = shard->second.target->get_name();
    for (const pb::LinkFailure& failure : report.link_failures())
      record_link_failure(failure.target_name(), failure.error_message(), name, false);
    std::vector<pb::ManagerLink>& links = sessions[id].manager_links;
    links.clear();
    for (const pb::ManagerLink& link : report.manager_links()) {
      if (links.size() < kMaxManagerLinkCount && link.ByteSizeLong() <= kMaxManagerLinkBytes)
        links.push_back(link);
    }
  } else {
    return;
  }
  if (!report.version().empty()) sessions[id].version = truncate_text(report.version());
}

void Observations::record_link_failure(const std::string& target_name, const std::string& error_message,
                                       const std::string& reporter_name, bool is_node) {
  if (!state_.targets.contains(target_name)) return;
  TargetLinkFailures& failures = link_failures[target_name];
  if (is_resolution_error(error_message)) {
    failures.resolution_failure = {fmt::format("{} {} reports {}", is_node ? "node" : "target", reporter_name,
                                               quote_text(truncate_text(error_message))),
                                   state_.get_time()};
  }
  if (!is_node) return;
  ObservedLinkFailure& failure = failures.nodes[reporter_name];
  failure.time = state_.get_time();
  if (!error_message.empty()) failure.error_message = truncate_text(error_message);
}

void Observations::record_io_failure(const Node& node, const pb::IoFailure& failure) {
  const std::pair key(VolumeId{failure.volume_id()}, node.name);
  if (!state_.volumes.contains(key.first) ||
      (io_failures.size() >= kMaxIoFailureCount && !io_failures.contains(key)))
    return;
  ObservedIoFailure& entry = io_failures[key];
  entry = {entry.error_count + failure.error_count(), static_cast<ErrorCode>(failure.error_code()),
           truncate_text(failure.error_message()), state_.get_time()};
}

void Observations::record_duplicate_target(const PeerIdentity& peer, const std::string& address) {
  ObservedRefusal& refusal = duplicate_targets[peer.name];
  refusal.address = address;
  refusal.time = state_.get_time();
  refusal.streak.record_failure(refusal.time);
}

void Observations::record_revoked_peer(const PeerIdentity& peer) {
  if (peer.role == Role::kTarget || is_node_role(peer.role))
    revoked_peers[{peer.role, peer.name}] = {.peer = peer, .time = state_.get_time()};
}

void Observations::remove_expired_entries() {
  const TimePoint now = state_.get_time();
  const auto is_expired = [&](const auto& entry) { return now - entry.second.time > kReportLifetime; };
  std::erase_if(sessions, [&](const auto& entry) {
    return !state_.nodes.contains(entry.first) && !state_.shards.contains(entry.first);
  });
  std::erase_if(link_failures, [&](const auto& entry) { return !state_.targets.contains(entry.first); });
  for (auto& [name, failures] : link_failures) {
    std::erase_if(failures.nodes, is_expired);
    if (failures.resolution_failure && now - failures.resolution_failure->time > kReportLifetime &&
        !is_excluded_as_unreachable(state_.targets.at(name), now))
      failures.resolution_failure.reset();
  }
  std::erase_if(io_failures, [&](const auto& entry) {
    return now - entry.second.time > kIoFailureLifetime || !state_.volumes.contains(entry.first.first);
  });
  std::erase_if(duplicate_targets, is_expired);
  std::erase_if(revoked_peers, is_expired);
}

std::string Observations::get_version(SessionId id) const {
  const auto entry = sessions.find(id);
  return entry == sessions.end() ? "" : entry->second.version;
}

Duration Observations::get_silence(const Attachment& attachment) const {
  const TimePoint contact_time =
      attachment.node != nullptr ? attachment.node->last_contact_time : attachment.last_session_contact_time;
  return state_.get_time() - std::max(contact_time, start_time_);
}

bool Observations::is_node_down(const Attachment& attachment) const {
  return get_silence(attachment) >= kNodeDownTime;
}

}  // namespace twinblock::manager
