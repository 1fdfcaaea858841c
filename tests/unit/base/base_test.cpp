#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/latency_histogram.h"

namespace twinblock {
namespace {

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(compute_crc32c(to_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(compute_crc32c(to_bytes("6789"), compute_crc32c(to_bytes("12345"))), 0xe3069283);
}

TEST(ChecksumTest, EverySizeMatchesAContinuationByteByByte) {
  std::string text;
  uint32_t expected = 1;
  for (int index = 0; index < 600; ++index) {
    ASSERT_EQ(compute_crc32c(to_bytes(text), 1), expected) << index;
    text.push_back(static_cast<char>(index * 37));
    expected = compute_crc32c(to_bytes(text).last(1), expected);
  }
}

TEST(BufferTest, KeepsContentAndAlignsWhenItGrows) {
  Buffer buffer(to_bytes("abc"));
  buffer.resize(4096);
  EXPECT_EQ(to_text(ByteSpan(buffer).first(3)), "abc");
  EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % 4096, 0);
}

TEST(LatencyHistogramTest, QuantilesAreTightUpperBounds) {
  LatencyHistogram histogram;
  for (int index = 1; index <= 1000; ++index) histogram.record(index * 1us);
  EXPECT_GE(histogram.get_quantile(0.99), 990us);
  EXPECT_GE(histogram.get_quantile(0.5), 500us);
  EXPECT_LE(histogram.get_quantile(0.5), 516us);
  histogram.record(100s);
  EXPECT_EQ(histogram.get_quantile(1), 100s);
}

}  // namespace
}  // namespace twinblock
