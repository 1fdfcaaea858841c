// R12: a lost mark destroys no version, and an operator can accept one.
#include "target/recovery/version_namespaces.h"
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using testing::Each;
using testing::ElementsAre;

class PreservedVersionsTest : public RecoveryTest {
 protected:
  PreservedVersionsTest() : RecoveryTest(kBlockCount, 64 << 20) {}

  // No source has received the writes of the last epoch, so the salvage proves no block.
  void salvage_group(const std::vector<int>& target_indexes) {
    std::vector<Member> members;
    members.reserve(target_indexes.size());
    for (const int index : target_indexes)
      members.push_back({.target_index = index, .complete_through_epoch = index == 2 ? 0U : 1U});
    plan_epoch(members);
    activate_epoch(members, pb::GROUP_PHASE_SALVAGING);
    ASSERT_TRUE(wait_for_copy(target_indexes.front()));
  }
  pb::AcceptanceResult accept_blocks(const std::vector<Member>& members, uint32_t first_epoch = 0) {
    record.mutable_block_acceptance()->set_volume_id(to_integer(kVolumeId));
    record.mutable_block_acceptance()->set_first_epoch(first_epoch == 0 ? record.epoch() + 1 : first_epoch);
    activate_epoch(members);
    record.clear_block_acceptance();
    const pb::ShardHeartbeat& heartbeat = targets[members.front().target_index]->heartbeat;
    const auto has_result = [&] {
      return !heartbeat.acceptance_results().empty() &&
             heartbeat.acceptance_results(0).epoch() == record.epoch();
    };
    EXPECT_TRUE(simulation.run_until(has_result, 600s));
    return has_result() ? heartbeat.acceptance_results(0) : pb::AcceptanceResult();
  }
  // The fill characters of the block's versions with data, by rank.
  std::string read_versions(int target_index, uint32_t block, VersionKind kind = VersionKind::kPreserved) {
    std::string fills;
    for (uint8_t rank = 0; rank < kVersionRankCount; ++rank) {
      RawRequest request = make_request(Opcode::kRead, AttachmentId{}, block);
      request.header.range = to_version_namespace(request.header.range, {kind, rank});
      const RawReply reply = call(target_index, request);
      EXPECT_EQ(reply.header.code, ErrorCode::kOk);
      fills += reply.data.substr(0, 1);
    }
    return fills;
  }
  void restart_target(int target_index) {
    crash_target(target_index);
    start_target(target_index);
  }
  uint64_t get_used_bytes(int target_index) const {
    return targets[target_index]->heartbeat.drives(0).used_bytes();
  }

  static constexpr uint32_t kBlockCount = 16384;
};

TEST_F(PreservedVersionsTest, SalvageKeepsTheVersionsOfAllSourcesAndTheHighestIsAccepted) {
  write({0, 1}, make_write(0, take_version(), 'a', 3));
  write({1}, make_write(1, take_version(), 'b'));
  write({0}, make_write(2, take_version(), 0));
  salvage_group({0, 1});
  restart_target(0);
  activate_epoch({{0}});
  EXPECT_THAT(read_blocks(0, {0, 1, 2, 3}), Each("lost"));
  EXPECT_EQ(read_versions(0, 1), "ba");

  const pb::AcceptanceResult result = accept_blocks({{0}});
  EXPECT_THAT(read_blocks(0, {0, 1, 2, 3}), ElementsAre("a", "b", "zero", "zero"));
  ASSERT_EQ(result.accepted_ranges_size(), 1);
  EXPECT_EQ(result.accepted_ranges(0).size_bytes(), uint64_t{kBlockCount} * kBlockSize);
}

