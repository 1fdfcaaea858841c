// R5: a metadata recovery keeps what the drives of a degraded group prove in a salvage.
#include "protocol/group_record.h"
#include "unit/manager/recovery_fixture.h"

namespace twinblock::manager {
namespace {

class RecoveredSalvageTest : public RecoveryFixture {
 protected:
  void stop_first_replica(int target_count) {
    start(target_count);
    second->unsettled_ranges.emplace_back().set_block_count(7);
    first->crash();
    simulation.run_for(5s);
  }
  pb::GroupRecord start_salvage() {
    start_task(call_admin("salvage_volume { name: 'v' }"));
    simulation.run_for(1s);
    EXPECT_EQ(get_group().phase(), pb::GROUP_PHASE_SALVAGING);
    return get_group();
  }
  uint32_t get_complete_epoch(const pb::GroupRecord& record) const {
    const pb::Replica* replica = find_replica(record, first->drives[0].uuid);
    return replica == nullptr ? 0 : replica->salvage_source().complete_through_epoch();
  }
};

TEST_F(RecoveredSalvageTest, RejoiningReplicaStaysACompleteSource) {
  stop_first_replica(5);
  start_targets({first});
  crash_manager(0);
  force_recovery({});
  second->crash();
  simulation.run_for(5s);
  EXPECT_EQ(get_complete_epoch(start_salvage()), 1);
}

TEST_F(RecoveredSalvageTest, SalvageWaitsForAFormerReplicaThatTheRecoveryMissed) {
  stop_first_replica(5);
  crash_manager(0);
  force_recovery({});
  second->crash();
  simulation.run_for(5s);
  ASSERT_THAT(run_admin("salvage_volume { name: 'v' }").get_status().get_message(),
              testing::HasSubstr(first->name));
  start_targets({first});
  EXPECT_EQ(get_complete_epoch(start_salvage()), 1);
}

TEST_F(RecoveredSalvageTest, FormerReplicaThatCrashesDuringTheCommitStaysACompleteSource) {
  stop_first_replica(5);
  crash_manager(0);
  first->start();
  metadata.content.clear();
  start_manager_process(0);
  simulation.run_for(10s);
  bool has_committed = false;
  metadata.transaction_observer = [&] { has_committed = true; };
  const auto recovery = start_task(call_admin("recover_metadata {}"));
  ASSERT_TRUE(simulation.run_until([&] { return has_committed; }, 10s));
  metadata.transaction_observer = nullptr;
  first->crash();
  ASSERT_TRUE(wait_for_success(recovery));
  simulation.run_for(10s);
  second->crash();
  start_targets({first});
  EXPECT_EQ(get_complete_epoch(start_salvage()), 1);
}

TEST_F(RecoveredSalvageTest, UnmirroredWritesAreKept) {
  stop_first_replica(2);
  start_targets({first, &add_target()});
  crash_manager(0);
  force_recovery({});
  second->crash();
  simulation.run_for(5s);
  EXPECT_THAT(start_salvage().unmirrored_writes(),
              testing::ElementsAre(testing::Property(&pb::VersionedRange::block_count, 7)));
}

}  // namespace
}  // namespace twinblock::manager
