#include "manager/metadata.pb.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class CounterLimitTest : public ManagerFixture {
 protected:
  void SetUp() override { start_with_one_group(); }

  // Restarts the manager with the fields of `text` merged into the record of `key`.
  template <typename Record>
  void edit_metadata(const std::string& key, const std::string& text) {
    crash_manager(0);
    metadata.content.at(key) += parse_message<Record>(text).SerializeAsString();
    start_manager_process(0);
    simulation.run_for(20s);
  }
};

TEST_F(CounterLimitTest, LastEpochServesAndDoesNotWrap) {
  edit_metadata<pb::StoredGroup>("group/1", fmt::format("last_epoch: {}", kMaxEpoch - 2));
  get_replica_target(0).crash();
  simulation.run_for(5s);
  ASSERT_EQ(get_group().epoch(), kMaxEpoch);
  EXPECT_OK(attach(add_node("a"), "EXCLUSIVE").get_status());
  get_replica_target(0).crash();
  simulation.run_for(20s);
  EXPECT_EQ(get_group().epoch(), kMaxEpoch);
}

TEST_F(CounterLimitTest, IdsWorkNearTheirLimits) {
  constexpr uint64_t kLastId = UINT64_MAX - kGiB;
  edit_metadata<pb::StoredCluster>(
      "cluster",
      fmt::format("last_volume_id: {0} last_attachment_id: {0} last_group_id: {1}", kLastId, UINT32_MAX - 1));
  EXPECT_EQ(create_volume("w").volume().volume_id(), kLastId + 1);
  EXPECT_EQ(show_volume("w").groups(0).group_id(), UINT32_MAX);
  create_volume("x");
  EXPECT_THAT(show_volume("x").groups(0).group_id(), testing::AnyOf(1, UINT32_MAX));
  EXPECT_GT(*attach(add_node("a"), "EXCLUSIVE"), kLastId);
  expect_admin("delete_volume { name: 'w' }");
  EXPECT_TRUE(wait_for_health("ok"));
}

TEST_F(CounterLimitTest, RecoveryKeepsItsMarginAtTheEndOfAnIdGeneration) {
  edit_metadata<pb::StoredCluster>("cluster", fmt::format("last_attachment_id: {}", 1023 * kGiB));
  const uint64_t id = *attach(add_node("a"), "SHARED");
  crash_manager(0);
  metadata.content.clear();
  start_manager_process(0);
  simulation.run_for(5s);
  expect_admin("recover_metadata {}");
  EXPECT_GT(*attach(add_node("b"), "SHARED"), id + 512 * kGiB);
}

}  // namespace
}  // namespace twinblock::manager
