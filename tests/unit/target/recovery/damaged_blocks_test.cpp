#include "sim_environment/commit_counters.h"
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using testing::ElementsAre;

class DamagedBlocksTest : public RecoveryTest {
 protected:
  DamagedBlocksTest() { write({0, 1}, make_write(0, take_version(), 'a', 4)); }

  void write_unsettled(const std::vector<int>& target_indexes, uint32_t block, char fill) {
    write(target_indexes, make_write(block, take_version(), fill), false);
  }
  // R11: the next superseded write of block 1 then adds no commit, so the write above it can be torn.
  void list_superseded_write() {
    const RawRequest lower_write = make_write(1, take_version(), 'a');
    const RawRequest higher_write = make_write(1, take_version(), 'a');
    write({0, 1}, higher_write, false);
    write({0, 1}, lower_write);
    write({0, 1}, higher_write);
  }
  // Block 1 is torn, and block 2 of the same commit is intact.
  void tear_on_both_mirrors() {
    RawRequest request = make_write(1, take_version(), 't');
    request.header.range.block_count = 2;
    request.add_run(2, 1, take_version(), 'i');
    write({0, 1}, request, false);
    crash_target(1);
    tear_last_commit(0, 't');
    tear_last_commit(1, 't');
    merge_replicas({{0}, {1}});
  }
  void merge_with_unproven_mirror(bool is_first_unproven) {
    activate_epoch(
        {{.target_index = 0, .is_unproven = is_first_unproven}, {.target_index = 1, .is_unproven = true}},
        pb::GROUP_PHASE_MERGING);
    ASSERT_TRUE(wait_for_copy(0) && wait_for_copy(1));
    activate_epoch({{0}, {1}});
    simulation.run_for(3s);
  }
  void expect_state(uint32_t block, const std::string& expected,
                    const std::vector<int>& target_indexes = {0, 1}) {
    for (const int index : target_indexes)
      EXPECT_EQ(read_block(index, block), expected) << "target " << index;
  }
  const auto& get_reports(int target_index) const {
    return targets[target_index]->heartbeat.unreadable_blocks();
  }
};

TEST_F(DamagedBlocksTest, MirrorRepairsATornBlock) {
  write_unsettled({1, 0}, 1, 't');
  tear_last_commit(0, 't');
  merge_replicas({{0}, {1}});
  expect_state(1, "t");
}

TEST_F(DamagedBlocksTest, UnrelatedTearsRollBackWithoutAnOperator) {
  write_unsettled({0}, 1, 't');
  tear_last_commit(0, 't');
  write_unsettled({1}, 100, 'u');
  tear_last_commit(1, 'u');
  merge_replicas({{0}, {1}});
  expect_state(1, "a");
  expect_state(100, "unwritten");
  EXPECT_TRUE(get_reports(0).empty() && get_reports(1).empty());
}

TEST_F(DamagedBlocksTest, RollbackKeepsAWriteThatTheTornOneSuperseded) {
  list_superseded_write();
  const RawRequest superseded_write = make_write(1, take_version(), 's');
  write_unsettled({0}, 1, 't');
  write({0, 1}, superseded_write);
  tear_last_commit(0, 't');
  merge_replicas({{0}, {1}});
  expect_state(1, "s");
}

TEST_F(DamagedBlocksTest, MergeCopiesTheContentUnderATornBlockToARestoredMirror) {
  write({0}, make_write(1, take_version(), 'b'));
  write_unsettled({0}, 1, 't');
  tear_last_commit(0, 't');
  targets[0]->disks[0]->faults.latency = 20ms;  // Target 1 finishes before the rollback.
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(1));
  expect_state(1, "b", {1});
}

TEST_F(DamagedBlocksTest, MergeDoesNotCopyADamagedHalfWriteFromUnderATornBlock) {
  write_unsettled({0}, 1, 'h');
  write_unsettled({0}, 1, 't');
  corrupt_blocks(0, 'h');
  tear_last_commit(0, 't');
  activate_epoch({{0}, {1}}, pb::GROUP_PHASE_MERGING);
  ASSERT_TRUE(wait_for_copy(1));
  expect_state(1, "a", {1});
}

TEST_F(DamagedBlocksTest, HigherTornVersionProvesNothingAboutALowerOne) {
  list_superseded_write();
  const RawRequest superseded_write = make_write(1, take_version(), 's');
  write_unsettled({0}, 1, 't');
  write({0, 1}, superseded_write, false);
  crash_target(1);
  tear_last_commit(0, 't');
  tear_last_commit(1, 's');
  merge_replicas({{0}, {1}});
  expect_state(1, "torn");
}

