#include <fstream>

#include "io/task_scope.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

constexpr uint64_t kDriveSize = 16 << 20;

struct Medium {
  const char* name;
  const char* parent_directory;
  bool is_buffered;
};

class DriveTest : public LoopFixture, public testing::WithParamInterface<Medium> {
 public:
  void SetUp() override {
    std::ofstream(path).close();
    std::filesystem::resize_file(path, kDriveSize);
    drive = take_value(loop->open_drive(path, {.is_buffered = GetParam().is_buffered}));
  }
  ErrorCode run(Task<Status> task) { return run_task(*loop, std::move(task)).get_code(); }

  TemporaryDirectory directory{GetParam().parent_directory};
  std::string path = directory.get_path("drive");
  std::unique_ptr<Drive> drive;
  Buffer data{to_bytes(make_random_text(2 << 20))};
  Buffer result{data.size()};
};

TEST_P(DriveTest, ReadsBackADurableWrite) {
  EXPECT_EQ(drive->get_size_bytes(), kDriveSize);
  ASSERT_EQ(run(drive->allocate(0, kDriveSize)), ErrorCode::kOk);
  ASSERT_EQ(run(drive->write_durably(drive->get_alignment_bytes(), data)), ErrorCode::kOk);
  ASSERT_EQ(run(drive->read(drive->get_alignment_bytes(), result)), ErrorCode::kOk);
  EXPECT_TRUE(to_text(result) == to_text(data));
  ASSERT_EQ(run(drive->deallocate(0, kDriveSize)), ErrorCode::kOk);
  EXPECT_EQ(std::filesystem::file_size(path), kDriveSize);
}

TEST_P(DriveTest, PreallocatedFileKeepsItsSpace) {
  const auto reopen_drive = [&] {
    drive.reset();
    drive = take_value(loop->open_drive(path, {}));
  };
  EXPECT_FALSE(drive->is_preallocated());
  ASSERT_EQ(run(drive->allocate(0, kDriveSize / 2)), ErrorCode::kOk);
  reopen_drive();
  EXPECT_FALSE(drive->is_preallocated());
  ASSERT_EQ(run(drive->allocate(0, kDriveSize)), ErrorCode::kOk);
  reopen_drive();
  EXPECT_TRUE(drive->is_preallocated());
  ASSERT_EQ(run(drive->deallocate(0, kDriveSize)), ErrorCode::kOk);
  reopen_drive();
  EXPECT_TRUE(drive->is_preallocated());
}

TEST_P(DriveTest, ReadsBackScatteredWrites) {
  std::vector<DriveWrite> writes;
  for (size_t offset = 0; offset < data.size(); offset += 4096) {
    writes.insert(writes.begin(), {offset, ByteSpan(data).subspan(offset, 4096)});
  }
  ASSERT_EQ(run(drive->write(writes)), ErrorCode::kOk);
  ASSERT_EQ(run(drive->sync()), ErrorCode::kOk);
  ASSERT_EQ(run(drive->read(0, result)), ErrorCode::kOk);
  EXPECT_TRUE(to_text(result) == to_text(data));
}

TEST_P(DriveTest, ReportsBadRangesAndTruncation) {
  EXPECT_EQ(run(drive->write_durably(kDriveSize - 4096, data)), ErrorCode::kOutOfRange);
  EXPECT_EQ(run(drive->read(~uint64_t{4095}, result)), ErrorCode::kOutOfRange);
  std::filesystem::resize_file(path, 8192);
  EXPECT_EQ(run(drive->read(0, result)), ErrorCode::kIoError);
}

TEST_P(DriveTest, MediumIdSurvivesARenameButNotACopy) {
  const uint32_t medium_id = std::exchange(drive, nullptr)->get_hardware_ids().medium_id;
  std::filesystem::rename(path, path + "-renamed");
  std::filesystem::copy_file(path + "-renamed", path);
  EXPECT_EQ(take_value(loop->open_drive(path + "-renamed", {}))->get_hardware_ids().medium_id, medium_id);
  EXPECT_NE(take_value(loop->open_drive(path, {}))->get_hardware_ids().medium_id, medium_id);
}

TEST_P(DriveTest, RefusesASecondOpen) {
  EXPECT_EQ(loop->open_drive(path, {}).get_code(), ErrorCode::kBusy);
  EXPECT_EQ(loop->open_drive(path + "-missing", {}).get_code(), ErrorCode::kNotFound);
  drive.reset();
  EXPECT_TRUE(loop->open_drive(path, {}).is_ok());
}

Task<> read_repeatedly(Drive& drive, MutableByteSpan buffer) {
  while ((co_await drive.read(0, buffer)).is_ok()) {
  }
}

TEST_P(DriveTest, KeepsPollingAndReleasesTheBufferOfACancelledRead) {
  ASSERT_EQ(run(drive->write_durably(0, data)), ErrorCode::kOk);
  TaskScope scope(*loop);
  scope.spawn(read_repeatedly(*drive, result));
  bool has_run = false;
  loop->post([&] { has_run = true; });
  EXPECT_TRUE(run_until([&] { return has_run; }));
  scope.cancel_all();
  std::ranges::fill(result, std::byte{});
  run_for(50ms);
  EXPECT_EQ(std::ranges::count(result, std::byte{}), std::ssize(result));
}

INSTANTIATE_TEST_SUITE_P(Media, DriveTest,
                         testing::Values(Medium{"tmpfs", "/dev/shm", false},
                                         Medium{"direct", "/var/tmp", false},
                                         Medium{"buffered", "/var/tmp", true}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace twinblock
