#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class ResizeTest : public ManagerFixture {
 protected:
  ErrorCode resize_volume(uint64_t size_bytes) {
    return run_admin(fmt::format("update_volume {{ name: 'v' size_bytes: {} }}", size_bytes)).get_code();
  }
};

TEST_F(ResizeTest, ExtentCountGrowsLogarithmically) {
  start_cluster();
  uint64_t size_bytes = kMiB;
  create_volume("v", size_bytes);
  for (int count = 0; count < 5000; ++count)
    ASSERT_EQ(resize_volume(size_bytes += kMiB / 2), ErrorCode::kOk) << count;
  const pb::VolumeRecord record = show_volume("v").volume().volume();
  EXPECT_EQ(record.size_bytes(), size_bytes);
  EXPECT_LT(record.extents_size(), 150);
  uint64_t allocated_bytes = 0;
  for (const pb::VolumeExtent& extent : record.extents())
    allocated_bytes += extent.column_block_count() * kBlockSize * extent.group_ids_size();
  EXPECT_LT(allocated_bytes, size_bytes + size_bytes / 15);
}

TEST_F(ResizeTest, FailsOnlyIfTheRequestedBytesDoNotFit) {
  start_cluster();
  uint64_t size_bytes = 4 * kGiB;
  create_volume("v", size_bytes);
  while (resize_volume(size_bytes + kMiB) == ErrorCode::kOk) size_bytes += kMiB;
  EXPECT_EQ(run_admin(fmt::format("create_volume {{ name: 'w' size_bytes: {} }}", kMiB)).get_code(),
            ErrorCode::kNoSpace);
}

TEST_F(ResizeTest, FinalSizeMustFitWithTheFinalCopyCount) {
  start_cluster();
  create_volume("v");
  const auto update_volume = [&](uint64_t size_bytes, int copy_count) {
    return run_admin(fmt::format("update_volume {{ name: 'v' size_bytes: {} copy_count: {} }}", size_bytes,
                                 copy_count))
        .get_code();
  };
  const uint64_t provisioned_bytes = get_status().provisioned_bytes();
  EXPECT_EQ(update_volume(5 * kGiB, 3), ErrorCode::kNoSpace);
  EXPECT_EQ(get_status().provisioned_bytes(), provisioned_bytes);
  EXPECT_EQ(show_volume("v").volume().volume().copy_count(), 2);
  EXPECT_EQ(update_volume(128 * kMiB, 3), ErrorCode::kOk);
  ASSERT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(get_status().provisioned_bytes(), 3 * provisioned_bytes);
  EXPECT_EQ(update_volume(5 * kGiB, 2), ErrorCode::kOk);
}

TEST_F(ResizeTest, GrowsWithFewerCopiesWhileTheSurplusOnesFillTheReserve) {
  start_cluster(3);
  create_volume("v", 3 * kGiB, 3);
  const uint64_t size_bytes = 3 * kGiB + 128 * kMiB;
  expect_admin(fmt::format("update_volume {{ name: 'v' size_bytes: {} copy_count: 2 }}", size_bytes));
  simulation.run_for(10s);
  EXPECT_EQ(get_status().provisioned_bytes(), 2 * size_bytes);
}

}  // namespace
}  // namespace twinblock::manager