TEST_F(DamagedBlocksTest, BlockTornOnAllReplicasIsListedUntilAnOperatorAcceptsIt) {
  tear_on_both_mirrors();
  expect_state(1, "torn");
  expect_state(2, "i");
  ASSERT_EQ(get_reports(0).size(), 1);
  EXPECT_EQ(get_reports(0)[0].torn_block_count(), 1U);
  EXPECT_EQ(get_reports(0)[0].ranges(0).offset_bytes(), kBlockSize);
  start_target(0);
  EXPECT_TRUE(targets[0]->registration.drives(0).replicas(0).has_unreadable_blocks());
  merge_replicas({{0}, {1}});
  expect_state(1, "torn");
  accept_torn_blocks({{0}, {1}});
  expect_state(1, "a");
  EXPECT_TRUE(get_reports(0).empty());
}

TEST_F(DamagedBlocksTest, MirrorsReportOneHashThatDependsOnTheBlocks) {
  std::set<uint64_t> hashes;
  for (const uint32_t block : {200, 201}) {
    const char fill = static_cast<char>('p' + block % 2);
    write({0, 1}, make_write(block, take_version(), fill));
    write({0, 1}, make_write(block - 1, take_version(), 'n'));
    for (const int index : {0, 1}) corrupt_blocks(index, fill);
    read_blocks(0, {block});
    read_blocks(1, {block});
    simulation.run_for(3s);
    ASSERT_TRUE(get_reports(0).size() == 1 && get_reports(1).size() == 1);
    ASSERT_EQ(get_reports(0)[0].block_count(), 1);
    EXPECT_EQ(get_reports(0)[0].block_set_hash(), get_reports(1)[0].block_set_hash());
    hashes.insert(get_reports(0)[0].block_set_hash());
  }
  EXPECT_EQ(hashes.size(), 2);
}

TEST_F(DamagedBlocksTest, WriteReplacesATornBlock) {
  tear_on_both_mirrors();
  write_unsettled({0, 1}, 1, 'n');
  expect_state(1, "n");
  EXPECT_TRUE(simulation.run_until([&] { return get_reports(0).empty(); }, 2s));
}

TEST_F(DamagedBlocksTest, RebuildCopiesTheTornVersionAndThePreviousContent) {
  tear_on_both_mirrors();
  activate_epoch({{0}, {2, 4}});
  copy_replica(2);
  activate_epoch({{2}});
  simulation.run_for(3s);
  expect_state(1, "torn", {2});
  accept_torn_blocks({{2}});
  expect_state(1, "a", {2});
}

TEST_F(DamagedBlocksTest, InterruptedRejoinCopiesThePreviousContentOfATornBlock) {
  tear_on_both_mirrors();
  const uint32_t join_epoch = record.epoch() + 1;
  activate_epoch({{0}, {1, join_epoch}});
  const auto original_latency = std::exchange(targets[0]->disks[0]->faults.latency, 2s);
  permit_copy(1);
  simulation.run_for(300ms);
  targets[0]->disks[0]->faults.latency = original_latency;
  activate_epoch({{0}, {1, join_epoch}});  // Cancels the read of the previous content.
  copy_replica(1);
  expect_state(1, "torn", {1});
  accept_torn_blocks({{1}});
  expect_state(1, "a", {1});
}

// The copy of a syncing replica races with R8, by which that replica disproves the write.
class WriteTornAfterJoin final : public DamagedBlocksTest {
 public:
  static constexpr int kSeedCount = 100;

  WriteTornAfterJoin(uint64_t seed, bool is_previous_write_settled) {
    simulation.get_random() = Random(seed);
    write({0}, make_write(1, make_version(make_token(Epoch{1}, 2), 0), 'p'));
    write({1}, make_write(1, make_version(make_token(Epoch{1}, 2), 0), 'p'), is_previous_write_settled);
    activate_epoch_without_route(0);  // Target 1 would otherwise find the settled copy of a hidden block.
    write({0}, make_write(1, make_version(make_token(Epoch{2}, 1), 0), 't'), false);
    tear_last_commit(0, 't');
  }

  void check_interrupted_copy() {
    activate_epoch_without_route(1);  // For R8's request.
    const auto original_latency = std::exchange(targets[0]->disks[0]->faults.latency, 2s);
    permit_copy(1);
    simulation.run_for(300ms);
    targets[0]->disks[0]->faults.latency = original_latency;
    activate_epoch({{0}, {1, 2}});  // Cancels the read of the previous content.
    copy_replica(1);
    expect_state(1, "torn", {1});
    accept_torn_blocks({{1}});
    expect_state(1, "p", {1});
  }

  void check_copy_after_rollback() {
    activate_epoch({{0}, {1, 2}});
    simulation.run_for(3s);
    expect_state(1, "p", {0});
    copy_replica(1);
    expect_state(1, "p", {1});
  }

