// When nodes hear of the epoch of a failover.
#include "manager/groups/group_announcer.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

// The epoch is active, and no replica has received its activation.
class AnnouncementTest : public MirrorFixture {
 protected:
  void SetUp() override {
    start();
    node = &add_node("node");
    ASSERT_TRUE(attach(*node, "EXCLUSIVE").is_ok());
    group_id = get_group().group_id();
    first->crash();
    const auto has_install = [this](const StubTarget& target) {
      const auto& replicas = target.drives[0].replicas;
      return replicas.contains(group_id) && replicas.at(group_id).installed_epoch() == 2;
    };
    ASSERT_TRUE(simulation.run_until([&] { return std::ranges::count_if(targets, has_install) == 2; }, 1s));
    for (StubTarget& target : targets) target.is_holding_updates = has_install(target);
    simulation.run_for(500ms);
    ASSERT_EQ(get_group().epoch(), 2);
  }

  StubNode* node = nullptr;
  uint32_t group_id = 0;
};

TEST_F(AnnouncementTest, DoesNotWaitForTheConfirmationsOfTheReplicas) {
  EXPECT_EQ(node->epochs.at(group_id), 2);
}

// Target 1 fails while target 2 does not confirm its installs, so its groups activate in two rounds.
class GroupAnnouncerTest : public ManagerFixture {
 protected:
  void SetUp() override {
    options.groups_per_volume = 32;
    start_cluster(8);
    create_volume("v", kGiB);
    StubNode& node = add_node("node");
    ASSERT_TRUE(attach(node, "EXCLUSIVE").is_ok());
    simulation.run_for(3s);
    node.delta_count = 0;
    targets[1].is_holding_updates = true;
    targets[0].crash();
    simulation.run_for(GroupAnnouncer::kMaxDelay / 2);
  }
};

TEST_F(GroupAnnouncerTest, PendingEpochDelaysOtherRecordsOnlyBriefly) {
  EXPECT_EQ(nodes[0].delta_count, 0);
  simulation.run_for(GroupAnnouncer::kMaxDelay);
  EXPECT_EQ(nodes[0].delta_count, 1);
}

TEST_F(GroupAnnouncerTest, FailoverInSeveralRoundsTakesOneDelta) {
  targets[1].release_updates();
  simulation.run_for(GroupAnnouncer::kMaxDelay / 2);
  EXPECT_EQ(nodes[0].delta_count, 1);
  simulation.run_for(100ms);
  EXPECT_EQ(nodes[0].delta_count, 1);
}

}  // namespace
}  // namespace twinblock::manager
