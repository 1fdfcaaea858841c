#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class TargetChecksTest : public ManagerFixture {
 protected:
  void start_probing_targets(int target_count) {
    start_cluster(target_count);
    for (StubTarget& target : targets) {
      target.can_reach = [](const std::string& /*name*/) { return true; };
      target.answers_drive_probes = true;
    }
  }
  // Such as "drive: the probes get no answer".
  std::vector<std::string> list_failures() {
    const pb::AdminReply reply =
        expect_admin("change_target { target_name: 'target-1' action: TARGET_ACTION_TEST }");
    EXPECT_EQ(reply.target_checks_size(), 3);
    std::vector<std::string> failures;
    for (const pb::TargetCheck& check : reply.target_checks()) {
      if (!check.failure().empty()) failures.push_back(check.kind() + ": " + check.failure());
    }
    return failures;
  }
};

TEST_F(TargetChecksTest, HealthyTargetPassesBesideOnePeer) {
  start_probing_targets(2);
  EXPECT_THAT(list_failures(), testing::IsEmpty());
}

TEST_F(TargetChecksTest, SlowDriveFails) {
  start_probing_targets(4);
  EXPECT_THAT(list_failures(), testing::IsEmpty());
  targets[0].drives[0].latency_us = 5000;
  EXPECT_THAT(list_failures(),
              testing::ElementsAre("drive: its latency is over 4 times that of other targets"));
}

TEST_F(TargetChecksTest, OneWayCutFails) {
  start_probing_targets(4);
  targets[0].can_reach = [](const std::string& /*name*/) { return false; };
  EXPECT_THAT(list_failures(), testing::ElementsAre("outgoing link: the probes get no answer"));
}

TEST_F(TargetChecksTest, CrashDuringTheTestIsAnError) {
  start_probing_targets(4);
  const auto reply =
      start_task(call_admin("change_target { target_name: 'target-1' action: TARGET_ACTION_TEST }"));
  simulation.run_for(2s);
  targets[0].crash();
  EXPECT_FALSE(wait_for_success(reply));
  EXPECT_EQ((*reply)->get_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace twinblock::manager
