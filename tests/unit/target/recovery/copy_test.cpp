#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using testing::ElementsAre;

TEST_F(RecoveryTest, RebuildsDataAndDiscardsOnlyWhenPermitted) {
  fill_blocks({0, 1}, 4096, 'a');
  write({0, 1}, make_write(100, take_version(), 0, 50));
  write({0, 1}, make_write(5000, take_version(), 0, 400000));
  write({0, 1}, make_write(kMaxSegmentBlockCount - 1, take_version(), 'z'));
  activate_epoch({{0}, {2, 2}});
  EXPECT_FALSE(wait_for_copy(2, 1s));
  EXPECT_EQ(get_received_bytes(2), 0);
  copy_replica(2);
  EXPECT_EQ(read_digest(2), read_digest(0));
  EXPECT_THAT(read_blocks(2, {0, 100, 4095, 4096, 300000, kMaxSegmentBlockCount - 1}),
              ElementsAre("a", "zero", "a", "unwritten", "zero", "z"));
  EXPECT_LT(get_received_bytes(2), 4096 * kBlockSize * 1.03);
  const pb::CopyProgress& progress = targets[2]->heartbeat.copies(0);
  EXPECT_EQ(progress.compared_bytes(), progress.total_bytes());
  EXPECT_EQ(progress.estimated_remaining_bytes(), 0);
}

TEST_F(RecoveryTest, RejoinTransfersInProportionToChanges) {
  constexpr uint32_t kBlockCount = 32768;
  constexpr uint32_t kChangeCount = 40;
  fill_blocks({0, 1}, kBlockCount, 'a');
  activate_epoch({{0}, {2, 2}});
  for (uint32_t index = 0; index < kChangeCount; ++index) {
    write({0, 2}, make_write(simulation.get_random().draw_below(kBlockCount), take_version(), 'b'));
  }
  activate_epoch({{0}, {1, 3}});
  copy_replica(1);
  EXPECT_EQ(read_digest(1), read_digest(0));
  constexpr uint64_t kEmptySegmentBytes = 1024 * (sizeof(ReplyHeader) + sizeof(uint64_t));
  EXPECT_LT(get_received_bytes(1), kEmptySegmentBytes + kChangeCount * kBlockSize * 1.3);
}

TEST_F(RecoveryTest, ReplacesSuspectBlocksWithWhateverTheSourceHas) {
  write({0, 1}, make_write(1, take_version(), 'a'));
  write({0, 1}, make_write(2, take_version(), 'e'), false);
  write({1}, make_write(0, take_version(), 'x', 2), false);
  write({1}, make_write(10, take_version(), 0, 100000), false);
  activate_epoch({{0}, {1, 2}});
  EXPECT_THAT(read_blocks(1, {0, 1, 2, 50000}), testing::Each("suspect"));
  copy_replica(1);
  EXPECT_THAT(read_blocks(1, {0, 1, 2, 50000}), ElementsAre("unwritten", "a", "e", "unwritten"));
  EXPECT_EQ(read_digest(1), read_digest(0));
}

TEST_F(RecoveryTest, InstallAloneMarksNothingSuspect) {
  write({0, 1}, make_write(0, take_version(), 'a'), false);
  plan_epoch({{0}, {1, 2}});
  send_install(1);
  activate_epoch({{1}, {2, 3}});
  EXPECT_EQ(read_block(1, 0), "a");
}

class DelayedCopyTest : public RecoveryTest {
 protected:
  // Holds the first reply with block data to target 2 in the network, until the fabric is healed.
  void start_copy_and_delay_data() {
    bool is_data_delayed = false;
    simulation.get_fabric().send_observer = [&](const sim::Process& source, const sim::Process& destination,
                                                ByteSpan bytes, bool /*is_from_initiator*/) {
      if (&destination != targets[2]->process || bytes.size() < kBlockSize || is_data_delayed) return;
      simulation.get_fabric().block_link(source, destination);
      is_data_delayed = true;
    };
    permit_copy(2);
    EXPECT_TRUE(simulation.run_until([&] { return is_data_delayed; }, 500ms));
    simulation.get_fabric().send_observer = nullptr;
  }
};

TEST_F(DelayedCopyTest, DoesNotOverwriteNewerWritesOrDiscards) {
  fill_blocks({0, 1}, 64, 'a');
  activate_epoch({{0}, {2, 2}});
  start_copy_and_delay_data();
  write({0, 2}, make_write(1, take_version(), 'b'));
  write({0, 2}, make_write(2, take_version(), 0));
  ASSERT_EQ(read_block(2, 0), "unwritten");
  simulation.get_fabric().heal();
  ASSERT_TRUE(wait_for_copy(2));
  EXPECT_THAT(read_blocks(2, {0, 1, 2, 3}), ElementsAre("a", "b", "zero", "a"));
}