 private:
  void TestBody() override {}

  // The record has a wrong address for `target_index`, so the requests of the other target do not reach it.
  void activate_epoch_without_route(int target_index) {
    pb::RegisterShard& registration = targets[target_index]->registration;
    const std::string address = std::exchange(*registration.mutable_address(), "target-2:2");
    activate_epoch({{0}, {1, 2}});
    registration.set_address(address);
  }
};

TEST(WriteTornAfterJoinTest, InterruptedCopyFetchesThePreviousContent) {
  for (int seed = 1; seed <= WriteTornAfterJoin::kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    WriteTornAfterJoin(seed, false).check_interrupted_copy();
  }
}

TEST(WriteTornAfterJoinTest, RollbackBeforeTheCopyNeedsNoOperator) {
  for (int seed = 1; seed <= WriteTornAfterJoin::kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    WriteTornAfterJoin(seed, true).check_copy_after_rollback();
  }
}

TEST_F(DamagedBlocksTest, RejoinDoesNotRollBackTheTornFirstWriteOfABlock) {
  write_unsettled({0, 1}, 100, 't');
  crash_target(1);
  tear_last_commit(0, 't');
  tear_last_commit(1, 't');
  merge_replicas({{0}, {1}});
  const uint32_t epoch = record.epoch();
  activate_epoch({{0}, {.target_index = 1, .join_epoch = epoch + 1, .complete_through_epoch = epoch}});
  targets[1]->disks[0]->faults.latency = 20ms;
  permit_copy(1);
  // Target 0 would take an unwritten block as proof that the write was never acknowledged.
  std::string state;
  for (int read_count = 0; read_count < 10000 && state != "torn"; ++read_count) {
    state = read_block(1, 100);
    ASSERT_NE(state, "unwritten");
  }
  ASSERT_TRUE(wait_for_copy(1));
  expect_state(100, "torn");
  accept_torn_blocks({{1}});
  expect_state(100, "unwritten", {1});
}

TEST_F(DamagedBlocksTest, MirrorWithUnknownTailIsNoProofEvenAfterTheMerge) {
  write_unsettled({0}, 1, 't');
  tear_last_commit(0, 't');
  merge_replicas({{0}, {.target_index = 1, .has_unknown_tail = true}});
  expect_state(1, "torn");
}

TEST_F(DamagedBlocksTest, UnprovenMirrorIsAProofOnlyAgainstAnUnprovenHolder) {
  for (const bool is_holder_unproven : {true, false}) {
    write_unsettled({0}, 1, is_holder_unproven ? 't' : 'u');
    tear_last_commit(0, is_holder_unproven ? 't' : 'u');
    merge_with_unproven_mirror(is_holder_unproven);
    expect_state(1, is_holder_unproven ? "a" : "torn");
  }
  accept_torn_blocks({{0}, {1}});
  expect_state(1, "a");
}

TEST_F(DamagedBlocksTest, UnprovenMirrorKeepsItsContentUnderADamagedHalfWrite) {
  write_unsettled({0}, 1, 'h');
  write({0, 1}, make_write(2, take_version(), 'b'));
  corrupt_blocks(0, 'h');
  merge_with_unproven_mirror(false);
  expect_state(1, "damaged", {0});
  expect_state(1, "torn", {1});
  accept_torn_blocks({{0}, {1}});
  expect_state(1, "a", {1});
  activate_epoch({{1}, {0, record.epoch() + 1}});
  copy_replica(0);
  expect_state(1, "a");
}

TEST_F(DamagedBlocksTest, RebuildFromADamagedSourceCopiesThePreviousContentOfItsMirror) {
  write_unsettled({0}, 1, 'h');
  write({0, 1}, make_write(2, take_version(), 'b'));
  corrupt_blocks(0, 'h');
  merge_with_unproven_mirror(false);
  activate_epoch({{1}, {0}, {2, record.epoch() + 1}});  // This order makes target 0 the source.
  copy_replica(2);
  expect_state(1, "torn", {2});
  accept_torn_blocks({{2}});
  expect_state(1, "a", {2});
}

TEST_F(DamagedBlocksTest, RejoinDoesNotCopyTheDamagedHalfWriteThatItDrops) {
  activate_epoch({{0}, {1}, {2}});
  write_unsettled({0, 2}, 1, 'h');
  for (const int index : {0, 2}) corrupt_blocks(index, 'h');
  activate_epoch({{1}, {0}, {2, record.epoch() + 1}});  // This order makes target 0 the source.
  permit_copy(2);
  simulation.run_for(3s);
  expect_state(1, "damaged", {0});
  EXPECT_NE(read_block(2, 1), "damaged");
  const uint32_t join_epoch = record.epoch() + 1;
  activate_epoch({{1}, {0, join_epoch}, {2, join_epoch}});
  for (const int index : {0, 2}) copy_replica(index);
  expect_state(1, "a", {0, 1, 2});
}

