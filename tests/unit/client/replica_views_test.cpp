#include "client/mirror/replica_views.h"

#include <gtest/gtest.h>

namespace twinblock {
namespace {

constexpr Membership kBothInSync{.all = 0b11, .in_sync = 0b11};
constexpr Membership kSecondSyncing{.all = 0b11, .in_sync = 0b01};

BlockRun make_run(uint64_t major, uint32_t flags = 0, uint32_t first_block = 0, uint32_t block_count = 1) {
  return {.first_block = first_block, .block_count = block_count, .version = {major, 0}, .flags = flags};
}

ReplicaView make_view(ReadMode mode, std::initializer_list<BlockRun> runs) {
  ReplicaView view{mode, {.runs = runs}};
  if (mode == ReadMode::kData)
    view.content.data.resize(std::ranges::count_if(runs, &BlockRun::has_data) * kBlockSize);
  return view;
}

// Returns {fetch_mask, lagging_mask} for one block that the first replica has read.
std::pair<ReplicaMask, ReplicaMask> resolve_block(BlockRun primary, ReplicaView other,
                                                  const Membership& members = kBothInSync) {
  const ReplicaViews views{make_view(ReadMode::kData, {primary}), std::move(other)};
  const ResolvedPart part = resolve_parts(views, members, {.block_count = 1}, true).front();
  return {part.fetch_mask, part.lagging_mask};
}

using Masks = std::pair<ReplicaMask, ReplicaMask>;

TEST(ReplicaViews, ProbeNeedsNoRepairIfSettledOrEqual) {
  EXPECT_EQ(resolve_block(make_run(5), make_view(ReadMode::kUnsettled, {})), Masks(0, 0));
  EXPECT_EQ(resolve_block(make_run(5, kRunUnsettled),
                          make_view(ReadMode::kUnsettled, {make_run(5, kRunUnsettled)})),
            Masks(0, 0));
}

TEST(ReplicaViews, EmptyProbeDoesNotConfirmAnUnsettledVersion) {
  EXPECT_EQ(resolve_block(make_run(5, kRunUnsettled), make_view(ReadMode::kUnsettled, {})), Masks(0, 0b10));
}

TEST(ReplicaViews, HigherVersionIsFetched) {
  EXPECT_EQ(resolve_block(make_run(5), make_view(ReadMode::kUnsettled, {make_run(6, kRunUnsettled)})),
            Masks(0b10, 0b01));
}

TEST(ReplicaViews, SettledVersionIsWrittenToASyncingReplicaThatLacksIt) {
  EXPECT_EQ(resolve_block(make_run(5), make_view(ReadMode::kMetadata, {}), kSecondSyncing), Masks(0, 0b10));
}

TEST(ReplicaViews, NeverWrittenReplacesSuspect) {
  EXPECT_EQ(resolve_block(make_run(0, kRunZero), make_view(ReadMode::kMetadata, {make_run(9, kRunSuspect)}),
                          kSecondSyncing),
            Masks(0, 0b10));
}

TEST(ReplicaViews, DamagedBlockIsRestoredOnlyFromTheSameOrAHigherVersion) {
  EXPECT_EQ(resolve_block(make_run(5, kRunDamaged), make_view(ReadMode::kUnsettled, {})), Masks(0b10, 0));
  EXPECT_EQ(resolve_block(make_run(5, kRunDamaged), make_view(ReadMode::kData, {make_run(5)})),
            Masks(0, 0b01));
  const ReplicaViews views{make_view(ReadMode::kData, {make_run(5, kRunDamaged)}),
                           make_view(ReadMode::kData, {make_run(4)})};
  EXPECT_FALSE(resolve_parts(views, kBothInSync, {.block_count = 1}, true).front().is_readable());
}

TEST(ReplicaViews, SyncingReplicaAloneProvesNothing) {
  const ReplicaViews views{make_view(ReadMode::kData, {make_run(0, kRunSuspect)}),
                           make_view(ReadMode::kData, {make_run(4)})};
  EXPECT_FALSE(resolve_parts(views, kSecondSyncing, {.block_count = 1}, true).front().is_readable());
}

TEST(ReplicaViews, SplitsADiscardAroundANewerBlock) {
  const ReplicaViews views{make_view(ReadMode::kMetadata, {make_run(5, kRunZero, 0, 1000)}),
                           make_view(ReadMode::kMetadata, {make_run(6, 0, 300)})};
  const ResolvedParts parts = resolve_parts(views, kBothInSync, {.block_count = 1000}, false);
  ASSERT_EQ(parts.size(), 3);
  EXPECT_EQ(parts[0].run.block_count, 300);
  EXPECT_EQ(Masks(parts[1].fetch_mask, parts[1].lagging_mask), Masks(0b10, 0b01));
  EXPECT_EQ(parts[2].run.first_block, 301);
  EXPECT_EQ(Masks(parts[2].fetch_mask, parts[2].lagging_mask), Masks(0, 0b10));
}

}  // namespace
}  // namespace twinblock
