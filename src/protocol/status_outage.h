#pragma once

#include <algorithm>

#include "protocol/admin.pb.h"
#include "protocol/status_states.h"

namespace twinblock {

// Whether the health is `unavailable` for another reason than single unreadable blocks.
inline bool has_outage(const pb::ClusterStatus& status) {
  const auto has_problem = [&](pb::ProblemCause cause) {
    return std::ranges::count(status.problems(), cause, &pb::Problem::cause) > 0;
  };
  if (parse_health(status.health()) != Health::kUnavailable) return false;
  return !(has_problem(pb::PROBLEM_CAUSE_LOST_BLOCKS) || has_problem(pb::PROBLEM_CAUSE_TORN_BLOCKS)) ||
         status.unavailable_group_count() > 0 || has_problem(pb::PROBLEM_CAUSE_NO_QUORUM) ||
         has_problem(pb::PROBLEM_CAUSE_CLUSTER_STOPPED);
}

}  // namespace twinblock
