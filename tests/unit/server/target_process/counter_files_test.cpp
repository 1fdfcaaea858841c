#include "server/target_process/counter_files.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>

namespace twinblock {
namespace {

using std::filesystem::path;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class CounterFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = "/dev/shm/twinblock-test-XXXXXX";
    ASSERT_NE(mkdtemp(name.data()), nullptr);
    root = name;
    std::filesystem::create_directory(root / "cluster");
    std::ofstream(root / "cluster/drive").put('x');
  }
  void TearDown() override { std::filesystem::remove_all(root); }

  std::unique_ptr<CommitCounters> open_counters() const {
    return std::move(*open_counter_files(root / "counters"));
  }
  std::unique_ptr<CommitCounter> create_counter(uint64_t incarnation, uint64_t commit_sequence) const {
    auto counter = std::move(*open_counters()->create_counter("uuid", root / "cluster/drive", incarnation));
    counter->store_sequence(commit_sequence);
    return counter;
  }
  std::map<uint64_t, uint64_t> read_counters() const { return open_counters()->read_counters("uuid"); }

  path root;
};

TEST_F(CounterFilesTest, CounterSurvivesAKilledProcess) {
  EXPECT_EXIT(
      {
        const auto counter = create_counter(7, 42);
        std::ignore = raise(SIGKILL);
      },
      testing::KilledBySignal(SIGKILL), "");
  EXPECT_THAT(read_counters(), ElementsAre(Pair(7, 42)));
  EXPECT_THAT(open_counters()->read_counters("../other"), IsEmpty());
}

TEST_F(CounterFilesTest, SecondProcessContinuesTheCounterOfATerm) {
  create_counter(7, 42);
  auto counter = open_counters()->create_counter("uuid", root / "cluster/drive", 7);
  ASSERT_TRUE(counter.is_ok());
  (*counter)->store_sequence(43);
  counter->reset();
  EXPECT_THAT(read_counters(), ElementsAre(Pair(7, 43)));
}

TEST_F(CounterFilesTest, CounterInUseIsNoWitness) {
  auto counter = create_counter(7, 42);
  EXPECT_THAT(read_counters(), IsEmpty());
  counter.reset();
  EXPECT_THAT(read_counters(), ElementsAre(Pair(7, 42)));
}

TEST_F(CounterFilesTest, OnlyTheNewestIncarnationsAreKept) {
  for (uint64_t incarnation = 1; incarnation <= 40; ++incarnation) create_counter(incarnation, 1);
  EXPECT_EQ(read_counters().size(), kMaxWitnessedIncarnationCount);
  EXPECT_EQ(read_counters().begin()->first, 41 - kMaxWitnessedIncarnationCount);
}

TEST_F(CounterFilesTest, CountersOfARemovedClusterAreErased) {
  create_counter(7, 42);
  std::filesystem::remove(root / "cluster/drive");
  EXPECT_THAT(read_counters(), ElementsAre(Pair(7, 42)));
  std::filesystem::remove(root / "cluster");
  open_counters();
  EXPECT_TRUE(std::filesystem::is_empty(root / "counters"));
}

TEST_F(CounterFilesTest, DirectoryThatAnotherUserControlsIsRefused) {
  open_counters();
  std::filesystem::create_directory_symlink(root / "counters", root / "link");
  EXPECT_FALSE(open_counter_files(root / "link").is_ok());
  std::filesystem::permissions(root / "counters", std::filesystem::perms::all);
  EXPECT_EQ(open_counter_files(root / "counters").get_code(), ErrorCode::kPermissionDenied);
  std::filesystem::permissions(root / "counters", std::filesystem::perms::owner_all);
  if (chown((root / "counters").c_str(), geteuid() + 1, getegid()) != 0) GTEST_SKIP() << "chown needs root";
  EXPECT_EQ(open_counter_files(root / "counters").get_code(), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace twinblock
