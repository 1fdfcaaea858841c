// R8: an unsettled block keeps every version from its last settled one on.
#include <rapidcheck.h>

#include "unit/store/store_harness.h"

namespace twinblock {
namespace {

using Versions = std::vector<uint64_t>;

class VersionHarness : public StoreHarness {
 public:
  explicit VersionHarness(uint32_t alignment_bytes = kSectorSize, uint64_t seed = 1,
                          uint64_t size_bytes = 8 << 20, uint64_t log_size_bytes = 0)
      : StoreHarness(size_bytes, {.log_size_bytes = log_size_bytes}, alignment_bytes, seed) {}

  void settle(uint32_t first_block, uint32_t block_count, uint64_t version) {
    const BlockRun run{first_block, block_count, {version, 0}};
    store->settle(kSegment, {&run, 1});
  }
  // Also uses up the repair reserve. Returns the block count.
  uint32_t fill_drive() {
    uint32_t block_count = 0;
    for (const uint32_t count : {16, 1}) {
      while (try_write({block_count, count, 1}, kSegment, WriteClass::kRepair).is_ok()) block_count += count;
    }
    return block_count;
  }
  // Overwrites the blocks from 1,000 on, until all space that checkpoints have freed is reused.
  void reuse_free_space() {
    for (uint32_t count = 0; count < 600; ++count) write({1000 + count % 50 * 8, 8, ++last_version_});
    simulation.run_for(2s);
  }

 private:
  uint64_t last_version_ = 1000;
};

class VersionListTest : public testing::Test, public VersionHarness {};

TEST_F(VersionListTest, KeepsDataAndZerosFromTheLastSettledVersionOn) {
  write({0, 1, 1});
  write({0, 1, 2});
  write({0, 1, 3, kRunUnsettled});
  write({0, 8, 4, kRunUnsettled | kRunZero});
  reuse_free_space();
  write({0, 1, 5, kRunUnsettled});
  for (int step = 0; step < 4; ++step) {
    EXPECT_EQ(list_versions(0), (Versions{5, 4, 3, 2}));
    step % 2 == 0 ? restart() : reuse_free_space();
  }
  settle(0, 1, 3);
  EXPECT_EQ(list_versions(0), (Versions{5, 4, 3}));
  settle(0, 1, 5);
  EXPECT_EQ(list_versions(0), Versions{5});
}

TEST_F(VersionListTest, KeepsMergedZerosUnderAWriteThatADiscardReplaces) {
  write({0, 8, 1, kRunZero});
  reuse_free_space();
  for (const uint32_t block : {1, 5}) write({block, 1, 2, kRunUnsettled});
  write({0, 3, 3, kRunUnsettled | kRunZero});
  write({4, 8, 3, kRunUnsettled | kRunZero});
  reuse_free_space();
  for (const uint32_t block : {1, 5}) EXPECT_EQ(list_versions(block), (Versions{3, 2, 1}));
}

TEST_F(VersionListTest, ListsANeverWrittenBlockAsSettledUntilALostMark) {
  write({0, 1, 1, kRunUnsettled});
  write({0, 1, 2, kRunUnsettled});
  for (int step = 0; step < 3; ++step) {
    const auto versions = simulation.run_task(store->read_versions({kSegment, 0, 1}));
    EXPECT_EQ(list_versions(0), (Versions{2, 1, 0}));
    for (const RunBuffer& version : *versions)
      EXPECT_EQ(version.runs[0].has_flag(kRunUnsettled), version.runs[0].version != Version{});
    step == 0 ? reuse_free_space() : restart();
  }
  write({0, 1, 3, kRunUnsettled | kRunLost});
  EXPECT_EQ(list_versions(0), Versions{});
  EXPECT_EQ(get_metric("replaced_version_bytes"), 0);
}

TEST_F(VersionListTest, FullDriveKeepsReplacedDataThroughEvacuation) {
  fill_drive();
  for (uint32_t block = 0; block < 960; block += 16) write({block, 1, 2, kRunUnsettled});
  for (uint32_t block = 0; block < 960; block += 16) write({block + 1, 15, 2});
  reuse_free_space();
  restart();
  reuse_free_space();
  for (uint32_t block = 0; block < 960; block += 16)
    ASSERT_EQ(list_versions(block), (Versions{2, 1})) << block;
}

TEST_F(VersionListTest, OverwriteBeyondTheReserveWaitsForASettle) {
  fill_drive();
  uint32_t block = 0;
  while (try_write({block, 1, 2, kRunUnsettled}).is_ok()) ++block;
  ASSERT_GE(block, kMaxDataBlockCount);
  ASSERT_LT(block, 1000U);
  EXPECT_EQ(list_versions(block), Versions{1});
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_EQ(try_write({block, 1, 2, kRunUnsettled}).get_code(), ErrorCode::kNoSpace);
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 100ms) << "a failed wait is not repeated";
  EXPECT_TRUE(try_write({1000, 16, 2, kRunUnsettled}, kSegment, WriteClass::kRepair).is_ok());
  settle(1000, 16, 2);

