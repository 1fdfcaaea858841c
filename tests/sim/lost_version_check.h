#pragma once

#include "sim/damage_log.h"

namespace twinblock::sim {

// R12: a salvage destroys nothing. While a block is lost, each in_sync replica has every version of it that
// was intact on a source of the salvage.
class LostVersionCheck {
 public:
  LostVersionCheck(RunContext& context, DamageLog& damage) : context_(context), damage_(damage) {}

  // Call it for each new epoch, before its replicas receive the activation, and after each damage.
  void inspect_record(const pb::GroupRecord& record);

 private:
  struct Salvage {
    uint32_t epoch = 0;
    size_t damage_count = 0;
    std::map<BlockRange, std::set<Version>> versions;
  };

  Salvage describe_salvage(const pb::GroupRecord& record);
  void check_replica(const pb::Replica& replica, Salvage& salvage);

  RunContext& context_;
  DamageLog& damage_;
  std::map<uint32_t, Salvage> salvages_;  // The last one, by group id.
};

}  // namespace twinblock::sim
