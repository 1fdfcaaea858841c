// A damaged map does not make a merge or salvage omit the writes of a syncing replica.
#include "unit/manager/witness_fixture.h"

namespace twinblock::manager {
namespace {

// `second` is down, and `successor` is syncing beside `first`.
class DamagedMapSourceTest : public WitnessTest {
 protected:
  void SetUp() override {
    start_copies();
    second->crash();
    simulation.run_for(3s);
    successor = &get_replica_target(1);
  }
  void report_damage(StubTarget& target) {
    target.send_heartbeat(parse_message<pb::ShardHeartbeat>(
        fmt::format("epoch_requests {{ group_id: 1 epoch: {} is_damaged: true }}", get_group().epoch())));
    simulation.run_for(3s);
  }

  StubTarget* successor = nullptr;
};

TEST_F(DamagedMapSourceTest, ConfirmedReplicaMergesOnceWithADamagedSyncingOne) {
  stop_replicas(&StubTarget::lose_power);
  first->start();
  successor->start();
  simulation.run_for(10s);
  ASSERT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  report_damage(*successor);
  ASSERT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  expect_admin("confirm_drives {}");
  simulation.run_for(3s);
  ASSERT_EQ(get_group().phase(), pb::GROUP_PHASE_MERGING);
  EXPECT_TRUE(get_group().replicas(1).has_damaged_map());
  report_damage(*successor);
  expect_serving(*first);
}

TEST_F(DamagedMapSourceTest, SalvageAfterAnInterruptedMapRepairNeedsTheProofOfAnInterval) {
  for (const StubTarget& target : targets) {
    if (&target != first && &target != successor) ASSERT_TRUE(change_target(target.name, "DRAIN").is_ok());
  }
  successor->lose_power();
  successor->start();
  simulation.run_for(10s);
  second->start();
  simulation.run_for(3s);
  report_damage(*first);
  ASSERT_TRUE(get_group().is_automatic_salvage());
  first->crash();
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_UNPROVEN_REPLICA);
  expect_admin("confirm_drives {}");
  EXPECT_EQ(get_lasting_wait(), pb::WAIT_CAUSE_NO_CURRENT_COPY);
}

}  // namespace
}  // namespace twinblock::manager
