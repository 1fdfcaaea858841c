// M5: a metadata recovery needs a missing drive only while a group does.
#include "unit/manager/recovery_fixture.h"

namespace twinblock::manager {
namespace {

class MissingDriveTest : public RecoveryFixture {
 protected:
  // Replaces the drive of `first`, which has a replica.
  MissingDriveTest() {
    start();
    first->crash();
    old_drive = std::exchange(first->drives[0], {.uuid = "new-drive", .capacity_bytes = drive_bytes});
    first->start();
    simulation.run_for(15s);
  }

  void finish_rebuild() {
    ASSERT_TRUE(complete_copies());
    simulation.run_for(5s);
    ASSERT_EQ(
        std::ranges::count(get_status().problems(), pb::PROBLEM_CAUSE_DRIVE_MISSING, &pb::Problem::cause), 1);
  }

  // Precondition: the manager is down.
  Status recover_metadata() {
    metadata.content.clear();
    start_manager_process(0);
    simulation.run_for(10s);
    return run_admin("recover_metadata {}").get_status();
  }

  StubDrive old_drive;
};

TEST_F(MissingDriveTest, DoesNotBlockARecoveryAfterItsRebuild) {
  finish_rebuild();
  crash_manager(0);
  EXPECT_OK(recover_metadata());
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(MissingDriveTest, BlocksARecoveryDuringItsRebuild) {
  crash_manager(0);
  EXPECT_EQ(recover_metadata().get_code(), ErrorCode::kUnavailable);
}

TEST_F(MissingDriveTest, BlocksARecoveryAgainOnceItHasReturned) {
  finish_rebuild();
  first->drives.push_back(old_drive);
  first->register_again();
  simulation.run_for(5s);
  crash_manager(0);
  first->drives.pop_back();
  EXPECT_EQ(recover_metadata().get_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace twinblock::manager
