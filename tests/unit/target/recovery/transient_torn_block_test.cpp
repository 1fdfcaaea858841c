#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {
namespace {

// Block 0 is torn on both replicas.
class TransientTornBlockTest : public RecoveryTest {
 protected:
  TransientTornBlockTest() {
    write({0, 1}, make_write(0, take_version(), 'a'));
    write({0, 1}, make_write(0, take_version(), 't'), false);
    crash_target(1);
    for (const int index : {0, 1}) tear_last_commit(index, 't');
  }
  void end_fault(int target_index) {
    sim::Disk& disk = *targets[target_index]->disks.front();
    std::string page(kBlockSize, 0);
    for (const uint64_t offset_bytes : disk.list_written_pages()) {
      disk.read_bytes(offset_bytes, std::as_writable_bytes(std::span(page)));
      const size_t position = page.find('u' + std::string(kSectorSize - 1, 't'));
      if (position != std::string::npos) disk.flip_bit(offset_bytes + position);
    }
  }
};

TEST_F(TransientTornBlockTest, TornBlockReturnsWhenItsFaultEnds) {
  merge_replicas({{0}, {1}});
  ASSERT_THAT(read_block(0, 0), testing::StartsWith("torn"));
  end_fault(0);
  simulation.run_for(30s);
  EXPECT_THAT((std::array{read_block(0, 0), read_block(1, 0)}), testing::Each("t"));
}

TEST_F(TransientTornBlockTest, SalvageKeepsATornBlockWhoseFaultHasEnded) {
  end_fault(0);
  activate_epoch({{2}, {.target_index = 0, .complete_through_epoch = 1}}, pb::GROUP_PHASE_SALVAGING);
  ASSERT_TRUE(wait_for_copy(2));
  EXPECT_EQ(read_block(2, 0), "t");
}

}  // namespace
}  // namespace twinblock::test
