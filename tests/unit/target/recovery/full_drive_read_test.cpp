#include <gtest/gtest-spi.h>

#include "unit/target/recovery/full_drive_fixture.h"

namespace twinblock::test {
namespace {

// Target 0 has also used its repair reserve.
class FullDriveReadTest : public FullDriveTest {
 protected:
  FullDriveReadTest() {
    for (uint32_t block = kLastMissingBlock + 1;; ++block) {
      RawRequest request = make_write(block, take_version(), 'r');
      request.header.opcode = Opcode::kRepairWrite;
      if (call(0, request).header.code == ErrorCode::kNoSpace) break;
      write({0, 1}, request);
    }
    simulation.run_for(1s);
  }
  void rejoin_full_replica() { activate_epoch({{1}, {0, record.epoch() + 1}}); }
  void discard_blocks(uint32_t first_block, uint32_t block_count) {
    RawRequest request = make_request(Opcode::kWrite, kWriter, first_block, block_count);
    request.runs = {{.first_block = first_block,
                     .block_count = block_count,
                     .version = take_version(),
                     .flags = kRunZero}};
    write({0, 1}, request);
  }
  // The repair step of a fence that has started over because target 0 is full.
  void request_fence_repair() {
    record.add_unrepaired_volume_ids(to_integer(kVolumeId));
    activate_epoch({{0}, {1}});
    pb::TargetUpdate update;
    pb::RepairRequest& request = *update.add_repairs();
    request.set_repair_id(record.epoch());
    request.set_group_id(to_integer(kGroupId));
    request.set_epoch(record.epoch());
    request.set_volume_id(to_integer(kVolumeId));
    send_update(0, update);
    simulation.run_for(100ms);
  }
  void fence_writers() {
    auto& attachments = *volume.mutable_attachments();
    for (int index = attachments.size() - 1; index >= 0; --index) {
      if (AttachmentId{attachments[index].attachment_id()} != kReader) attachments.DeleteSubrange(index, 1);
    }
    publish_volume();
  }
  void free_space() { discard_blocks(0, kMissingBlockCount); }
};

TEST_F(FullDriveReadTest, ReturnsTheContentBeforeARefusedWriteUntilItsRepairFits) {
  write({1}, make_write(kFirstMissingBlock, take_version(), 'n'), false);
  EXPECT_EQ(read_as_client(kFirstMissingBlock), "zero");
  EXPECT_EQ(read_block(0, kFirstMissingBlock), "unwritten");
  free_space();
  EXPECT_EQ(read_as_client(kFirstMissingBlock), "n");
  EXPECT_EQ(read_block(0, kFirstMissingBlock), "n");
}

TEST_F(FullDriveReadTest, DoesNotReturnTheContentBeforeAFencedWriteThatMayStillBeRepaired) {
  write({1}, make_write(kFirstMissingBlock, take_version(), 'n'), false);
  record.add_unrepaired_volume_ids(to_integer(kOtherVolumeId));
  activate_epoch({{0}, {1}});
  EXPECT_EQ(read_as_client(kFirstMissingBlock), "zero");
  record.add_unrepaired_volume_ids(to_integer(kVolumeId));
  activate_epoch({{0}, {1}});
  EXPECT_NE(read_as_client(kFirstMissingBlock), "zero");
  free_space();
  EXPECT_EQ(read_as_client(kFirstMissingBlock), "n");
}

TEST_F(FullDriveReadTest, RevertsARefusedWriteOnceNoWriterIsAttached) {
  RawRequest request = make_write(kFirstMissingBlock, take_version(), 'n');
  write({1}, request, false);
  request_fence_repair();
  EXPECT_EQ(read_block(1, kFirstMissingBlock), "n");
  fence_writers();
  request_fence_repair();
  EXPECT_EQ(read_block(1, kFirstMissingBlock), "zero");
  EXPECT_EQ(read_as_client(kFirstMissingBlock), "zero");

  // A read that fetched the write before its reversal must not return it.
  request.header = make_request(Opcode::kRepairWrite, AttachmentId{}, kFirstMissingBlock).header;
  EXPECT_EQ(call(0, request).header.code, ErrorCode::kNoSpace);
}

TEST_F(FullDriveReadTest, RevertsARefusedWriteAboveLayer0ToAnUnwrittenBlock) {
  add_live_layer();
  write({1}, make_write(0, take_version(), 'n'), false);
  fence_writers();
  request_fence_repair();
  simulation.run_for(1s);  // The revert first probes the 1,024 segments of layer 0.
  EXPECT_EQ(read_block(1, 0), "inherited");
}

TEST_F(FullDriveReadTest, RevertsNoWriteThatBothReplicasHave) {
  write({0, 1}, make_write(0, take_version(), 'n'), false);
  fence_writers();
  request_fence_repair();
  EXPECT_EQ(read_as_client(0), "n");
}

TEST_F(FullDriveReadTest, SyncingReplicaStoresTheVersionThatAReadReturns) {
  write({1}, make_write(kFirstMissingBlock, take_version(), 'n'), false);
  rejoin_full_replica();
  EXPECT_EQ(read_as_client(kFirstMissingBlock), "n");
  EXPECT_EQ(read_as_client(kFirstMissingBlock), "n");
  EXPECT_EQ(read_block(0, kFirstMissingBlock), "damaged");
  free_space();
  simulation.run_for(3s);
  EXPECT_EQ(read_block(0, kFirstMissingBlock), "n");
}

TEST_F(FullDriveReadTest, VersionWithoutDataSupersedesNoWrite) {
  const Version lower_version = take_version();
  write({1}, make_write(kFirstMissingBlock, take_version(), 'n'), false);
  rejoin_full_replica();
  ASSERT_EQ(read_as_client(kFirstMissingBlock), "n");
  EXPECT_EQ(call(0, make_write(kFirstMissingBlock, lower_version, 'l')).header.code, ErrorCode::kNoSpace);
}

TEST_F(FullDriveReadTest, CopyThatHasPassedAVersionWithoutDataDoesNotComplete) {
  // This block stops the pass after it has compared the other one.
  write({1}, make_write(kFirstMissingBlock, take_version(), 's'));
  rejoin_full_replica();
  permit_copy(0);
  ASSERT_FALSE(wait_for_copy(0, 3s));
  constexpr uint32_t kComparedBlock = 3000;
  write({1}, make_write(kComparedBlock, take_version(), 'n'), false);
  ASSERT_EQ(read_as_client(kComparedBlock), "n");
  discard_blocks(kFirstMissingBlock, 1);
  EXPECT_FALSE(wait_for_copy(0, 3s));
  free_space();
  EXPECT_TRUE(wait_for_copy(0));
  EXPECT_EQ(read_block(0, kComparedBlock), "n");
}

// Target 1 holds a write that target 0 refuses.
class RefusedWriteHolderTest : public FullDriveReadTest {
 protected:
  RefusedWriteHolderTest() {
    raise_feature_level(1);
    write({1}, make_write(kFirstMissingBlock, take_version(), 'n'), false);
  }
  bool does_holder_request_rejoin() {
    simulation.run_for(4s);
    const auto& requests = targets[1]->heartbeat.epoch_requests();
    return requests.size() == 1 && requests[0].refused_write_holder_uuids_size() == 1 &&
           requests[0].refused_write_holder_uuids(0) == record.replicas(1).drive_uuid();
  }
};

TEST_F(RefusedWriteHolderTest, RequestsARejoinUntilTheRepairFits) {
  EXPECT_TRUE(does_holder_request_rejoin());
  EXPECT_TRUE(targets[0]->heartbeat.epoch_requests().empty());
  free_space();
  EXPECT_FALSE(does_holder_request_rejoin());
}

TEST_F(RefusedWriteHolderTest, RequestsNoRejoinIfTheWriteMayHaveBeenAcknowledged) {
  merge_replicas({{.target_index = 0, .is_unproven = true}, {1}});
  ASSERT_EQ(read_block(0, kFirstMissingBlock), "torn");
  EXPECT_FALSE(does_holder_request_rejoin());
}

TEST_F(RefusedWriteHolderTest, RequestsNoRejoinIfAFenceMayHaveFollowedTheWrite) {
  activate_epoch({{0}, {1}});
  EXPECT_FALSE(does_holder_request_rejoin());
}

using KnownIssueOfFullHolders = RefusedWriteHolderTest;

TEST_F(KnownIssueOfFullHolders, BlockIsReadableAfterAFenceBesideAnotherWriter) {
  targets[1]->disks[0]->faults.is_full = true;
  for (uint32_t block = 2 * kFirstMissingBlock;
       call(1, make_write(block, take_version(), 'n')).header.code == ErrorCode::kOk;)
    ++block;
  if (does_holder_request_rejoin()) {
    activate_epoch({{0}, {1, record.epoch() + 1}});
    copy_replica(1);
  }
  request_fence_repair();
  const std::string content = read_as_client(kFirstMissingBlock);
  const bool is_readable = content == "zero";
  EXPECT_TRUE(is_readable || content == get_error_name(ErrorCode::kNoSpace)) << content;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

// Target 0 succeeds the evicted target 2, and the mirror fails. KnownIssueOfSkippedHandover starts from this
// report.
class FullSuccessorTest : public FullDriveReadTest {
 protected:
  bool does_salvage_complete(bool has_refused_write) {
    activate_epoch({{1}, {2, record.epoch() + 1}});
    copy_replica(2);
    activate_epoch({{1}, {2}});
    simulation.run_for(3s);
    const uint32_t evicted_epoch = record.epoch();
    rejoin_full_replica();
    if (has_refused_write) {
      write({1}, make_write(kFirstMissingBlock, take_version(), 'n'), false);
      EXPECT_EQ(read_as_client(kFirstMissingBlock), "n");
    }
    crash_target(1);
    record.set_is_automatic_salvage(true);
    record.mutable_fence_history()->set_first_unfenced_epoch(1);
    activate_epoch(
        {{.target_index = 2, .join_epoch = evicted_epoch + 2, .complete_through_epoch = evicted_epoch},
         {.target_index = 0, .join_epoch = evicted_epoch + 1, .continuous_since_epoch = evicted_epoch + 1}},
        pb::GROUP_PHASE_SALVAGING);
    return wait_for_copy(2, 10s);
  }
};

TEST_F(FullSuccessorTest, AutomaticSalvageCompletes) { EXPECT_TRUE(does_salvage_complete(false)); }

TEST_F(FullSuccessorTest, AutomaticSalvageCannotProveARefusedWriteThatAReadHasReturned) {
  ASSERT_FALSE(does_salvage_complete(true));
  ASSERT_EQ(targets[2]->heartbeat.copies_size(), 1);
  EXPECT_EQ(targets[2]->heartbeat.copies(0).unprovable_epoch(), record.epoch());
}

TEST_F(FullDriveReadTest, CompleteCopyOmitsNoData) {
  rejoin_full_replica();
  copy_replica(0);
  write({1}, make_write(kFirstMissingBlock, take_version(), 'n'), false);
  EXPECT_NE(read_as_client(kFirstMissingBlock), "n");
  EXPECT_EQ(read_block(0, kFirstMissingBlock), "unwritten");
}

}  // namespace
}  // namespace twinblock::test
