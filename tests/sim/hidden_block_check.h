#pragma once

#include "sim/damage_log.h"

namespace twinblock::sim {

// E5: a rejoin frees nothing. An unsettled block stays on its drive until a write or an in_sync replica
// replaces it.
class HiddenBlockCheck {
 public:
  HiddenBlockCheck(RunContext& context, DamageLog& damage) : context_(context), damage_(damage) {}

  // Call it for each new epoch, before its replicas receive the activation.
  void inspect_record(const pb::GroupRecord& record);

 private:
  struct HiddenBlock {
    BlockRange block;
    Version min_version;  // Its own, or the lower one of its source.
  };

  struct Rejoin {
    uint32_t join_epoch = 0;
    std::vector<HiddenBlock> blocks;
  };

  std::vector<HiddenBlock> list_hidden_blocks(const pb::GroupRecord& record, const pb::Replica& replica);
  void check_rejoins(const pb::GroupRecord& record);

  RunContext& context_;
  DamageLog& damage_;
  std::map<std::pair<uint32_t, std::string>, Rejoin> rejoins_;  // By group id and drive.
};

}  // namespace twinblock::sim