TEST_F(PreservedVersionsTest, VersionsUnderAnUnsettledDiscardAreListedAsRanges) {
  write({0, 1}, make_write(5000, take_version(), 'a'));
  write({0}, make_write(0, take_version(), 0, kBlockCount), false);
  RawRequest request = make_request(Opcode::kRead, AttachmentId{}, 0, kBlockCount);
  request.header.range = to_version_namespace(request.header.range, {VersionKind::kReplaced, 1});
  const RawReply reply = call(0, request);
  EXPECT_EQ(reply.header.covered_block_count, kBlockCount);
  EXPECT_EQ(reply.runs.size(), 3);
  salvage_group({0});
  activate_epoch({{0}});
  EXPECT_EQ(read_versions(0, 4999), "");
  EXPECT_EQ(read_versions(0, 5000), "a");
  EXPECT_EQ(read_versions(0, 5001), "");
}

TEST_F(PreservedVersionsTest, BlankSourceSuppliesNoZeros) {
  salvage_group({2});
  const pb::AcceptanceResult result = accept_blocks({{2}});
  EXPECT_EQ(read_block(2, 0), "lost");
  EXPECT_EQ(result.accepted_ranges_size(), 0);
  EXPECT_EQ(result.lost_ranges_size(), 1);
}

TEST_F(PreservedVersionsTest, CopyCarriesThemToANewReplica) {
  fill_blocks({0, 1}, 256, 'a');
  salvage_group({0});
  activate_epoch({{0}, {2, record.epoch() + 1}});
  copy_replica(2);
  crash_target(0);
  accept_blocks({{2}});
  EXPECT_THAT(read_blocks(2, {0, 255, 256}), ElementsAre("a", "a", "zero"));
}

TEST_F(PreservedVersionsTest, ReplicaThatMissedTheSalvageSuppliesItsVersions) {
  for (const bool is_repaired_first : {false, true}) {
    const char fill = is_repaired_first ? 'r' : 'c';
    activate_epoch({{0}, {1}});
    write({1}, make_write(0, make_version(make_token(Epoch{record.epoch()}, 1), 1), fill));
    salvage_group({0});
    activate_epoch({{0}, {1, record.epoch() + 1}});
    if (is_repaired_first) simulation.run_for(5s);
    ASSERT_EQ(read_block(1, 0) == "lost", is_repaired_first);
    copy_replica(1);
    accept_blocks({{0}});
    EXPECT_EQ(read_block(0, 0), std::string(1, fill));
  }
}

TEST_F(PreservedVersionsTest, ReplicaThatGetsTheMarksByRepairSuppliesItsUnwrittenBlocks) {
  salvage_group({2});
  activate_epoch({{2}, {.target_index = 1, .join_epoch = record.epoch() + 1, .complete_through_epoch = 1}});
  simulation.run_for(5s);
  ASSERT_EQ(read_block(1, 0), "lost");
  copy_replica(1);
  accept_blocks({{2}});
  EXPECT_EQ(read_block(2, 0), "zero");
}

TEST_F(PreservedVersionsTest, OverwriteFreesThemAndSurvivesTheAcceptance) {
  fill_blocks({0, 1}, 1024, 'a');
  salvage_group({0});
  activate_epoch({{0}, {1, record.epoch() + 1}});
  copy_replica(1);
  activate_epoch({{0}, {1}});
  const Token token = make_token(Epoch{record.epoch()}, 1);
  write({0, 1}, make_write(0, make_version(token, 1), 'n'));
  write({0, 1}, make_write(2, make_version(token, 2), 0, 1022));
  simulation.run_for(30s);
  for (const int index : {0, 1}) {
    EXPECT_EQ(read_versions(index, 0), "");
    EXPECT_EQ(read_versions(index, 1), "a");
    EXPECT_EQ(get_used_bytes(index), 2 * kBlockSize);
  }
  accept_blocks({{0}, {1}});
  EXPECT_THAT(read_blocks(1, {0, 1, 2}), ElementsAre("n", "a", "zero"));
  simulation.run_for(30s);
  EXPECT_EQ(read_versions(1, 1), "");
}

TEST_F(PreservedVersionsTest, VolumeDeletionFreesThem) {
  fill_blocks({0, 1}, 64, 'a');
  salvage_group({0});
  pb::TargetUpdate update;
  update.add_deleted_volume_ids(to_integer(kVolumeId));
  send_update(0, update);
  simulation.run_for(30s);
  EXPECT_EQ(get_used_bytes(0), 0);
}

