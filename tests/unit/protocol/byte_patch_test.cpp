#include "protocol/byte_patch.h"

#include <gtest/gtest.h>

#include <random>

namespace twinblock {
namespace {

std::string make_random_text(std::mt19937& random, size_t size_bytes, unsigned symbol_count) {
  std::string text(size_bytes, 0);
  for (char& symbol : text) symbol = static_cast<char>(random() % symbol_count);
  return text;
}

TEST(BytePatchTest, ReproducesRandomEditsInProportionToTheirSize) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    const unsigned symbol_count = seed % 2 == 0 ? 256 : 1 + seed % 3;
    const std::string base = make_random_text(random, random() % 10'000, symbol_count);
    std::string result = base;
    const size_t edit_count = random() % 5;
    for (size_t count = 0; count < edit_count; ++count)
      result.replace(random() % (result.size() + 1), random() % 50,
                     make_random_text(random, random() % 50, symbol_count));
    const pb::BytePatch patch = compute_patch(base, result);
    ASSERT_EQ(apply_patch(base, patch), result) << seed;
    ASSERT_EQ(apply_patch(base, compute_patch({}, result)), result) << seed;
    ASSERT_TRUE(symbol_count < 256 || patch.ByteSizeLong() <= 64 + 128 * edit_count) << seed;
  }
}

TEST(BytePatchTest, RefusesAnotherBaseAndRangesBeyondIt) {
  const std::string base(100, 'a');
  pb::BytePatch patch = compute_patch(base, base + "b");
  EXPECT_FALSE(apply_patch(std::string(100, 'c'), patch));
  EXPECT_FALSE(apply_patch(base.substr(1), patch));
  patch.mutable_steps(0)->set_base_offset(UINT32_MAX);
  EXPECT_FALSE(apply_patch(base, patch));
}

}  // namespace
}  // namespace twinblock
