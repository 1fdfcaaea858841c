// Which earlier releases can run in one cluster with this one: 1.1.0, whose managers and targets must be gone
// at feature level 3, 1.2.0, whose managers and targets must be gone at level 4, and 1.3.0, likewise at
// level 5.
#pragma once

#include "base/status.h"
#include "protocol/control.pb.h"
#include "protocol/feature_level.h"

namespace twinblock {

// All of these fail with kUnsupportedVersion and a message that names the upgrade step.

// For each message that a manager receives.
Status check_peer_release(const pb::ControlMessage& message);
Status check_target_release(std::string_view target_name, const pb::RegisterShard& registration,
                            FeatureLevel cluster_level);
// The first two arguments are from the manager's Leadership.
Status check_manager_release(std::string_view version, uint32_t protocol_version, FeatureLevel cluster_level);
// Refuses a request whose meaning the leader would change.
Status check_leader_support(const pb::AdminRequest& request, uint32_t protocol_version);

}  // namespace twinblock
