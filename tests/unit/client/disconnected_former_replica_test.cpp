// R8: corrupt blocks whose intact copy is on a former replica that a member cannot reach.
#include "unit/client/eviction_fixture.h"

namespace twinblock {
namespace {

class DisconnectedFormerReplicaTest : public EvictionFixture {
 protected:
  void restart_disconnected_mirrors(uint8_t first_damaged_value, uint8_t second_damaged_value) {
    fabric_.partition(first_->process, second_->process);
    for (Target* mirror : {first_, second_}) mirror->shard.reset();
    for (Target* mirror : {first_, second_}) start_target(*mirror);
    damage_blocks(*first_, first_damaged_value);
    damage_blocks(*second_, second_damaged_value);
  }

  bool has_lost_blocks() {
    return std::ranges::count(get_status().problems(), pb::PROBLEM_CAUSE_LOST_BLOCKS, &pb::Problem::cause) >
           0;
  }
};

TEST_F(DisconnectedFormerReplicaTest, SuppliesItsBlocksThroughAnotherMember) {
  restart_disconnected_mirrors(1, 2);
  EXPECT_FALSE(wait_until([this] { return has_lost_blocks(); }));
  expect_intact_volume();
  EXPECT_EQ(std::ranges::count_if(get_group().replicas(), is_in_sync), 2);
}

TEST_F(DisconnectedFormerReplicaTest, ExchangesEndIfNoReplicaHasTheBlock) {
  restart_disconnected_mirrors(1, 1);
  simulation_.run_for(60s);
  const uint32_t epoch = get_group().epoch();
  simulation_.run_for(60s);
  EXPECT_EQ(get_group().epoch(), epoch);
  EXPECT_TRUE(has_lost_blocks());
  EXPECT_EQ(std::ranges::count_if(get_group().replicas(), is_in_sync), 2);
}

TEST_F(DisconnectedFormerReplicaTest, IsolatedOneDisplacesNoMember) {
  for (Target& target : targets_) {
    if (&target != second_) fabric_.partition(second_->process, target.process);
  }
  restart_disconnected_mirrors(1, 2);
  simulation_.run_for(1s);
  ASSERT_TRUE(wait_until([this] { return is_serving_from(*first_); }));
  EXPECT_FALSE(wait_until([this] { return has_lost_blocks(); }, 2s));
  EXPECT_FALSE(wait_until([this] { return !is_serving_from(*first_); }));
  fabric_.heal();
  simulation_.run_for(60s);
  expect_intact_volume();
}

}  // namespace
}  // namespace twinblock
