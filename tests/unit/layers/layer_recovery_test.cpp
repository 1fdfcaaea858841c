// Where recovery gives a gap a version, it must not hide the lower layers (S2).
#include "unit/layers/rule_switch.h"
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

class LayerRecoveryTest : public RecoveryTest, public RuleSwitch {
 protected:
  LayerRecoveryTest() : RecoveryTest(16384, 64 << 20) {
    select_rule(ProtocolRule::kS2UnwrittenFlag);
    add_live_layer();
  }

  // The source has not received the writes of the last epoch, so the salvage proves no block.
  void salvage_group(const Member& source) {
    plan_epoch({source});
    activate_epoch({source}, pb::GROUP_PHASE_SALVAGING);
    ASSERT_TRUE(wait_for_copy(source.target_index));
  }
  void accept_blocks(int target_index) {
    record.mutable_block_acceptance()->set_volume_id(to_integer(kVolumeId));
    record.mutable_block_acceptance()->set_first_epoch(record.epoch() + 1);
    activate_epoch({{target_index}});
    record.clear_block_acceptance();
    ASSERT_TRUE(
        simulation.run_until([&] { return !targets[target_index]->heartbeat.acceptance_results().empty(); }));
  }
  std::string read_first_layer(int target_index, uint32_t block) {
    const SegmentId live_segment = std::exchange(segment, kSegment);
    std::string state = read_block(target_index, block);
    segment = live_segment;
    return state;
  }
};

INSTANTIATE_TEST_SUITE_P(DisablesRule, LayerRecoveryTest, list_rule_states());

TEST_P(LayerRecoveryTest, AcceptanceKeepsAGapApartFromADiscard) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  write({0, 1}, make_write(1, take_version(), 0));
  salvage_group({.target_index = 0, .complete_through_epoch = 1});
  activate_epoch({{0}});
  ASSERT_THAT(read_blocks(0, {0, 1, 2}), testing::Each("lost"));
  accept_blocks(0);
  expect_result(read_blocks(0, {0, 1, 2}), {"a", "zero", "inherited"}, {"a", "zero", "zero"});
  EXPECT_EQ(read_first_layer(0, 2), "zero");
}

TEST_P(LayerRecoveryTest, AcceptanceMakesABlockWithoutAnyVersionUnwrittenOnlyAboveLayer0) {
  salvage_group({2});
  accept_blocks(2);
  expect_result(read_block(2, 0), "inherited", "lost");
  EXPECT_EQ(read_first_layer(2, 0), "lost");
}

TEST_P(LayerRecoveryTest, SalvagePadsTheVolumeWithUnwrittenBlocksWhichACopyKeeps) {
  volume.mutable_volume()->set_size_bytes(uint64_t{16380} * kBlockSize);
  publish_volume();
  salvage_group({.target_index = 0, .complete_through_epoch = 1});
  activate_epoch({{0}, {2, record.epoch() + 1}});
  copy_replica(2);
  for (const int index : {0, 2})
    expect_result(read_blocks(index, {16379, 16380}), {"lost", "inherited"}, {"lost", "zero"});
  EXPECT_EQ(read_first_layer(2, 16380), "zero");
}

TEST_P(LayerRecoveryTest, RestoredMapPageKeepsItsGaps) {
  write({0, 1}, make_write(0, take_version(), 'a', 2));
  write({0, 1}, make_write(2, take_version(), 0));
  for (uint32_t block = 4; block < 1024; block += 64)
    write({0, 1}, make_write(block, take_version(), 'b', 64));
  damage_first_map_page(0);
  activate_epoch({{0}, {2, 2}});
  ASSERT_EQ(read_block(0, 0), "not ready");
  activate_epoch({{0}, {2, 2}});
  simulation.run_for(10s);
  ASSERT_EQ(read_block(0, 3), "lost");
  flip_first_map_page(0);
  volume.mutable_attachments()->DeleteSubrange(0, 2);
  publish_volume();
  simulation.run_for(60s);
  for (const int index : {0, 2})
    expect_result(read_blocks(index, {0, 2, 3}), {"a", "zero", "inherited"}, {"a", "zero", "zero"});
}

}  // namespace
}  // namespace twinblock::test