TEST_F(DamagedBlocksTest, CounterRollsATornBlockBackAfterAStartThatLeftNoCounter) {
  write_unsettled({0}, 1, 't');
  ScriptedTarget& target = *targets[0];
  const uint64_t serving_incarnation = target.options.incarnation;
  tear_last_commit(0, 't');
  const pb::DriveInventory drive = target.registration.drives(0);
  sim::HostCounters counters;
  (*counters.create_counter(drive.report().drive_uuid(), "", serving_incarnation))
      ->store_sequence(drive.opened_commit_sequence() - 1);
  target.options.commit_counters = &counters;
  start_target(0);
  activate_epoch({{0}});
  expect_state(1, "a", {0});
  crash_target(0);
}

TEST_F(DamagedBlocksTest, SyncingReplicaProvesOnlyVersionsFromItsJoinEpochOn) {
  activate_epoch({{0}, {2, 2}});
  write({0}, make_write(1, make_version(make_token(Epoch{2}, 1), 0), 't'), false);
  tear_last_commit(0, 't');
  activate_epoch({{0}, {2, 2}});
  simulation.run_for(2s);  // No record of the activation may follow the write.
  write_unsettled({0}, 2, 'u');
  tear_last_commit(0, 'u');
  merge_replicas({{0}, {2, 2}});
  EXPECT_THAT(read_blocks(0, {1, 2}), ElementsAre("a", "torn"));
}

TEST_F(DamagedBlocksTest, LateMirrorProvesATornWriteUnacknowledged) {
  write_unsettled({0}, 1, 't');
  tear_last_commit(0, 't');
  activate_epoch({{0}, {2, 2}});
  copy_replica(2);
  expect_state(1, "torn", {0, 2});
  activate_epoch({{0}, {2}, {1, 3, 1}});
  copy_replica(1);
  simulation.run_for(1s);
  expect_state(1, "a", {0, 1, 2});
}

TEST_F(DamagedBlocksTest, SalvageListsATornBlock) {
  write_unsettled({1, 0}, 1, 't');
  tear_last_commit(0, 't');
  activate_epoch({{0, 0, 1, 1}}, pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(0));
  const pb::CopyComplete& completion = targets[0]->heartbeat.completed_copies(0);
  ASSERT_EQ(completion.lost_ranges_size(), 1);
  EXPECT_EQ(completion.lost_ranges(0).offset_bytes(), kBlockSize);
  EXPECT_THAT(read_blocks(0, {0, 1}), ElementsAre("a", "lost"));
}

TEST_F(DamagedBlocksTest, FormerReplicaRepairsOnlyTheVersionsThatMatch) {
  write({0, 1}, make_write(1, take_version(), 's'));
  write_unsettled({0, 1}, 2, 'u');
  write({0}, make_write(3, take_version(), 'n'));
  for (const char fill : {'s', 'u', 'n'}) corrupt_blocks(0, fill);
  activate_epoch({{0}, {2, 2}});
  copy_replica(2);
  ASSERT_EQ(get_reports(2).size(), 1);
  EXPECT_EQ(get_reports(2)[0].block_count(), 3U);
  activate_epoch({{0}, {2}, {1, 3}});
  copy_replica(1);
  activate_epoch({{0}, {2}});
  for (const int index : {0, 2}) EXPECT_THAT(read_blocks(index, {1, 2, 3}), ElementsAre("s", "u", "damaged"));
}

TEST_F(DamagedBlocksTest, ResentWriteOnOneReplicaRepairsTheOther) {
  const RawRequest request = make_write(1, take_version(), 'r');
  write({0, 1}, request);
  simulation.run_for(3s);
  for (const int index : {0, 1}) corrupt_blocks(index, 'r');
  expect_state(1, "damaged");
  simulation.run_for(3s);
  write({0}, request);
  simulation.run_for(20s);
  expect_state(1, "r");
  EXPECT_TRUE(get_reports(0).empty() && get_reports(1).empty());
}

TEST_F(DamagedBlocksTest, SameVersionWithAnotherChecksumRepairsNothing) {
  const Version version = take_version();
  write({0}, make_write(1, version, 's'));
  write({1}, make_write(1, version, 'x'));
  corrupt_blocks(0, 's');
  activate_epoch({{0}, {1, 2}});
  expect_state(1, "damaged", {0});
  copy_replica(1);
  simulation.run_for(3s);
  expect_state(1, "damaged", {0});
}

}  // namespace
}  // namespace twinblock::test
