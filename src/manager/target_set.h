// Binds a command to the target processes that ran when it was issued. A confirmation or a salvage states
// something about one outage, and its first transmission can be delayed or lost until the next.
#pragma once

#include <set>
#include <string>

#include "base/status.h"
#include "protocol/admin.pb.h"

namespace twinblock::manager {

class TargetSet {
 public:
  void add_shard(std::string_view target_name, uint32_t shard_index, uint64_t incarnation);
  // Nonzero, and equal on every manager to which the same shards have registered.
  uint32_t compute_id() const;
  // Fails with kBusy if `request` expects another id.
  Status check_request(const pb::AdminRequest& request) const;

 private:
  std::set<std::string> shard_identities_;
};

}  // namespace twinblock::manager