TEST_F(PreservedVersionsTest, AcceptedBlockSupersedesNoWrite) {
  write({0, 1}, make_write(0, take_version(), 'a', 2));
  salvage_group({0});
  activate_epoch({{0}, {1, record.epoch() + 1}});
  copy_replica(1);
  const Version later_version = make_version(make_token(Epoch{record.epoch()}, 1), 1);
  accept_blocks({{0}, {1}});
  EXPECT_EQ(call(0, make_write(0, take_version(), 'o')).header.code, ErrorCode::kDataLoss);
  write({0, 1}, make_write(1, later_version, 'n'));
  EXPECT_THAT(read_blocks(0, {0, 1}), ElementsAre("a", "n"));
}

TEST_F(PreservedVersionsTest, ResumedAcceptanceListsItsEarlierBlocks) {
  salvage_group({0});
  const uint32_t first_epoch = accept_blocks({{0}}).epoch();
  EXPECT_EQ(accept_blocks({{0}}, first_epoch).accepted_ranges_size(), 1);
  EXPECT_EQ(accept_blocks({{0}}).accepted_ranges_size(), 0);
}

TEST_F(PreservedVersionsTest, WriteThatAFenceHasDroppedIsKeptButNotAccepted) {
  record.set_copy_count(2);
  write({0, 1}, make_write(0, take_version(), 'a', 2));
  write({0, 1}, make_write(1, take_version(), 'b'), false);
  write({0}, make_write(0, take_version(), 'f', 3), false);
  activate_epoch({{1}});
  *record.mutable_kept_versions() = targets[1]->results.received_versions(0).versions();
  record.mutable_kept_versions()->set_last_report_epoch(1);
  record.mutable_kept_versions()->add_complete_volume_ids(to_integer(kVolumeId));
  record.mutable_fence_history()->set_first_unfenced_epoch(2);
  restart_target(0);
  activate_epoch({{.target_index = 0, .complete_through_epoch = 1, .continuous_since_epoch = 2}},
                 pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(0));
  EXPECT_THAT(read_blocks(0, {0, 1, 2}), Each("lost"));
  EXPECT_EQ(read_versions(0, 0, VersionKind::kDropped), "f");
  accept_blocks({{0}});
  EXPECT_THAT(read_blocks(0, {0, 1, 2}), ElementsAre("a", "b", "zero"));
}

TEST_F(PreservedVersionsTest, UnsettledWriteIsAcceptedIfNoSurvivorHasReported) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  write({0, 1}, make_write(0, take_version(), 'u'), false);
  salvage_group({0});
  accept_blocks({{0}});
  EXPECT_EQ(read_block(0, 0), "u");
}

TEST_F(PreservedVersionsTest, ReportOfALaterEpochDropsNoWrite) {
  write({0, 1}, make_write(0, take_version(), 'u'), false);
  record.mutable_kept_versions()->set_last_report_epoch(2);
  record.mutable_kept_versions()->add_complete_volume_ids(to_integer(kVolumeId));
  salvage_group({0});
  accept_blocks({{0}});
  EXPECT_EQ(read_block(0, 0), "u");
}

TEST_F(PreservedVersionsTest, ReportDropsNoWriteOfASourceWithoutAHistory) {
  activate_epoch({{0}, {2}});
  write({0, 2}, make_write(0, make_version(make_token(Epoch{2}, 1), 2), 'u'), false);
  record.mutable_kept_versions()->set_last_report_epoch(2);
  record.mutable_kept_versions()->add_complete_volume_ids(to_integer(kVolumeId));
  salvage_group({2});
  accept_blocks({{2}});
  EXPECT_EQ(read_block(2, 0), "u");
}

