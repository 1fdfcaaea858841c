#include "server/metrics/prometheus_sink.h"

#include <prometheus/text_serializer.h>

#include <limits>

namespace twinblock {
namespace {

// Includes the two latency objectives: 300 us when healthy and 2 ms during recovery.
constexpr std::array<Duration, 16> kBucketLimits = {25us, 50us, 100us, 150us, 200us, 300us, 500us, 1ms,
                                                    2ms,  5ms,  10ms,  50ms,  250ms, 1s,    5s,    10s};

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

prometheus::ClientMetric& PrometheusSink::get_sample(std::string_view name, std::string_view help,
                                                     prometheus::MetricType type, const Labels& labels) {
  return families_.try_emplace(std::string(name), Family{std::string(help), type})
      .first->second.samples[labels];
}

void PrometheusSink::add_counter(std::string_view name, std::string_view help, const Labels& labels,
                                 double value) {
  get_sample(name, help, prometheus::MetricType::Counter, labels).counter.value += value;
}

void PrometheusSink::add_gauge(std::string_view name, std::string_view help, const Labels& labels,
                               double value) {
  get_sample(name, help, prometheus::MetricType::Gauge, labels).gauge.value += value;
}

void PrometheusSink::add_histogram(std::string_view name, std::string_view help, const Labels& labels,
                                   const LatencyHistogram& histogram) {
  auto& sample = get_sample(name, help, prometheus::MetricType::Histogram, labels).histogram;
  sample.sample_count += histogram.get_count();
  sample.sample_sum += to_seconds(histogram.get_sum());
  sample.bucket.resize(kBucketLimits.size() + 1);
  for (size_t index = 0; index < kBucketLimits.size(); ++index) {
    sample.bucket[index].upper_bound = to_seconds(kBucketLimits[index]);
    sample.bucket[index].cumulative_count += histogram.count_samples_below(kBucketLimits[index]);
  }
  sample.bucket.back() = {sample.sample_count, std::numeric_limits<double>::infinity()};
}

void PrometheusSink::merge(const PrometheusSink& other) {
  for (const auto& [name, family] : other.families_) {
    for (const auto& [labels, sample] : family.samples) {
      prometheus::ClientMetric& total = get_sample(name, family.help, family.type, labels);
      total.counter.value += sample.counter.value;
      total.gauge.value += sample.gauge.value;
      total.histogram.sample_count += sample.histogram.sample_count;
      total.histogram.sample_sum += sample.histogram.sample_sum;
      total.histogram.bucket.resize(sample.histogram.bucket.size());
      for (size_t index = 0; index < total.histogram.bucket.size(); ++index) {
        total.histogram.bucket[index].upper_bound = sample.histogram.bucket[index].upper_bound;
        total.histogram.bucket[index].cumulative_count += sample.histogram.bucket[index].cumulative_count;
      }
    }
  }
}

std::string PrometheusSink::format_text() const {
  std::vector<prometheus::MetricFamily> output;
  for (const auto& [name, family] : families_) {
    output.push_back({name, family.help, family.type});
    for (const auto& [labels, sample] : family.samples) {
      prometheus::ClientMetric& labelled_sample = output.back().metric.emplace_back(sample);
      for (const auto& [label, value] : labels) labelled_sample.label.push_back({label, value});
    }
  }
  return prometheus::TextSerializer().Serialize(output);
}

}  // namespace twinblock
