#include "protocol/release_support.h"

#include "base/ids.h"
#include "base/version.h"
#include "protocol/control_channel.h"

namespace twinblock {
namespace {

Status make_unsupported_release_error(std::string_view role_name) {
  return make_error(ErrorCode::kUnsupportedVersion, "the {} {}", role_name, kUnsupportedReleaseText);
}

bool is_previous_release(uint32_t protocol_version) { return protocol_version == kMinControlProtocolVersion; }

Status check_hello(const pb::Hello& hello) {
  if (hello.protocol_version() > kMaxControlProtocolVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "control protocol version {} is not supported; this manager supports versions {} to {}",
                      hello.protocol_version(), kMinControlProtocolVersion, kMaxControlProtocolVersion);
  }
  if (std::max(hello.protocol_version(), hello.maximum_protocol_version()) < kMinControlProtocolVersion)
    return make_unsupported_release_error("connecting process");
  return {};
}

}  // namespace

Status check_peer_release(const pb::ControlMessage& message) {
  if (message.has_hello()) return check_hello(message.hello());
  // Commit 7ba0b0d has the protocol version of release 1.1.0, but lacks these capabilities.
  if (message.has_register_shard() && !message.register_shard().supports_fence_history())
    return make_unsupported_release_error("target");
  if (message.has_register_node() && !message.register_node().accepts_repair_delegations())
    return make_unsupported_release_error("node");
  return {};
}

Status check_target_release(std::string_view target_name, const pb::RegisterShard& registration,
                            FeatureLevel cluster_level) {
  if (cluster_level <= FeatureLevel::kLevel2 ||
      registration.supported_feature_level() >= to_integer(cluster_level))
    return {};
  return make_error(
      ErrorCode::kUnsupportedVersion,
      "the cluster is at feature level {}, which the release of target {} lacks; upgrade or stop it",
      to_integer(cluster_level), target_name);
}

Status check_manager_release(std::string_view version, uint32_t protocol_version,
                             FeatureLevel cluster_level) {
  // The Leadership of commit 7ba0b0d differs only in this text.
  if (is_previous_release(protocol_version) && version == "1.0.0")
    return make_unsupported_release_error("manager");
  // A manager's highest protocol version equals its highest feature level.
  static_assert(kMaxControlProtocolVersion == to_integer(kHighestFeatureLevel));
  if (protocol_version < kMinControlProtocolVersion || protocol_version >= to_integer(cluster_level))
    return {};
  // It refuses the cluster's metadata, but could lead after a recovery from a backup or an empty store.
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the cluster is at feature level {}, which the manager's release {} lacks; upgrade it",
                    to_integer(cluster_level), version);
}

Status check_leader_support(const pb::AdminRequest& request, uint32_t protocol_version) {
  // Its salvage and its metadata recovery destroy copies that this release keeps.
  const bool needs_current_leader = request.has_salvage_volume() || request.has_recover_metadata() ||
                                    request.has_bootstrap_cluster() || request.has_delete_diverged_replicas();
  if (!needs_current_leader || !is_previous_release(protocol_version)) return {};
  return make_error(
      ErrorCode::kUnsupportedVersion,
      "the leading manager runs release 1.1.0; upgrade the managers before this command{}",
      request.has_first_sent_after_sequence() ? " (the previous leader may have applied it)" : "");
}

}  // namespace twinblock
