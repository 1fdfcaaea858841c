#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "tools/history/checker.h"

namespace twinblock::history {
namespace {

struct GeneratorOptions {
  size_t client_count = 0;
  size_t operation_count = 0;
  double failure_probability = 0;
  bool has_partial_discards = false;
  std::array<double, 5> weights = {35, 25, 20, 5,
                                   15};  // Read, write, sector write, discard, compare-and-write.
};

bool matches_block(const Operation& operation, const BlockValue& block) {
  for (size_t sector = 0; sector < kSectorCount; ++sector) {
    if (has_sector(operation.sector_mask, sector) && operation.value[sector] != block[sector]) return false;
  }
  return true;
}

void apply_write(const Operation& operation, BlockValue& block) {
  for (size_t sector = 0; sector < kSectorCount; ++sector) {
    if (has_sector(operation.sector_mask, sector)) block[sector] = operation.write_id;
  }
}

// Executes random operations atomically on one block, each at a random point of its interval.
History generate_history(std::mt19937_64& random, const GeneratorOptions& options) {
  History history;
  std::vector<std::pair<int64_t, size_t>> effect_times;
  std::vector<int64_t> client_times(options.client_count, 0);
  std::lognormal_distribution<double> delay(7, 1);
  for (size_t index = 0; index < options.operation_count; ++index) {
    const auto client = std::ranges::min_element(client_times);
    const int64_t effect_ns = *client + 2 + std::llround(delay(random));
    history.operations.push_back({.attachment_id = static_cast<uint64_t>(client - client_times.begin()),
                                  .invoke_ns = *client + 1,
                                  .response_ns = effect_ns + 1 + std::llround(delay(random))});
    *client = history.operations.back().response_ns;
    effect_times.emplace_back(effect_ns, index);
  }
  std::ranges::sort(effect_times);
  BlockValue block{};
  std::vector<BlockValue> last_reads(options.client_count);
  std::discrete_distribution<size_t> choose_kind(options.weights.begin(), options.weights.end());
  constexpr std::array kKinds = {OperationKind::kRead, OperationKind::kWrite, OperationKind::kWrite,
                                 OperationKind::kDiscard, OperationKind::kCompareAndWrite};
  for (const auto& [effect_ns, index] : effect_times) {
    Operation& operation = history.operations[index];
    const size_t kind = choose_kind(random);
    operation.kind = kKinds[kind];
    operation.outcome = Outcome::kOk;
    if (operation.kind == OperationKind::kRead) {
      operation.value = last_reads[operation.attachment_id] = block;
      continue;
    }
    if (kind == 2 || (kind == 3 && options.has_partial_discards && random() % 2 == 0)) {
      operation.sector_mask = static_cast<uint8_t>(((2U << (random() % 4)) - 1) << (random() % 8));
    }
    if (operation.kind != OperationKind::kDiscard) operation.write_id = index + 1;
    if (operation.kind == OperationKind::kCompareAndWrite) {
      operation.value = last_reads[operation.attachment_id];
      if (!matches_block(operation, block)) operation.outcome = Outcome::kMiscompare;
    }
    const bool has_failed = std::bernoulli_distribution(options.failure_probability)(random);
    if (operation.outcome == Outcome::kOk && !(has_failed && random() % 2 == 0))
      apply_write(operation, block);
    if (has_failed) operation.outcome = Outcome::kFailed;
  }
  return history;
}

bool may_change_block(const Operation& operation) {
  return operation.kind != OperationKind::kRead && operation.outcome != Outcome::kMiscompare;
}

bool is_fenced_before(const History& history, const Operation& operation, int64_t time_ns) {
  return may_change_block(operation) && std::ranges::any_of(history.fences, [&](const FenceEvent& fence) {
           return fence.attachment_id == operation.attachment_id && fence.response_ns < time_ns;
         });
}

// The definition, with no pruning: tries every order of every subset that includes all completed operations.
bool has_linearization(const History& history, uint32_t appended, const BlockValue& block) {
  const std::vector<Operation>& operations = history.operations;
  bool is_complete = true;
  for (size_t index = 0; index < operations.size(); ++index) {
    if ((appended >> index & 1) != 0) continue;
    const Operation& operation = operations[index];
    const bool is_write = may_change_block(operation);
    is_complete &= operation.outcome == Outcome::kFailed;
    bool is_allowed = !is_fenced_before(history, operation, operation.invoke_ns);
    uint32_t excluded = 0;
    for (size_t other_index = 0; other_index < operations.size(); ++other_index) {
      const Operation& other = operations[other_index];
      if ((appended >> other_index & 1) != 0) continue;
      const bool is_fenced = is_fenced_before(history, other, operation.invoke_ns);
      if (!is_fenced && other.response_ns >= operation.invoke_ns) continue;
      is_allowed &= other.outcome == Outcome::kFailed;
      if (is_fenced || (is_write && (other.sector_mask & operation.sector_mask) != 0))
        excluded |= 1U << other_index;
    }
    if (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kCompareAndWrite) {
      is_allowed &= matches_block(operation, block) != (operation.outcome == Outcome::kMiscompare);
    }
    if (!is_allowed) continue;
    BlockValue next_block = block;
    if (is_write) apply_write(operation, next_block);
    if (has_linearization(history, appended | excluded | 1U << index, next_block)) return true;
  }
  return is_complete;
}

void mutate_history(std::mt19937_64& random, History& history) {
  Operation& operation = history.operations[random() % history.operations.size()];
  const Operation& other = history.operations[random() % history.operations.size()];
  if (random() % 2 == 0) {
    operation.invoke_ns = other.invoke_ns;
    operation.response_ns = other.response_ns;
  } else if (operation.kind == OperationKind::kRead) {
    apply_write(other, operation.value);
  } else if (operation.kind == OperationKind::kCompareAndWrite) {
    operation.outcome = operation.outcome == Outcome::kOk ? Outcome::kMiscompare : Outcome::kOk;
  }
}

// Fences attachment 1 at a random time. Its later operations fail, but keep their effect on the block.
void add_fence(std::mt19937_64& random, History& history) {
  const int64_t fence_ns = history.operations[random() % history.operations.size()].response_ns;
  history.fences.push_back({.attachment_id = 1, .response_ns = fence_ns});
  for (Operation& operation : history.operations) {
    if (operation.attachment_id == 1 && operation.response_ns > fence_ns)
      operation.outcome = Outcome::kFailed;
  }
}

void compare_with_exhaustive_search(bool has_fence) {
  size_t violation_count = 0;
  constexpr uint64_t kSeedCount = 100'000;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937_64 random(seed);
    History history = generate_history(random, {.client_count = 1 + seed % 4,
                                                .operation_count = 10,
                                                .failure_probability = 0.2,
                                                .has_partial_discards = seed % 3 == 0,
                                                .weights = {35, 15, 15, 15, 20}});
    for (int count = 0; count < 3; ++count) mutate_history(random, history);
    if (has_fence) add_fence(random, history);
    const Verdict expected = has_linearization(history, 0, {}) ? Verdict::kOk : Verdict::kViolation;
    violation_count += expected == Verdict::kViolation ? 1 : 0;
    const CheckReport report = check_history(history);
    ASSERT_EQ(report.verdict, expected)
        << "seed " << seed << ": " << (report.findings.empty() ? "" : report.findings[0].description);
  }
  EXPECT_GT(violation_count, kSeedCount / 5);
}

TEST(CheckerPropertyTest, AgreesWithExhaustiveSearchOnSmallHistories) {
  compare_with_exhaustive_search(false);
}

TEST(CheckerPropertyTest, AgreesWithExhaustiveSearchOnHistoriesWithAFence) {
  compare_with_exhaustive_search(true);
}

TEST(CheckerPropertyTest, AcceptsPartialWritesThatWaitedForALock) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    History history = generate_history(random, {.client_count = 3,
                                                .operation_count = 200,
                                                .has_partial_discards = true,
                                                .weights = {25, 25, 30, 20, 0}});
    for (Operation& operation : history.operations) {
      if (operation.sector_mask != kAllSectors) operation.invoke_ns -= 60'000;
    }
    ASSERT_EQ(check_history(history).verdict, Verdict::kOk) << "seed " << seed;
  }
}

class HotBlockTest : public testing::TestWithParam<size_t> {};

TEST_P(HotBlockTest, AcceptsValidHistoryAndRejectsOneStaleRead) {
  std::mt19937_64 random(GetParam());
  History history = generate_history(
      random, {.client_count = GetParam(), .operation_count = 200'000, .failure_probability = 0.002});
  const CheckReport report = check_history(history);
  ASSERT_EQ(report.verdict, Verdict::kOk) << report.findings[0].description;

  const auto is_read = [](const Operation& operation) {
    return operation.kind == OperationKind::kRead && std::ranges::count(operation.value, kZeroValue) == 0;
  };
  const auto earlier = std::find_if(history.operations.begin() + 100'000, history.operations.end(), is_read);
  std::find_if(earlier + 1000, history.operations.end(), is_read)->value = earlier->value;
  EXPECT_EQ(check_history(history).verdict, Verdict::kViolation);
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, HotBlockTest, testing::Values(4, 16, 64));

}  // namespace
}  // namespace twinblock::history
