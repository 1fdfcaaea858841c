// A heartbeat does not show that a target has received a command.
#include "unit/manager/quorum_fixture.h"

namespace twinblock::manager {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using UnconfirmedCommandTest = QuorumTest;

TEST_F(UnconfirmedCommandTest, RevocationFailsUntilTheMirrorsHaveConfirmedIt) {
  const std::string command = "revoke_credential { certificate_serial: 12345 }";
  const auto names_mirrors = [&] { return AllOf(HasSubstr(first->name), HasSubstr(second->name)); };
  start(5);
  simulation.run_for(5s);
  hold_votes({first, second});
  EXPECT_THAT(run_admin(command).get_status().get_message(), names_mirrors());
  const pb::AdminReply reply = expect_admin("accepts_incomplete_revocation: true " + command);
  EXPECT_EQ(reply.status().problems_size(), 1);
  EXPECT_THAT(reply.message(), names_mirrors());
  for (StubTarget* target : {first, second}) {
    target->is_holding_votes = false;
    target->release_updates();
  }
  expect_admin(command);
}

TEST_F(UnconfirmedCommandTest, StopFailsIfMostTargetsSendHeartbeatsButNoSeal) {
  start(5);
  for (StubTarget* target : list_targets_without_replicas()) target->is_holding_updates = true;
  EXPECT_THAT(run_admin("stop_cluster {}").get_status().get_message(), HasSubstr("only 2 of 5"));
}

}  // namespace
}  // namespace twinblock::manager
