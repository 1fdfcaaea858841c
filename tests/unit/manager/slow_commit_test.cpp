// The time of a metadata commit does not count against the drives.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using SlowCommitTest = MirrorFixture;

TEST_F(SlowCommitTest, FailoverTakesOneEpochIfEachCommitExceedsTheConfirmationTimeout) {
  start();
  metadata.latency = 8s;
  first->crash();
  const pb::ReplicaReport& replica = second->drives[0].replicas.begin()->second;
  ASSERT_TRUE(simulation.run_until([&] { return replica.active_record().epoch() > 1; }, 120s));
  EXPECT_EQ(replica.active_record().epoch(), 2);
}

}  // namespace
}  // namespace twinblock::manager