TEST_F(DelayedCopyTest, DropsCopyReplyOfAnEarlierEpoch) {
  activate_epoch({{0}, {1}, {2, 2}});
  write({1}, make_write(0, take_version(), 'x'), false);
  start_copy_and_delay_data();
  activate_epoch({{0}, {2, 2}});
  simulation.get_fabric().heal();
  simulation.run_for(100ms);
  copy_replica(2);
  EXPECT_EQ(read_block(2, 0), "unwritten");
}

TEST_F(RecoveryTest, CompletesWhileABlockChangesConstantly) {
  fill_blocks({0, 1}, 1024, 'a');
  activate_epoch({{0}, {2, 2}});
  permit_copy(2);
  for (int count = 0; !wait_for_copy(2, 0s); ++count) {
    ASSERT_LT(count, 5000);
    write({0, 2}, make_write(7, take_version(), 'h'));
  }
  EXPECT_EQ(read_digest(2), read_digest(0));
}

TEST_F(RecoveryTest, KeepsProgressOnlyWhileJoinEpochIsUnchanged) {
  fill_blocks({0, 1}, 1024, 'a');
  activate_epoch({{0}, {2, 2}});
  copy_replica(2);
  const uint64_t received_bytes = get_received_bytes(2);
  activate_epoch({{0}, {2, 2}});
  copy_replica(2);
  EXPECT_EQ(get_received_bytes(2), received_bytes);

  write({0}, make_write(3, take_version(), 'b'));
  activate_epoch({{0}, {2, 4}});
  copy_replica(2);
  EXPECT_EQ(read_block(2, 3), "b");
}

TEST_F(RecoveryTest, ContinuesInterruptedCopyFromAnotherSource) {
  fill_blocks({0, 1}, 8192, 'a');
  activate_epoch({{0}, {2, 2}, {1}});
  permit_copy(2);
  simulation.run_for(120ms);
  crash_target(1);
  activate_epoch({{0}, {2, 2}});
  copy_replica(2);
  EXPECT_EQ(read_digest(2), read_digest(0));
  EXPECT_LT(get_received_bytes(2), 8192 * kBlockSize * 1.1);
}

TEST_F(RecoveryTest, CompletesWhenTheVolumeIsDeletedDuringTheCopy) {
  fill_blocks({0, 1}, 8192, 'a');
  activate_epoch({{0}, {2, 2}});
  permit_copy(2);
  simulation.run_for(120ms);
  pb::TargetUpdate update;
  update.add_deleted_volume_ids(to_integer(kVolumeId));
  send_update(0, update);
  simulation.run_for(10ms);
  send_update(2, update);
  ASSERT_TRUE(wait_for_copy(2));
  simulation.run_for(1s);
  EXPECT_LT(targets[2]->heartbeat.drives(0).used_bytes(), 64 * kBlockSize);
}

TEST_F(RecoveryTest, MergeTakesFromSyncingReplicaOnlyWhatItReceivedSinceItJoined) {
  write({1}, make_write(0, take_version(), 'o'));
  simulation.run_for(2s);
  activate_epoch({{0}, {1, 2}});
  // As if target 0 had lost its last commit.
  write({1}, make_write(1, take_version(), 'a'), false);
  start_target(0);
  start_target(1);
  activate_epoch({{0}, {1, 2}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(0));
  EXPECT_THAT(read_blocks(0, {0, 1}), ElementsAre("unwritten", "a"));
}

TEST_F(RecoveryTest, MergesRestartedReplicasBeforeAdmittingClients) {
  write({0}, make_write(0, take_version(), 'a', 2), false);
  write({1}, make_write(1, take_version(), 'b', 2), false);
  start_target(0);
  start_target(1);
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  EXPECT_EQ(call(0, make_request(Opcode::kRead, kWriter)).header.code, ErrorCode::kNotReady);
  ASSERT_TRUE(wait_for_copy(0) && wait_for_copy(1));
  for (const int target_index : {0, 1})
    EXPECT_THAT(read_blocks(target_index, {0, 1, 2}), ElementsAre("a", "b", "b"));
}

TEST_F(RecoveryTest, InstallThatPromotesAFinishedCopyIsReportedUntilTheNextInstall) {
  const auto install_and_restart = [this](const std::vector<Member>& members, bool keeps_join_epoch) {
    const uint32_t join_epoch = record.replicas(1).join_epoch();
    plan_epoch(members, pb::GROUP_PHASE_SERVING);
    if (keeps_join_epoch) record.mutable_replicas(1)->set_join_epoch(join_epoch);
    send_install(2);
    EXPECT_TRUE(simulation.run_until([this] { return is_install_confirmed(2); }));
    crash_target(2);
    start_target(2);
    return targets[2]->registration.drives(0).replicas(0).finished_copy_epoch();
  };
  fill_blocks({0, 1}, 64, 'a');
  activate_epoch({{0}, {2, 2}});
  copy_replica(2);
  EXPECT_EQ(install_and_restart({{0}, {2}}, true), 2);
  EXPECT_EQ(install_and_restart({{0}, {2, 4}}, false), 0);
}

}  // namespace
}  // namespace twinblock::test
