// R5: if the members of an epoch are destroyed and the metadata is lost, only a former replica can report the
// record of that epoch. Without it, a node that knows the epoch makes the salvage prove no block.
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

class FormerRecordTest : public RecoveryTest {
 protected:
  // Target 0 serves alone in the next epoch. Returns the active epoch that the target then registers with.
  uint32_t get_epoch_after_restart(int target_index) {
    activate_epoch({{0}});
    simulation.run_for(10s);
    crash_target(target_index);
    start_target(target_index);
    return targets[target_index]->registration.drives(0).replicas(0).active_record().epoch();
  }
};

TEST_F(FormerRecordTest, MemberReportsTheLastRecordAfterARestart) {
  EXPECT_EQ(get_epoch_after_restart(0), 2);
}

TEST_F(FormerRecordTest, FormerReplicaReportsTheLastRecordAfterARestart) {
  const uint32_t reported_epoch = get_epoch_after_restart(1);
  EXPECT_EQ(reported_epoch, 2);
}

}  // namespace
}  // namespace twinblock::test
