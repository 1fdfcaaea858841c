// The counters and gauges of a store by name, for tests and benchmarks.
#pragma once

#include "store/block_store.h"

namespace twinblock::store {

class MetricValues final : private MetricsSink {
 public:
  explicit MetricValues(const BlockStore& store) { store.collect_metrics(*this, {}); }

  // `name` is without the common prefix.
  double get(const std::string& name) const { return values_.at("twinblock_store_" + name); }

 private:
  void add_counter(std::string_view name, std::string_view help, const Labels& labels,
                   double value) override {
    add_gauge(name, help, labels, value);
  }
  void add_gauge(std::string_view name, std::string_view /*help*/, const Labels& /*labels*/,
                 double value) override {
    values_[std::string(name)] = value;
  }
  void add_histogram(std::string_view /*name*/, std::string_view /*help*/, const Labels& /*labels*/,
                     const LatencyHistogram& /*histogram*/) override {}

  std::map<std::string, double> values_;
};

}  // namespace twinblock::store
