// A target that the manager cannot reach keeps accepting a revoked credential.
#pragma once

#include <fmt/format.h>

#include "base/status.h"
#include "protocol/admin.pb.h"
#include "protocol/status_states.h"

namespace twinblock {

// Returns the targets that lack a revocation which was stored before `status`. Fails if they may be all
// replicas of a group, which then keeps serving the revoked credential.
inline Result<std::vector<std::string>> list_targets_without_revocation(const pb::ClusterStatus& status) {
  std::vector<std::string> names;
  for (const pb::TargetStatus& target : status.targets()) {
    if (parse_target_state(target.state()) == TargetState::kDown) names.push_back(target.id());
  }
  if (names.size() < 2 || status.unavailable_group_count() == 0) return names;
  return make_error(ErrorCode::kUnavailable,
                    "the revocation is stored, but the credential stays valid on {}, which may serve IO, "
                    "until the manager reaches them",
                    fmt::join(names, ", "));
}

}  // namespace twinblock
