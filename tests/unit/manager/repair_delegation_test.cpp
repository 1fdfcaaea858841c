#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using RepairDelegationTest = MirrorFixture;

TEST_F(RepairDelegationTest, AsksAllOfManyNodesWithinSeconds) {
  constexpr int kNodeCount = 100;
  start(2);
  for (int index = 0; index < kNodeCount; ++index) add_node(fmt::format("node-{}", index));
  ASSERT_TRUE(attach(nodes[0], "EXCLUSIVE").is_ok());
  std::set<std::string> principals;
  first->update_observer = [&](const pb::TargetUpdate& update) {
    for (const pb::RepairDelegation& delegation : update.repair_delegations())
      principals.insert(delegation.principal());
  };
  first->unreachable_targets = {second->name};
  first->is_holding_repairs = true;
  simulation.run_for(10s);
  start_task(call_admin("fence_node { volume_name: 'v' node_name: 'node-0' }"));
  simulation.run_for(6s);
  EXPECT_EQ(principals.size(), kNodeCount);
}

}  // namespace
}  // namespace twinblock::manager
