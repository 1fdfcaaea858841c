#include <gmock/gmock.h>

#include "sim_environment/simulation.h"
#include "store/blank_check.h"
#include "store/block_store.h"
#include "target/write_filtering_drive.h"

namespace twinblock {
namespace {

class ZeroReadingDrive final : public WriteFilteringDrive {
 public:
  using WriteFilteringDrive::WriteFilteringDrive;

  Task<Status> read_uncached(uint64_t /*offset_bytes*/, MutableByteSpan data) override {
    std::ranges::fill(data, std::byte{});
    co_return Status();
  }
  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    return drive_->write_durably(offset_bytes, data);
  }
  Task<Status> write(std::span<const DriveWrite> writes) override { return drive_->write(writes); }
};

class BlankDriveTest : public testing::TestWithParam<uint64_t> {
 protected:
  BlankDriveTest() { disk->is_preallocated = true; }

  Status format() {
    TWINBLOCK_RETURN_IF_ERROR(simulation.run_task(check_blank(process, *drive)));
    return simulation.run_task(format_drive(process, *drive, {"drive-1", "cluster-1"}, {}, false));
  }

  sim::Simulation simulation;
  sim::Process& process = simulation.add_process("target");
  std::shared_ptr<sim::Disk> disk = simulation.create_disk("disk", GetParam());
  std::unique_ptr<Drive> drive = disk->open(process);
};

TEST_P(BlankDriveTest, StoreThatReadsAsZerosIsNotBlank) {
  ASSERT_TRUE(format().is_ok());
  ZeroReadingDrive faulty_drive(*drive);
  EXPECT_THAT(simulation.run_task(check_blank(process, faulty_drive)).get_message(),
              testing::HasSubstr("does not return what was written"));
  EXPECT_TRUE(simulation.run_task(open_block_store(process, *drive, {})).is_ok());
}

TEST_P(BlankDriveTest, InterruptedFormatCanBeRepeated) {
  std::vector<std::shared_ptr<sim::Disk>> images;
  disk->write_observer = [&] { images.push_back(disk->clone()); };
  ASSERT_TRUE(format().is_ok());
  images.pop_back();  // It has the superblocks.
  ASSERT_EQ(images.size(), 2);
  for (const auto& image : images) {
    drive = image->open(process);
    EXPECT_TRUE(format().is_ok());
  }
}

INSTANTIATE_TEST_SUITE_P(, BlankDriveTest, testing::Values(16 << 20, (100 << 20) + 512, 1 << 30));

}  // namespace
}  // namespace twinblock
