// R5. An install without its activation was either never activated, or its drive was restored to before the
// activation. IO needs the activation on every member (C1), so one member that provably lacks it decides
// that.
#pragma once

#include "manager/metadata/recovery_evidence.h"

namespace twinblock::manager {

class UnusedInstalls {
 public:
  explicit UnusedInstalls(const ShardInventories& shards);

  // Whether no reported install after `record`, the newest active one of its group, has answered any IO.
  bool contains_all_after(const pb::GroupRecord& record) const;

 private:
  struct Install {
    std::set<std::string> member_uuids;
    bool has_witness = false;  // A drive that reports it has lost nothing since.
  };

  std::map<uint32_t, std::map<uint32_t, Install>> installs_;  // By group id and epoch.
  // By group id and epoch: the members that have lost nothing since that epoch, and have activated no later
  // one.
  std::set<std::tuple<uint32_t, uint32_t, std::string>> witnessed_members_;
};

}  // namespace twinblock::manager
