#include <gtest/gtest.h>

#include "base/address.h"
#include "base/base64.h"
#include "base/quoted_text.h"
#include "base/size.h"

namespace twinblock {
namespace {

TEST(Size, ParsesUnitsInAnyCase) {
  const std::pair<const char*, uint64_t> cases[] = {{"0", 0},
                                                    {"4096", 4096},
                                                    {"512b", 512},
                                                    {"4k", 4096},
                                                    {"4 KiB", 4096},
                                                    {".5K", 512},
                                                    {"1.5g", 3ULL << 29},
                                                    {"2T", 2ULL << 40},
                                                    {"2 tIb", 2ULL << 40},
                                                    {"0.25 MiB", 1 << 18},
                                                    {"8191.5P", (8191ULL << 50) + (1ULL << 49)}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(*parse_size(text), expected) << text;
}

TEST(Size, RoundsDecimalUnitsAndFractionalBytesUpToABlock) {
  EXPECT_EQ(*parse_size("1KB"), 4096);
  EXPECT_EQ(*parse_size("50Gi"), 50ULL << 30);
  EXPECT_EQ(*parse_size("512 kb"), 512000);
  EXPECT_EQ(*parse_size("50GB"), 50'000'003'072);
  EXPECT_EQ(*parse_size("2TB"), 2'000'000'000'000);
  EXPECT_EQ(*parse_size("0.1G"), 107'376'640);
}

TEST(Size, RejectsMalformedAndOverflowingText) {
  for (const char* text : {"",
                           "G",
                           ".",
                           "1.",
                           "-1G",
                           "+1G",
                           "1..5G",
                           "1.2.3",
                           "1,5G",
                           "1e9",
                           "0x10",
                           "1 ",
                           " 1",
                           "1  G",
                           "1X",
                           "1iB",
                           "1GBs",
                           "8192P",
                           "18446744073709551616",
                           "99999999999999999999999999999999999999999T"}) {
    EXPECT_EQ(parse_size(text).get_code(), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(QuotedText, EscapesAnIncompleteSequenceAtTheEnd) {
  EXPECT_EQ(quote_text("a\n\xc3\xa9"), "\"a\\n\xc3\xa9\"");
  EXPECT_EQ(quote_text("a\xd0\xd0"), R"("a\xd0\xd0")");
  EXPECT_EQ(quote_text("\xf0z"), R"("\xf0\x7a")");
  EXPECT_EQ(parse_size("\n\xd0\xd0\xd0").get_code(), ErrorCode::kInvalidArgument);
}

TEST(Size, FormatsWithFourSignificantDigits) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(3 << 19), "1.5 MiB");
  EXPECT_EQ(format_size(1000ULL << 40), "1000 TiB");
}

TEST(Address, RoundTripsAndRejects) {
  for (const char* text : {"10.0.0.1:7400", "manager-1.example:1", "[fd00::1]:65535"})
    EXPECT_EQ(format_address(*parse_address(text)), text);
  for (const char* text : {"", "host", "host:", ":80", "host:65536", "host:-1", "host:80x", "fd00::1:80",
                           "http://host:80", "[]:80"})
    EXPECT_FALSE(parse_address(text).is_ok()) << text;
}

TEST(Base64, RoundTripsEveryPaddingLength) {
  EXPECT_EQ(encode_base64("ab"), "YWI=");
  for (std::string bytes; bytes.size() < 8; bytes += bytes.size() % 2 == 0 ? '\0' : '\xff')
    EXPECT_EQ(decode_base64(encode_base64(bytes)), bytes);
  for (const char* text : {"=", "abc", "a*cd"}) EXPECT_FALSE(decode_base64(text)) << text;
}

TEST(CountTest, AcceptsSuffixesAndRefusesFractions) {
  EXPECT_EQ(*parse_count("0"), 0);
  EXPECT_EQ(*parse_count("010"), 10);
  EXPECT_EQ(*parse_count("20k"), 20'000);
  EXPECT_EQ(*parse_count("1.1M"), 1'100'000);
  for (const char* text : {"", "k", "-1", "1.5", "nan", "inf", "1e3", "0x10", "3000M", "20kB"})
    EXPECT_FALSE(parse_count(text).is_ok()) << text;
}

TEST(DurationTest, AcceptsUnits) {
  EXPECT_EQ(parse_duration("90")->count(), 90);
  EXPECT_EQ(parse_duration("2h")->count(), 7200);
  for (const char* text : {"", "0", "-1", "h", "1.5h", "1y", "99999d", "99999999999"})
    EXPECT_FALSE(parse_duration(text).is_ok()) << text;
}

}  // namespace
}  // namespace twinblock
