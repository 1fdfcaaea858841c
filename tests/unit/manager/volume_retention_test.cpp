#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using VolumeRetentionTest = MirrorFixture;

TEST_F(VolumeRetentionTest, CountsOnlyTheTimeOfLeadersAndContinuesAfterARestart) {
  start(3);
  expect_admin("retain_volume { name: 'v' retention_seconds: 160 }");
  simulation.run_for(105s);
  crash_manager(0);
  simulation.run_for(200s);
  start_manager_process(0);
  simulation.run_for(50s);
  EXPECT_EQ(expect_admin("list_volumes { deleted: true }").volumes_size(), 1);
  simulation.run_for(25s);
  EXPECT_EQ(expect_admin("list_volumes { deleted: true }").volumes_size(), 0);
  EXPECT_EQ(get_status().volume_count(), 0);
}

}  // namespace
}  // namespace twinblock::manager
