// R10: a map page of the only complete replica is intact again after its blocks were marked as lost.
#include "protocol/drive_checksum.h"
#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

using testing::ElementsAre;

class LostPageTest : public RecoveryTest {
 protected:
  LostPageTest() {
    raise_feature_level(0);
    write({0, 1}, make_write(0, take_version(), 'a', 2));
    write({0, 1}, make_write(2, take_version(), 0));
    for (uint32_t block = 4; block < 1024; block += 64)
      write({0, 1}, make_write(block, take_version(), 'b', 64));
    damage_first_map_page(0);
    activate_epoch({{0}, {2, 2}});
    EXPECT_EQ(read_block(0, 0), "not ready");
    activate_epoch({{0}, {2, 2}});
    simulation.run_for(10s);
    EXPECT_EQ(read_block(0, 0), "lost");
    flip_first_map_page(0);
  }
  void detach_writers() {
    volume.mutable_attachments()->DeleteSubrange(0, 2);
    publish_volume();
    simulation.run_for(60s);
  }
};

TEST_F(LostPageTest, RestoresEveryKindOfBlockButNoOverwrittenOne) {
  write({0, 2}, make_write(1, make_version(make_token(Epoch{3}, 1), 0), 'n'));
  detach_writers();
  for (const int index : {0, 2})
    EXPECT_THAT(read_blocks(index, {0, 1, 2, 3, 100}), ElementsAre("a", "n", "zero", "zero", "b"));
}

TEST_F(LostPageTest, AcknowledgesNoWriteThatTheRestoredBlockWouldHide) {
  simulation.run_for(60s);
  RawRequest request = make_write(0, take_version(), 'n');
  for (const Opcode opcode : {Opcode::kWrite, Opcode::kRepairWrite}) {
    request.header.opcode = opcode;
    EXPECT_EQ(call(0, request).header.code, ErrorCode::kDataLoss);
  }
  detach_writers();
  EXPECT_EQ(read_block(0, 0), "a");
}

TEST_F(LostPageTest, AutomaticSalvageMakesItsUnprovenMarksFinal) {
  record.set_is_automatic_salvage(true);
  activate_epoch({{.target_index = 0, .complete_through_epoch = 3}}, pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(0));
  record.set_is_automatic_salvage(false);
  activate_epoch({{0}, {2, 5}});
  detach_writers();
  EXPECT_THAT(read_blocks(0, {0, 1000}), ElementsAre("lost", "b"));
}

class SkippedPageTest : public RecoveryTest {
 protected:
  void merge_with_damaged_page() {
    fill_blocks({0, 1}, 1024, 'a');
    damage_first_map_page(0);
    activate_epoch({{0}, {2, 2}});
    ASSERT_EQ(read_block(0, 0), "not ready");
    activate_epoch({{.target_index = 0, .has_damaged_map = true, .is_unproven = true}, {2, 2}},
                   pb::GROUP_PHASE_MERGING);
    ASSERT_TRUE(wait_for_copy(0));
  }
};

TEST_F(SkippedPageTest, PageStaysLostAfterTheRecordHasDroppedItsMerge) {
  raise_feature_level(0);
  merge_with_damaged_page();
  flip_first_map_page(0);
  record.add_outdated_page_drive_checksums(compute_drive_checksum(record.replicas(0).drive_uuid()));
  activate_epoch({{0}, {2, 2}});
  volume.mutable_attachments()->DeleteSubrange(0, 2);
  publish_volume();
  simulation.run_for(60s);
  EXPECT_THAT(read_blocks(0, {0, 1000}), ElementsAre("lost", "a"));
}

TEST_F(SkippedPageTest, CrashDoesNotReviveAPageThatAMergeHasSkipped) {
  merge_with_damaged_page();
  crash_target(0);
  flip_first_map_page(0);
  start_target(0);
  pb::MergeSource& source = *record.add_recent_merge_sources();
  source.set_drive_checksum(compute_drive_checksum(record.replicas(0).drive_uuid()));
  source.set_merge_epoch(record.epoch());
  activate_epoch({{0}, {2, 2}});
  simulation.run_for(1s);
  EXPECT_THAT(read_blocks(0, {0, 1000}), ElementsAre("lost", "a"));
}

}  // namespace
}  // namespace twinblock::test
