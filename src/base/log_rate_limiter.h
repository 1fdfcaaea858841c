#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <unordered_map>

#include "base/time.h"

namespace twinblock {

// Limits identical messages, and less strictly similar ones: those that differ only in words that contain a
// digit. Not thread-safe.
class LogRateLimiter {
 public:
  struct Rate {
    int burst_count;
    Duration interval;
  };
  static constexpr Rate kIdenticalRate{3, 10s};
  static constexpr Rate kSimilarRate{200, 1s};

  // Returns nothing if `message` is to be suppressed. Otherwise returns the number of similar messages that
  // were suppressed since the last admitted one.
  std::optional<uint64_t> admit_message(std::string_view message, TimePoint now);
  // The same with only kIdenticalRate, for a log that must have every distinct message.
  std::optional<uint64_t> admit_distinct_message(std::string_view message, TimePoint now);

 private:
  struct TokenBucket {
    TimePoint refill_time;  // When it is full again.
    uint64_t suppressed_count = 0;

    bool has_token(Rate rate, TimePoint now) const;
    void take_token(Rate rate, TimePoint now);
  };
  using BucketTable = std::unordered_map<size_t, TokenBucket>;  // By the hash of the text.

  static TokenBucket& get_bucket(BucketTable& table, std::string_view text);

  BucketTable identical_buckets_;
  BucketTable similar_buckets_;
};

}  // namespace twinblock
