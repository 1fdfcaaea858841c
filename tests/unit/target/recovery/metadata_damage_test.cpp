#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

// Epoch 2 is active, and the map page of the first blocks is damaged on target 0, which has not yet read it.
class MetadataDamageTest : public RecoveryTest {
 protected:
  MetadataDamageTest() {
    write({0, 1}, stale_write);
    fill_blocks({0, 1}, 1024, 'a');
    damage_first_map_page(0);
    activate_epoch({{0}, {1}});
  }
  ErrorCode resend_stale_write() {
    stale_write.header.epoch = Epoch{record.epoch()};
    return call(0, stale_write).header.code;
  }
  void expect_epoch_request() {
    simulation.run_for(300ms);
    ASSERT_EQ(targets[0]->heartbeat.epoch_requests_size(), 1);
    const pb::EpochRequest& request = targets[0]->heartbeat.epoch_requests(0);
    EXPECT_TRUE(request.is_damaged() && request.epoch() == record.epoch());
    EXPECT_EQ(read_block(0, 1000), "not ready");
  }

  RawRequest stale_write = make_write(0, take_version(), 's');
};

TEST_F(MetadataDamageTest, StopsServingUntilItRejoins) {
  EXPECT_EQ(read_block(0, 0), "not ready");
  expect_epoch_request();
  // The manager planned this epoch before it knew of the damage.
  activate_epoch({{1}, {0}});
  expect_epoch_request();
  activate_epoch({{1}, {0, 4}});
  copy_replica(0);
  activate_epoch({{1}, {0}});
  EXPECT_EQ(read_block(0, 0), "a");
  EXPECT_EQ(read_digest(0), read_digest(1));
}

TEST_F(MetadataDamageTest, MergeRestoresTheBlocksAfterARestart) {
  EXPECT_EQ(resend_stale_write(), ErrorCode::kNotReady);
  simulation.run_for(100ms);
  start_target(0);
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(0) && wait_for_copy(1));
  activate_epoch({{0}, {1}});
  EXPECT_EQ(read_block(0, 0), "a");
}

TEST_F(MetadataDamageTest, MirrorWithUnknownTailDoesNotReplaceTheBlocks) {
  EXPECT_EQ(read_block(0, 0), "not ready");
  activate_epoch({{0}, {.target_index = 1, .has_unknown_tail = true}}, pb::GROUP_PHASE_MERGING);
  expect_epoch_request();
  EXPECT_FALSE(wait_for_copy(1, 3s));
  // A witness or an operator has shown that the tail held nothing.
  merge_replicas({{0}, {1}});
  EXPECT_EQ(read_block(0, 0), "a");
}

TEST_F(MetadataDamageTest, MirrorThatTheMergeHasCompletedReplacesTheBlocksInARejoin) {
  activate_epoch({{0}, {1}, {2, 3}});
  EXPECT_EQ(read_block(0, 0), "not ready");
  merge_replicas(
      {{.target_index = 0, .has_damaged_map = true}, {.target_index = 1, .has_unknown_tail = true}, {2, 3}});
  EXPECT_EQ(read_block(1, 0), "a");
  expect_epoch_request();
  activate_epoch({{1}, {0, record.epoch() + 1}});
  copy_replica(0);
  EXPECT_EQ(read_block(0, 0), "a");
}

// The manager does not know of the damage.
TEST_F(MetadataDamageTest, SalvageDoesNotTakeSuspectBlocksForUnwrittenOnes) {
  EXPECT_EQ(read_block(0, 0), "not ready");
  activate_epoch(
      {{.target_index = 2, .complete_through_epoch = 1}, {.target_index = 0, .continuous_since_epoch = 1}},
      pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(2));
  EXPECT_THAT(read_blocks(2, {0, 1000}), testing::ElementsAre("lost", "a"));
}

// The only entry of the last write on target 0 is in the damaged page.
TEST_F(RecoveryTest, DamagedMapPageDoesNotProveATornWriteUnacknowledged) {
  fill_blocks({0, 1}, 1024, 'a');
  const RawRequest last_write = make_write(0, take_version(), 'n');
  write({0, 1}, last_write, false);
  tear_last_commit(1, 'n');
  // Enough for a checkpoint.
  for (uint32_t block = 2000; block < 2256; block += 64)
    write({0}, make_write(block, take_version(), 'b', 64));
  damage_first_map_page(0);
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(simulation.run_until([&] { return targets[0]->heartbeat.epoch_requests_size() > 0; }, 5s));
  merge_replicas({{0}, {1}});
  EXPECT_EQ(read_block(0, 0), "torn");
  EXPECT_EQ(read_block(1, 0), "torn");
  EXPECT_EQ(read_block(0, 1), "a");
  accept_torn_blocks({{0}, {1}});
  EXPECT_EQ(read_block(0, 0), "a");
  EXPECT_EQ(read_block(1, 0), "a");
}

TEST_F(MetadataDamageTest, TornBlockWithoutPreviousContentDoesNotStopARebuild) {
  write({0}, make_write(0, take_version(), 'n'), false);
  tear_last_commit(0, 'n');
  activate_epoch({{0}});
  EXPECT_EQ(read_block(0, 1), "not ready");
  activate_epoch({{0}, {2, 4}});
  copy_replica(2);
  EXPECT_THAT(read_blocks(2, {0, 1, 1000}), testing::ElementsAre("damaged", "lost", "a"));
}

// Target 2 proves the torn write unacknowledged, but has not copied the previous version.
TEST_F(MetadataDamageTest, SyncingReplicaDoesNotReplaceSuspectContentOfATornBlock) {
  activate_epoch({{0}, {2, 3}});
  write({0}, make_write(0, make_version(make_token(Epoch{3}, 1), 0), 'n'), false);
  tear_last_commit(0, 'n');
  activate_epoch({{0}, {2, 3}});
  EXPECT_EQ(read_block(0, 1), "not ready");
  activate_epoch({{0}, {2, 3}});
  simulation.run_for(3s);
  EXPECT_EQ(read_block(0, 1), "lost");
  EXPECT_THAT(read_block(0, 0), testing::AnyOf("not ready", "lost"));
  activate_epoch({{0}, {2, 3}});
  EXPECT_THAT(read_blocks(0, {0, 1000}), testing::ElementsAre("lost", "a"));
}

TEST_F(MetadataDamageTest, OnlyCopyLosesTheBlocksAndRefusesStaleRetries) {
  EXPECT_EQ(resend_stale_write(), ErrorCode::kNotReady);
  simulation.run_for(100ms);
  start_target(0);
  activate_epoch({{0}, {2, 3}});
  EXPECT_EQ(resend_stale_write(), ErrorCode::kDataLoss);
  EXPECT_EQ(read_block(0, 0), "lost");
  EXPECT_EQ(read_block(0, 1000), "a");
  write({0, 2}, make_write(0, make_version(make_token(Epoch{3}, 1), 0), 'n'));
  EXPECT_EQ(read_block(0, 0), "n");
  copy_replica(2);
  EXPECT_EQ(read_digest(2), read_digest(0));
}

}  // namespace
}  // namespace twinblock::test
