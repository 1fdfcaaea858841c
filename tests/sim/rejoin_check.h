#pragma once

#include "sim/damage_log.h"

namespace twinblock::sim {

// R8: a rejoin must not replace a usable, intact block with the damaged version of its source.
class RejoinCheck {
 public:
  RejoinCheck(RunContext& context, DamageLog& damage) : context_(context), damage_(damage) {}

  // Call it for each new epoch, before its replicas receive the activation.
  void inspect_record(const pb::GroupRecord& record);

 private:
  // The state of one block before the rejoin.
  struct BlockPair {
    BlockRange block;
    BlockRun intact;
    BlockRun damaged;
  };
  struct Rejoin {
    uint32_t join_epoch = 0;
    pb::Replica source;
    std::vector<BlockPair> pairs;
  };

  Rejoin describe_rejoin(const pb::GroupRecord& record, const pb::Replica& replica);
  bool must_keep_block(const pb::Replica& replica, const BlockPair& pair);
  void check_rejoin(const pb::GroupRecord& record, const pb::Replica& replica, const Rejoin& rejoin);

  RunContext& context_;
  DamageLog& damage_;
  std::map<std::pair<uint32_t, std::string>, Rejoin> rejoins_;  // By group id and drive.
};

}  // namespace twinblock::sim
