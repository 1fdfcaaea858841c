#include "tools/cli/unknown_targets.h"

#include <fmt/format.h>

#include "config/credential_files.h"
#include "protocol/status_outage.h"
#include "server/transport/revocation_list.h"

namespace twinblock {

Status check_no_unknown_target(AdminSession& session) {
  constexpr std::string_view kTargetPrefix = "target:";
  const std::string& directory = session.get_config().local_directory;
  if (directory.empty()) return {};
  const Result<pb::ClusterStatus> status = session.fetch_status();
  // The command itself waits longer for a leader, and reports a manager that refuses to lead.
  if (!status.is_ok() || status->group_count() != 0 || has_outage(*status)) return {};
  const auto credentials = list_issued_credentials(directory);
  if (!credentials.is_ok()) return credentials.get_status();
  const std::set<uint64_t> revoked_serials = list_recorded_revocations(directory);
  std::set<std::string> names;
  for (const IssuedCredential& credential : *credentials) {
    if (credential.principal.starts_with(kTargetPrefix) && !revoked_serials.contains(credential.serial))
      names.insert(credential.principal.substr(kTargetPrefix.size()));
  }
  for (const pb::TargetStatus& target : status->targets()) names.erase(target.id());
  if (names.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "the manager has never had a volume and does not know {}, so its metadata may be lost and "
      "IO may continue; connect those targets, or revoke their credentials",
      fmt::join(names, ", "));
}

}  // namespace twinblock