TEST_F(PreservedVersionsTest, DamagedVersionIsRestoredFromTheMirror) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  salvage_group({0});
  activate_epoch({{0}, {1, record.epoch() + 1}});
  copy_replica(1);
  activate_epoch({{0}, {1}});
  corrupt_blocks(0, 'a');
  ASSERT_EQ(read_versions(0, 0), "");
  simulation.run_for(10s);
  EXPECT_EQ(read_versions(0, 0), "a");
  EXPECT_EQ(targets[0]->heartbeat.unreadable_blocks_size(), 0);
}

TEST_F(PreservedVersionsTest, DamagedDataStaysUnderItsMarkUntilItIsAccepted) {
  const auto flip_blocks = [&](int target_index, const std::vector<uint64_t>& offsets) {
    for (const uint64_t offset_bytes : offsets) targets[target_index]->disks[0]->flip_bit(offset_bytes);
  };
  const auto find_blocks = [&](int target_index, std::string_view fills) {
    sim::Disk& disk = *targets[target_index]->disks[0];
    std::vector<uint64_t> offsets;
    std::string page(kBlockSize, 0);
    for (const uint64_t offset_bytes : disk.list_written_pages()) {
      disk.read_bytes(offset_bytes, std::as_writable_bytes(std::span(page)));
      if (page.find_first_not_of(fills) == std::string::npos) offsets.push_back(offset_bytes);
    }
    return offsets;
  };
  // The first of each target is in a map page, and the second in the log.
  write({0}, make_write(0, take_version(), 'p'));
  write({1}, make_write(2, take_version(), 'r'));
  for (uint32_t block = 64; block < 4096; block += kMaxDataBlockCount)
    write({0, 1}, make_write(block, take_version(), 'a', kMaxDataBlockCount));
  write({0}, make_write(1, take_version(), 'q'));
  write({1}, make_write(3, take_version(), 's'), false);
  const std::array offsets{find_blocks(0, "pq"), find_blocks(1, "rs")};
  for (const int index : {0, 1}) flip_blocks(index, offsets[index]);
  for (int count = 0; count < 2; ++count) {
    salvage_group({0, 1});
    if (count == 0) EXPECT_EQ(targets[0]->heartbeat.completed_copies(0).damaged_source_uuids_size(), 2);
    activate_epoch({{0}, {1, record.epoch() + 1}});
    copy_replica(1);
    simulation.run_for(30s);
    for (const int index : {0, 1}) {
      EXPECT_TRUE(targets[index]->heartbeat.drives(0).lost_blocks(0).has_retained_data());
      restart_target(index);
      EXPECT_EQ(targets[index]->registration.drives(0).report().lost_blocks_size(), 1);
    }
  }
  for (const int index : {0, 1}) flip_blocks(index, offsets[index]);
  accept_blocks({{0}, {1}});
  EXPECT_THAT(read_blocks(0, {0, 1, 2, 3}), ElementsAre("p", "q", "r", "s"));
  simulation.run_for(200s);
  // The other volume of the group stays lost.
  const pb::UnreadableBlocks& lost_blocks = targets[0]->heartbeat.drives(0).lost_blocks(0);
  EXPECT_EQ(lost_blocks.block_count(), other_volume.volume().size_bytes() / kBlockSize);
  EXPECT_FALSE(lost_blocks.has_retained_data());
}

// The parameter is the target that stores the result of the salvage.
class TornVersionTest : public PreservedVersionsTest, public testing::WithParamInterface<int> {};

