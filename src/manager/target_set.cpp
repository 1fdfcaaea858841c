#include "manager/target_set.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"

namespace twinblock::manager {

void TargetSet::add_shard(std::string_view target_name, uint32_t shard_index, uint64_t incarnation) {
  shard_identities_.insert(fmt::format("{} {} {}", target_name, shard_index, incarnation));
}

uint32_t TargetSet::compute_id() const {
  const std::string identities = fmt::format("{}", fmt::join(shard_identities_, " "));
  return std::max<uint32_t>(compute_crc32c(to_bytes(identities)), 1);
}

Status TargetSet::check_request(const pb::AdminRequest& request) const {
  if (request.expected_target_set_id() == 0 || request.expected_target_set_id() == compute_id()) return {};
  return {ErrorCode::kBusy,
          "the command is not executed, because a target has started or stopped since it was issued; check "
          "`twinblock cluster status`, and issue it again if it still applies"};
}

}  // namespace twinblock::manager
