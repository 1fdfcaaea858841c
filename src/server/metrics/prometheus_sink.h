#pragma once

#include <prometheus/metric_family.h>

#include "base/metrics_sink.h"

namespace twinblock {

// Accumulates one scrape. Samples of equal name and labels are summed. Histograms are exported in seconds.
class PrometheusSink final : public MetricsSink {
 public:
  void add_counter(std::string_view name, std::string_view help, const Labels& labels, double value) override;
  void add_gauge(std::string_view name, std::string_view help, const Labels& labels, double value) override;
  void add_histogram(std::string_view name, std::string_view help, const Labels& labels,
                     const LatencyHistogram& histogram) override;

  void merge(const PrometheusSink& other);
  std::string format_text() const;

 private:
  struct Family {
    std::string help;
    prometheus::MetricType type;
    std::map<Labels, prometheus::ClientMetric> samples;
  };

  prometheus::ClientMetric& get_sample(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, const Labels& labels);

  std::map<std::string, Family> families_;
};

}  // namespace twinblock
