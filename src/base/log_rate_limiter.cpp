#include "base/log_rate_limiter.h"

#include <algorithm>
#include <string>
#include <utility>

namespace twinblock {
namespace {

constexpr size_t kMaxBucketCount = 4096;

std::string remove_words_with_digits(std::string_view message) {
  std::string result;
  while (!message.empty()) {
    const std::string_view word = message.substr(0, message.find(' ', 1));
    if (word.find_first_of("0123456789") == std::string_view::npos) result += word;
    message.remove_prefix(word.size());
  }
  return result;
}

}  // namespace

bool LogRateLimiter::TokenBucket::has_token(Rate rate, TimePoint now) const {
  return refill_time <= now + (rate.burst_count - 1) * rate.interval;
}

void LogRateLimiter::TokenBucket::take_token(Rate rate, TimePoint now) {
  refill_time = std::max(refill_time, now) + rate.interval;
}

LogRateLimiter::TokenBucket& LogRateLimiter::get_bucket(BucketTable& table, std::string_view text) {
  const size_t key = std::hash<std::string_view>()(text);
  if (table.size() >= kMaxBucketCount && !table.contains(key)) table.clear();
  return table[key];
}

std::optional<uint64_t> LogRateLimiter::admit_message(std::string_view message, TimePoint now) {
  TokenBucket& identical = get_bucket(identical_buckets_, message);
  TokenBucket& similar = get_bucket(similar_buckets_, remove_words_with_digits(message));
  if (!identical.has_token(kIdenticalRate, now) || !similar.has_token(kSimilarRate, now)) {
    ++similar.suppressed_count;
    return std::nullopt;
  }
  identical.take_token(kIdenticalRate, now);
  similar.take_token(kSimilarRate, now);
  return std::exchange(similar.suppressed_count, 0);
}

std::optional<uint64_t> LogRateLimiter::admit_distinct_message(std::string_view message, TimePoint now) {
  TokenBucket& bucket = get_bucket(identical_buckets_, message);
  if (!bucket.has_token(kIdenticalRate, now)) {
    ++bucket.suppressed_count;
    return std::nullopt;
  }
  bucket.take_token(kIdenticalRate, now);
  return std::exchange(bucket.suppressed_count, 0);
}

}  // namespace twinblock
