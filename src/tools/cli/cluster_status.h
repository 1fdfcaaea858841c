#pragma once

#include <functional>
#include <optional>

#include "tools/cli/admin_session.h"

namespace twinblock {

// Describes why the condition does not hold. Empty if it holds.
using StatusCondition = std::function<std::string(const pb::ClusterStatus&)>;

// Polls the status, with a progress bar, until `describe_unmet_condition` returns an empty string. A timeout
// of zero or less polls once; std::nullopt never times out.
Status wait_for_status(AdminSession& session, const std::string& label, std::optional<Duration> timeout,
                       const StatusCondition& describe_unmet_condition);
Status wait_until_healthy(AdminSession& session, std::optional<Duration> timeout);

std::string describe_rebuild(const pb::RebuildStatus& rebuild);
std::string describe_health(const pb::ClusterStatus& status);
// Returns null if the cluster has no such target.
const pb::TargetStatus* find_target_status(const pb::ClusterStatus& status, const std::string& name);

struct ManagerProbe {
  std::string address;
  std::string name;  // Empty if the manager did not answer.
};
// Connects to each configured manager.
std::vector<ManagerProbe> probe_managers(AdminSession& session);

// Adds --timeout SECONDS.
void add_timeout_option(CLI::App& command, std::optional<Duration>& timeout);

}  // namespace twinblock
