#include "server/metrics/prometheus_sink.h"

#include <gmock/gmock.h>

namespace twinblock {
namespace {

using testing::HasSubstr;

TEST(PrometheusSink, SumsEqualSeriesAndEscapesLabels) {
  LatencyHistogram histogram;
  histogram.record(280us);
  histogram.record(20s);
  PrometheusSink shard;
  shard.add_counter("writes_total", "Writes.", {{"drive", "a\"b\n"}}, 2);
  shard.add_histogram("latency_seconds", "Latency.", {}, histogram);
  PrometheusSink total;
  total.merge(shard);
  total.merge(shard);
  for (const char* line : {R"(writes_total{drive="a\"b\n"} 4)", R"(latency_seconds_bucket{le="0.0002"} 0)",
                           R"(latency_seconds_bucket{le="0.0003"} 2)", R"(latency_seconds_bucket{le="10"} 2)",
                           R"(latency_seconds_bucket{le="+Inf"} 4)", "latency_seconds_count 4"}) {
    EXPECT_THAT(total.format_text(), HasSubstr(line));
  }
}

}  // namespace
}  // namespace twinblock
