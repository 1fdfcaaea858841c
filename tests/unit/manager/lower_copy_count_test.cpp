// A lower copy count must not remove the only replica that has some blocks.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class LowerCopyCountTest : public MirrorFixture {
 protected:
  void start_with_three_copies() {
    start(3);
    expect_admin("update_volume { name: 'v' copy_count: 3 }");
    simulation.run_for(1s);
    ASSERT_TRUE(complete_copies());
    ASSERT_EQ(get_group().replicas_size(), 3);
  }
  void start_with_omitted_data() {
    start_with_three_copies();
    for (StubTarget* target : {first, second})
      target->drives[0].omitted_data_group_ids = {get_group().group_id()};
    simulation.run_for(1s);
  }
  size_t count_stored_replicas() {
    size_t replica_count = 0;
    for (const StubTarget& target : targets) replica_count += target.count_replicas();
    return replica_count;
  }
};

TEST_F(LowerCopyCountTest, WaitsUntilNoReplicaLacksData) {
  start_with_omitted_data();
  expect_admin("update_volume { name: 'v' copy_count: 2 }");
  simulation.run_for(30s);
  EXPECT_EQ(count_stored_replicas(), 3);
  for (StubTarget* target : {first, second}) target->drives[0].omitted_data_group_ids.clear();
  simulation.run_for(2s);
  EXPECT_EQ(count_stored_replicas(), 2);
}

TEST_F(LowerCopyCountTest, WaitsUntilNoBlockIsLost) {
  start_with_three_copies();
  pb::UnreadableBlocks report;
  report.set_group_id(get_group().group_id());
  report.set_block_count(1);
  for (StubTarget& target : targets) target.drives[0].lost_blocks = {report};
  simulation.run_for(1s);
  expect_admin("update_volume { name: 'v' copy_count: 2 }");
  simulation.run_for(30s);
  EXPECT_EQ(count_stored_replicas(), 3);
  for (StubTarget& target : targets) target.drives[0].lost_blocks.clear();
  simulation.run_for(2s);
  EXPECT_EQ(count_stored_replicas(), 2);
}

TEST_F(LowerCopyCountTest, KeepsTheReplicaOfAnAbsentHolder) {
  start_with_omitted_data();
  StubTarget& holder = get_replica_target(2);
  holder.crash();
  simulation.run_for(2s);
  expect_admin("update_volume { name: 'v' copy_count: 2 }");
  simulation.run_for(30s);
  holder.start();
  simulation.run_for(30s);
  EXPECT_EQ(holder.count_replicas(), 1);
}

}  // namespace
}  // namespace twinblock::manager
