#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/latency_histogram.h"

namespace twinblock {

// Components keep plain counters and report them, on their own thread, when they are scraped.
class MetricsSink {
 public:
  using Labels = std::map<std::string, std::string>;

  virtual ~MetricsSink() = default;
  virtual void add_counter(std::string_view name, std::string_view help, const Labels& labels,
                           double value) = 0;
  virtual void add_gauge(std::string_view name, std::string_view help, const Labels& labels,
                         double value) = 0;
  virtual void add_histogram(std::string_view name, std::string_view help, const Labels& labels,
                             const LatencyHistogram& histogram) = 0;
};

}  // namespace twinblock
