#include <fcntl.h>
#include <unistd.h>

#include <array>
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
  // A buffered drive has several, of which the lowest holds the lock.
  int find_drive_descriptor() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::error_code error; std::filesystem::equivalent(entry, path, error))
        return std::stoi(entry.path().filename());
    }
    return -1;
  }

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

// The duplicate stands for the reference that io_uring can still hold after a completion.
TEST_P(DriveTest, ClosedDriveIsUnlockedWhileTheKernelRefersToItsFile) {
  const FileDescriptor duplicate(fcntl(find_drive_descriptor(), F_DUPFD_CLOEXEC, 0));
  ASSERT_TRUE(duplicate.is_valid());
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

// A read hangs because the descriptor of the drive refers to an empty pipe while it is submitted.
class HungDriveTest : public DriveTest {
 public:
  void cancel_hung_read() {
    const int drive_descriptor = find_drive_descriptor();
    const FileDescriptor file(fcntl(drive_descriptor, F_DUPFD_CLOEXEC, 0));
    std::array<int, 2> pipe_descriptors{};
    ASSERT_EQ(pipe2(pipe_descriptors.data(), O_CLOEXEC), 0);
    const FileDescriptor pipe_reader(pipe_descriptors[0]);
    pipe_writer = FileDescriptor(pipe_descriptors[1]);
    ASSERT_GE(dup2(pipe_reader.get(), drive_descriptor), 0);
    std::ranges::fill(result, std::byte{});
    TaskScope scope(*loop);
    scope.spawn(read_repeatedly(*drive, result));
    run_for(20ms);
    ASSERT_FALSE(scope.is_empty());
    ASSERT_GE(dup2(file.get(), drive_descriptor), 0);
    scope.cancel_all();
  }
  void complete_hung_read() { ASSERT_EQ(write(pipe_writer.get(), data.data(), 4096), 4096); }

  FileDescriptor pipe_writer;
};

Task<> write_and_expect_success(Drive& drive, ByteSpan data) {
  EXPECT_TRUE((co_await drive.write_durably(0, data)).is_ok());
}

TEST_P(HungDriveTest, CancelledRequestPrecedesLaterOnesAndLeavesTheBufferUnchanged) {
  ASSERT_NO_FATAL_FAILURE(cancel_hung_read());
  TaskScope scope(*loop);
  scope.spawn(write_and_expect_success(*drive, data));
  EXPECT_FALSE(run_until([&] { return scope.is_empty(); }, 200ms));
  complete_hung_read();
  EXPECT_TRUE(run_until([&] { return scope.is_empty(); }));
  EXPECT_EQ(std::ranges::count(result, std::byte{}), std::ssize(result));
}

TEST_P(HungDriveTest, ClosedDriveStaysLockedUntilTheCancelledRequestCompletes) {
  ASSERT_NO_FATAL_FAILURE(cancel_hung_read());
  drive.reset();
  EXPECT_EQ(loop->open_drive(path, {}).get_code(), ErrorCode::kBusy);
  complete_hung_read();
  EXPECT_TRUE(run_until([&] {
    loop->post([] {});  // The completion schedules no work, so the loop would sleep until the timeout.
    return loop->open_drive(path, {}).is_ok();
  }));
}

INSTANTIATE_TEST_SUITE_P(Media, HungDriveTest, testing::Values(Medium{"direct", "/var/tmp", false}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace twinblock
