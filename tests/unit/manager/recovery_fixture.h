#pragma once

#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {

class RecoveryFixture : public MirrorFixture {
 protected:
  // Returns the message of the reply. Precondition: the manager is down.
  std::string force_recovery(const std::vector<StubTarget*>& absent_targets) {
    for (StubTarget* target : absent_targets) target->crash();
    metadata.content.clear();
    start_manager_process(0);
    simulation.run_for(10s);
    const pb::AdminReply reply = expect_admin("recover_metadata { allow_missing_targets: true }");
    simulation.run_for(10s);
    return reply.message();
  }
  void start_targets(const std::vector<StubTarget*>& absent_targets) {
    for (StubTarget* target : absent_targets) target->start();
    simulation.run_for(10s);
  }
};

}  // namespace twinblock::manager