TEST_P(TornVersionTest, TornDataStaysUnderItsMarkUntilItIsAccepted) {
  const int destination_index = GetParam();
  const int source_index = 2 - destination_index;
  write({0, 1}, make_write(0, take_version(), 'a'));
  write({0, 1}, make_write(0, take_version(), 't', 2), false);
  crash_target(1);
  tear_last_commit(0, 't');
  for (int count = 0; count < 2; ++count) {
    salvage_group({destination_index, source_index});
    activate_epoch({{destination_index}, {source_index, record.epoch() + 1}});
    copy_replica(source_index);
    // Reuses the freed space of the drive.
    const Token token = make_token(Epoch{record.epoch()}, 1);
    for (uint64_t minor = 1; minor <= 300; ++minor)
      write({0, 2}, make_write(64, make_version(token, minor), 'w', kMaxDataBlockCount));
    simulation.run_for(30s);
    EXPECT_TRUE(targets[0]->heartbeat.drives(0).lost_blocks(0).has_retained_data());
    EXPECT_THAT(read_blocks(0, {0, 1}), Each("lost"));
    restart_target(0);
  }
  undo_corruption(0, 't');
  accept_blocks({{destination_index}, {source_index}});
  EXPECT_THAT(read_blocks(2, {0, 1}), Each("t"));
  simulation.run_for(30s);
  EXPECT_FALSE(targets[0]->heartbeat.drives(0).lost_blocks(0).has_retained_data());
}

INSTANTIATE_TEST_SUITE_P(Destinations, TornVersionTest, testing::Values(0, 2));

TEST_F(PreservedVersionsTest, SalvageOfAFullDriveCompletes) {
  uint32_t block_count = 0;
  for (;; block_count += kMaxDataBlockCount) {
    const RawRequest request = make_write(block_count, take_version(), 'a', kMaxDataBlockCount);
    if (call(0, request).header.code != ErrorCode::kOk) break;
    write({0, 1}, request);
  }
  salvage_group({0});
  EXPECT_EQ(read_versions(0, block_count - 1), "a");
  activate_epoch({{0}, {.target_index = 1, .join_epoch = record.epoch() + 1}});
  copy_replica(1);
  EXPECT_FALSE(accept_blocks({{0}, {1}}).is_out_of_space());
  EXPECT_THAT(read_blocks(1, {0, block_count - 1}), Each("a"));
}

TEST_F(PreservedVersionsTest, CrashesDuringTheSalvageLoseNoVersion) {
  fill_blocks({0, 1}, 512, 'a');
  fill_blocks({1}, 256, 'b');
  plan_epoch({{0}});
  for (Duration delay = 500us; delay < 20ms; delay += 500us) {
    activate_epoch({{.target_index = 0, .complete_through_epoch = 1}, {.target_index = 1}},
                   pb::GROUP_PHASE_SALVAGING);
    simulation.run_for(delay);
    restart_target(0);
  }
  salvage_group({0, 1});
  for (uint32_t block = 0; block < 512; block += 17)
    EXPECT_EQ(read_versions(0, block), block < 256 ? "ba" : "a");
}

// Target 1 has missed a writable epoch, so it cannot disprove the write.
TEST_F(PreservedVersionsTest, ContentBeforeADamagedWriteIsAcceptedOnceItsWriterHasDetached) {
  write({0, 1}, make_write(0, take_version(), 'a'));
  activate_epoch({{0}, {2, 2}});
  activate_epoch({{0}, {.target_index = 1, .join_epoch = 3, .complete_through_epoch = 1}});
  write({0}, make_write(0, make_version(make_token(Epoch{3}, 1), 1), 'f'), false);
  corrupt_blocks(0, 'f');
  copy_replica(1);
  ASSERT_EQ(read_block(1, 0), "damaged");
  EXPECT_EQ(accept_blocks({{0}, {1}}).deferred_block_count(), 1);
  volume.clear_attachments();
  publish_volume();
  EXPECT_EQ(accept_blocks({{0}, {1}}).accepted_ranges_size(), 1);
  for (const int index : {0, 1}) EXPECT_EQ(read_block(index, 0), "a");
}

TEST_F(PreservedVersionsTest, AttachmentCannotAccessThem) {
  for (RawRequest request : {make_request(Opcode::kRead, kWriter), make_write(0, take_version(), 'x')}) {
    request.header.range = to_version_namespace(request.header.range, {VersionKind::kPreserved});
    EXPECT_EQ(call(0, request).header.code, ErrorCode::kPermissionDenied);
  }
}

}  // namespace
}  // namespace twinblock::test