  const auto settle_later = [](VersionHarness& harness) -> Task<> {
    co_await sleep_for(harness.process, 1s);
    harness.settle(0, 1, 2);
  };
  TaskScope tasks(process);
  tasks.spawn(settle_later(*this));
  EXPECT_TRUE(try_write({block, 1, 2, kRunUnsettled}).is_ok());
  EXPECT_TRUE(tasks.is_empty());
}

TEST_F(VersionListTest, OverwriteThatWaitsForASettleDoesNotBlockItsRepair) {
  fill_drive();
  uint32_t block = 0;
  while (try_write({block, 1, 2, kRunUnsettled}).is_ok()) ++block;
  settle(0, 1, 2);
  std::map<uint64_t, ErrorCode> codes;  // By version.
  const auto write_blocks = [](BlockStore& destination, WriteRequest request, auto& results) -> Task<> {
    const auto outcome = co_await destination.write(kSegment, to_span(request.runs), request.data, {});
    results[request.runs[0].version.major] = outcome.get_code();
  };
  TaskScope tasks(process);
  tasks.spawn(write_blocks(*store, {1000, 8, 3, kRunUnsettled}, codes));
  tasks.spawn(write_blocks(*store, {1100, 8, 4, kRunUnsettled}, codes));
  tasks.spawn(write_blocks(*store, {1104, 8, 5, kRunUnsettled}, codes));
  const Duration start_time = simulation.get_elapsed_time();
  EXPECT_TRUE(has_block(1111, 1));
  EXPECT_LT(simulation.get_elapsed_time() - start_time, 100ms);
  EXPECT_EQ(codes, (std::map<uint64_t, ErrorCode>{{4, ErrorCode::kNotReady}, {5, ErrorCode::kNotReady}}));

  settle(0, block, 2);
  simulation.run_task(tasks.wait_for_all());
  EXPECT_EQ(codes.at(3), ErrorCode::kOk) << "a write that blocks nothing keeps its turn";
}

TEST_F(VersionListTest, UnsettledDiscardOfAFullDriveFreesItsSpaceOnlyWithTheSettle) {
  const uint32_t block_count = fill_drive();
  write({0, block_count, 2, kRunUnsettled | kRunZero});
  simulation.run_for(3s);
  restart();
  EXPECT_EQ(try_write({block_count, 64, 3}).is_ok() && try_write({block_count + 64, 64, 3}).is_ok(), false);
  for (uint32_t block = 0; block < block_count; ++block) ASSERT_EQ(list_versions(block), (Versions{2, 1}));
  settle(0, block_count, 2);
  for (uint32_t block = 0; block + 256 < block_count; block += 64) write({block, 64, 4});
}

TEST_F(VersionListTest, EvacuationKeepsAVersionThatIsUnreadableForAWhile) {
  fill_drive();
  write({0, 1, 2, kRunUnsettled});
  std::vector<uint64_t> offsets;
  for (const auto original = disk->clone(); corrupt_block(*original->clone(), 0, 1) > 0;)
    original->flip_bit(offsets.emplace_back(find_sector(*original, make_block(0, 1))));
  for (const uint64_t offset_bytes : offsets) disk->flip_bit(offset_bytes + 100);
  write({1, 63, 2});
  reuse_free_space();
  EXPECT_EQ(list_versions(0), Versions{2});
  Buffer damaged = make_block(0, 1);
  damaged.data()[100] ^= std::byte{1};
  disk->flip_bit(find_sector(*disk, damaged) + 100);
  EXPECT_EQ(list_versions(0), (Versions{2, 1}));
}

// Runs random writes, discards and settles on a full drive, with power losses in the middle of checkpoints.
class VersionScenario : public VersionHarness {
 public:
  using VersionHarness::VersionHarness;

