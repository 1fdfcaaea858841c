// M3: the change from the first voter of a new cluster to all of its targets.
#include <gtest/gtest-spi.h>

#include "unit/manager/quorum_fixture.h"

namespace twinblock::manager {
namespace {

class FirstVoteTest : public QuorumTest {
 protected:
  // Four targets have registered after `first`, the only voter, which has not yet voted for them.
  void SetUp() override {
    start_cluster(1);
    first = &targets[0];
    hold_votes({first});
    for (int count = 0; count < 4; ++count) add_target().start();
    simulation.run_for(100ms);
    ASSERT_EQ(get_status().targets_size(), 5);
    ASSERT_EQ(count_voters(), 1);
  }
  Status create_volume_without_first_voter() {
    first->crash();
    simulation.run_for(5s);
    return run_admin(fmt::format("create_volume {{ name: 'v' size_bytes: {} }}", 64 * kMiB)).get_status();
  }
};

TEST_F(FirstVoteTest, ClusterWithoutPendingVotersToleratesTheLossOfItsFirstVoter) {
  EXPECT_TRUE(get_status().has_pending_voters());
  first->release_updates();
  for (int count = 0; count < 1000 && get_status().has_pending_voters(); ++count) simulation.run_for(10us);
  ASSERT_FALSE(get_status().has_pending_voters());
  // The status must not precede the commit of the new voters.
  crash_manager(0);
  first->crash();
  start_manager_process(0);
  EXPECT_OK(create_volume_without_first_voter());
}

using KnownIssueOfFirstVote = FirstVoteTest;

TEST_F(KnownIssueOfFirstVote, LossOfTheFirstVoterDuringTheChangeBlocksNoVolume) {
  const Status status = create_volume_without_first_voter();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.is_ok()) << status.get_message(), "target-1");
}

}  // namespace
}  // namespace twinblock::manager
