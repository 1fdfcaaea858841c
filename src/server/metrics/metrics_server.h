#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/metrics_sink.h"
#include "platform/uring/uring_environment.h"

namespace twinblock {

// Serves GET /metrics, in the Prometheus text format, from a thread of its own.
class MetricsServer {
 public:
  using Collector = std::function<void(MetricsSink&)>;

  virtual ~MetricsServer() = default;

  // A scrape runs `collector` on the thread of `environment`, until the returned registration is destroyed.
  // Call this, and destroy the registration, on that thread. Samples of equal name and labels are summed.
  [[nodiscard]] virtual std::shared_ptr<void> add_collector(UringEnvironment& environment,
                                                            Collector collector) = 0;
};

// `address` is "HOST:PORT". With an empty address the server does not listen.
Result<std::unique_ptr<MetricsServer>> start_metrics_server(const std::string& address);

}  // namespace twinblock