  void run(uint32_t fill_percent) {
    const uint32_t block_count = fill_drive();
    const uint32_t kept_count = block_count * fill_percent / 100;
    if (kept_count < block_count) write({kept_count, block_count - kept_count, 2, kRunZero});
    expected_.assign(kept_count, {1});
    disk->faults.latency = 30us;
    for (uint64_t version = 2; version < 1500; ++version) {
      write_randomly(version);
      while (pending_block_count_ > random_.draw_below(300) || pending_block_count_ > 56) settle_randomly();
      if (random_.draw_below(100) != 0) continue;
      // A settle that the power loss drops would leave its block unsettled.
      RC_ASSERT(simulation.run_task(store->commit_settles()).is_ok());
      simulation.run_for(Duration(random_.draw_below(1'000'000)));
      if (random_.draw_below(2) == 0) restart();
      check_versions();
    }
    // No version has leaked its space.
    RC_ASSERT(simulation.run_task(store->delete_segments(kSegment.group_id, {})).is_ok());
    simulation.run_for(5s);
    RC_ASSERT(get_metric("replaced_version_bytes") == 0);
    RC_ASSERT(fill_drive() == block_count);
  }

 private:
  void write_randomly(uint64_t version) {
    const uint32_t count = 1 + random_.draw_below(8);
    const uint32_t first_block =
        random_.draw_below(random_.draw_below(2) == 0 ? 16 : expected_.size() - count);
    const bool is_unsettled = random_.draw_below(4) != 0;
    const uint8_t flags = (is_unsettled ? kRunUnsettled : 0) | (random_.draw_below(40) == 0 ? kRunZero : 0);
    const auto outcome = try_write({first_block, count, version, flags}, kSegment, WriteClass::kRepair);
    RC_ASSERT(std::string(outcome.get_status().get_message()) == get_error_name(ErrorCode::kOk));
    for (Versions& versions : std::span(expected_).subspan(first_block, count)) {
      if (!is_unsettled) versions.clear();
      versions.insert(versions.begin(), version);
    }
    if ((flags & kRunZero) != 0) discard_versions_.insert(version);
    if (!is_unsettled) return;
    pending_runs_.push_back({first_block, count, {version, 0}});
    pending_block_count_ += count;
  }

  void settle_randomly() {
    // The oldest writes mostly stay, so that their versions outlast several checkpoints.
    const size_t first_index = random_.draw_below(50) == 0 ? 0 : pending_runs_.size() / 2;
    const auto run =
        pending_runs_.begin() + first_index + random_.draw_below(pending_runs_.size() - first_index);
    store->settle(kSegment, {&*run, 1});
    for (Versions& versions : std::span(expected_).subspan(run->first_block, run->block_count))
      std::erase_if(versions, [&](uint64_t version) { return version < run->version.major; });
    pending_block_count_ -= run->block_count;
    pending_runs_.erase(run);
  }

  void check_versions() {
    for (uint32_t block = 0; block < expected_.size(); ++block) {
      const Versions actual = list_versions(block);
      const Versions& expected = expected_[block];
      RC_ASSERT(actual.at(0) == expected.front());
      for (size_t index = 1; index < expected.size(); ++index) {
        if (discard_versions_.contains(expected[index]) && discard_versions_.contains(expected[index - 1]))
          continue;
        if (std::ranges::count(actual, expected[index]) == 0)
          RC_FAIL(fmt::format("block {} lacks version {}", block, expected[index]));
      }
    }
  }

  Random random_{simulation.get_random()()};
  std::vector<Versions> expected_;  // For each block, highest first.
  std::set<uint64_t> discard_versions_;
  std::vector<BlockRun> pending_runs_;
  uint32_t pending_block_count_ = 0;
};

TEST(VersionListProperty, FullDriveKeepsEachUnsettledVersionThroughPowerLosses) {
  set_default_property_parameters();
  EXPECT_TRUE(rc::check([] {
    const uint64_t seed = *rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()));
    VersionScenario(*rc::gen::element(512U, 4096U), seed).run(100);
  }));
}

TEST(VersionListProperty, DeferredExtentsKeepEachUnsettledVersionThroughPowerLosses) {
  set_default_property_parameters();
  EXPECT_TRUE(rc::check([](uint64_t seed) { VersionScenario(4096, seed, 24 << 20, 256 << 10).run(50); }));
}

}  // namespace
}  // namespace twinblock
