// When nodes hear of the epoch of a failover.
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

TEST_F(AnnouncementTest, FollowsTheConfirmationsOfTheReplicas) {
  EXPECT_EQ(node->epochs.at(group_id), 1);
  for (StubTarget& target : targets) {
    if (target.is_holding_updates) target.release_updates();
  }
  simulation.run_for(50ms);
  EXPECT_EQ(node->epochs.at(group_id), 2);
}

TEST_F(AnnouncementTest, WaitsForThemAtMostTwoSeconds) {
  simulation.run_for(2s);
  EXPECT_EQ(node->epochs.at(group_id), 2);
}

}  // namespace
}  // namespace twinblock::manager
