// A manager that has lost its metadata and reaches no target looks like that of a new cluster.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class EmptyMetadataTest : public MirrorFixture {
 protected:
  void restart_without_metadata_or_targets() {
    crash_manager(0);
    metadata.content.clear();
    for (StubTarget& target : targets)
      simulation.get_fabric().partition(get_process(target), managers[0].process);
    start_manager_process(0);
    simulation.run_for(15s);
  }
};

TEST_F(EmptyMetadataTest, AttachedNodeMakesTheClusterUnavailable) {
  start();
  ASSERT_TRUE(attach(add_node("a"), "EXCLUSIVE").is_ok());
  restart_without_metadata_or_targets();
  add_target().start();
  simulation.run_for(5s);
  EXPECT_EQ(get_status().health(), "unavailable");
  for (const char* command : {"fence_whole_node { name: 'a' }", "stop_cluster {}", "list_volumes {}",
                              "revoke_credential { certificate_serial: 12345 }"})
    EXPECT_EQ(run_admin(command).get_code(), ErrorCode::kUnavailable) << command;
  expect_admin("recover_metadata { allow_missing_targets: true }");
  expect_admin("list_volumes {}");
}

TEST_F(EmptyMetadataTest, StopAndRevocationFailWithoutAnyDrive) {
  start();
  restart_without_metadata_or_targets();
  for (const char* command : {"stop_cluster {}", "revoke_credential { certificate_serial: 12345 }"})
    EXPECT_EQ(run_admin(command).get_code(), ErrorCode::kUnavailable) << command;
}

}  // namespace
}  // namespace twinblock::manager
