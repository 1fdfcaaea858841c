#include "unit/platform/uring/thread_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

using ThreadLimitTest = LoopFixture;

TEST_F(ThreadLimitTest, ConnectsToAKnownHostWithoutANewThread) {
  Network& network = loop->get_network();
  const auto listener = listen(network);
  const std::string address = "localhost" + listener->get_address().substr(listener->get_address().find(':'));
  ASSERT_TRUE(connect(network, address).is_ok());
  const ScopedThreadLimit limit;
  // A connection starts no lookup until the thread of the previous one has ended.
  for (int count = 0; count < 5; ++count) {
    run_for(10ms);
    EXPECT_TRUE(connect(network, address).is_ok());
  }
}

// Exits with 0 if a write and a sync, which both need a kernel worker, succeed after the limit is raised.
void write_under_thread_limit() {
  const std::string path = fmt::format("/var/tmp/twinblock-test-{}", getpid());
  std::ofstream(path).close();
  std::filesystem::resize_file(path, 1 << 20);
  const auto loop = take_value(create_uring_environment());
  const auto drive = take_value(loop->open_drive(path, {.is_buffered = true}));
  std::filesystem::remove(path);
  constexpr uid_t kNobodyUserId = 65534;  // The limit does not apply to root.
  TWINBLOCK_CHECK(geteuid() != 0 || setuid(kNobodyUserId) == 0);
  rlimit original_limit{};
  getrlimit(RLIMIT_NPROC, &original_limit);
  const rlimit exhausted_limit{0, original_limit.rlim_max};
  TWINBLOCK_CHECK(setrlimit(RLIMIT_NPROC, &exhausted_limit) == 0);
  Callback raise_limit([&] { setrlimit(RLIMIT_NPROC, &original_limit); });
  Timer timer(raise_limit);
  loop->arm_timer(timer, loop->get_time() + 500ms);
  const Buffer block(to_bytes(make_random_text(4096)));
  Status status = run_task(*loop, drive->write_durably(0, block));
  if (status.is_ok()) status = run_task(*loop, drive->sync());
  fmt::print(stderr, "{}\n", status);
  _exit(status.is_ok() ? 0 : 1);
}

TEST(ThreadLimitDeathTest, DriveWaitsForAKernelWorker) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(write_under_thread_limit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace twinblock
