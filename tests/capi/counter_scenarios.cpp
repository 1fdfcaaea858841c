// Fetch-and-add.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "scenario_support.h"

namespace twinblock {
namespace {

void count_success(twinblock_status status, void* success_count) {
  EXPECT_EQ(status, TWINBLOCK_OK) << twinblock_get_last_error();
  ++*static_cast<size_t*>(success_count);
}

TEST(Library, AdditionWrapsAndChangesOnlyItsCounter) {
  Node node;
  for (const twinblock_mode mode : {TWINBLOCK_MODE_EXCLUSIVE, TWINBLOCK_MODE_SHARED}) {
    Volume volume(node, "data", {.mode = mode});
    for (const uint32_t flags : {0U, TWINBLOCK_IO_ALLOW_GAPS}) {
      Bytes block(kBlock, std::byte{0xff});
      ASSERT_EQ(volume.write(kVolumeSize - kBlock, block), TWINBLOCK_OK);
      uint64_t value = 0;
      ASSERT_EQ(volume.fetch_and_add(kVolumeSize - 8, 3, flags, value), TWINBLOCK_OK);
      EXPECT_EQ(value, UINT64_MAX);
      ASSERT_EQ(volume.fetch_and_add(kVolumeSize - 8, 0, flags, value), TWINBLOCK_OK);
      EXPECT_EQ(value, 2);
      std::fill(block.end() - 8, block.end(), std::byte{0});
      block[kBlock - 8] = std::byte{2};
      EXPECT_EQ(read_bytes(volume, kVolumeSize - kBlock, kBlock), block);
    }
  }
}

TEST(Library, SubmittedAdditionsGetConsecutiveValues) {
  Node node({.threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data", kShared);
  std::vector<uint64_t> values(200);
  size_t success_count = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const twinblock_io_request request{.struct_size = sizeof(request),
                                       .operation = TWINBLOCK_OPERATION_FETCH_AND_ADD,
                                       .flags = index % 4 == 0 ? 0 : TWINBLOCK_IO_ALLOW_GAPS,
                                       .offset_bytes = 520,
                                       .callback = count_success,
                                       .user_data = &success_count,
                                       .addend = 1,
                                       .previous_value = &values[index]};
    ASSERT_EQ(twinblock_submit_io(volume.get_handle(), &request), TWINBLOCK_OK);
  }
  EXPECT_EQ(success_count, 0);
  while (success_count < values.size()) node.poll(-1);
  std::ranges::sort(values);
  std::vector<uint64_t> expected(values.size());
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(values, expected);
}

TEST(Library, RejectsBadAdditions) {
  Node node;
  Volume volume(node, "data");
  Volume reader(node, "data", {.mode = TWINBLOCK_MODE_READ_ONLY});
  uint64_t value = 77;
  EXPECT_EQ(volume.fetch_and_add(4, 1, 0, value), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume.fetch_and_add(0, 1, 2, value), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(volume.fetch_and_add(kVolumeSize, 1, 0, value), TWINBLOCK_OUT_OF_RANGE);
  EXPECT_EQ(volume.fetch_and_add(UINT64_MAX - 7, 1, 0, value), TWINBLOCK_OUT_OF_RANGE);
  EXPECT_EQ(reader.fetch_and_add(0, 1, 0, value), TWINBLOCK_READ_ONLY);
  EXPECT_EQ(twinblock_fetch_and_add(nullptr, 0, 1, 0, &value), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_fetch_and_add(volume.get_handle(), 0, 1, 0, nullptr), TWINBLOCK_INVALID_ARGUMENT);
  const twinblock_request request{.operation = TWINBLOCK_OPERATION_FETCH_AND_ADD, .callback = count_success};
  EXPECT_EQ(twinblock_submit(volume.get_handle(), &request), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(value, 77);
  EXPECT_EQ(read_bytes(volume, 0, kBlock), Bytes(kBlock));
}

}  // namespace
}  // namespace twinblock
