#include "server/metrics/metrics_server.h"

#include <unistd.h>

#include <fstream>
#include <mutex>

#include "base/version.h"
#include "server/http/http_server.h"
#include "server/metrics/prometheus_sink.h"

namespace twinblock {
namespace {

// Bounds the work that queues up behind a stalled event loop.
constexpr long kMaxConcurrentScrapeCount = 16;
const std::time_t kStartTime = std::time(nullptr);

void collect_process_metrics(MetricsSink& sink) {
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  double total_page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  sink.add_counter("process_cpu_seconds_total", "User and system CPU time.", {},
                   cpu_time.tv_sec + cpu_time.tv_nsec / 1e9);
  sink.add_gauge("process_resident_memory_bytes", "Resident memory.", {},
                 resident_page_count * getpagesize());
  sink.add_gauge("twinblock_build_info", "1, with the release of this process.", {{"version", get_version()}},
                 1);
  sink.add_gauge("process_start_time_seconds", "Start time since the Unix epoch.", {}, kStartTime);
}

// Each event loop fills a sink of its own, and the HTTP thread formats them, so that a scrape delays IO as
// little as possible. The response is sent when the last event loop has released the scrape.
struct Scrape {
  ~Scrape() {
    respond([sinks = std::move(sinks)] {
      PrometheusSink total;
      collect_process_metrics(total);
      for (const PrometheusSink& sink : sinks) total.merge(sink);
      return HttpResponse{.content_type = "text/plain; version=0.0.4; charset=utf-8",
                          .body = total.format_text()};
    });
  }

  HttpResponder respond;
  std::shared_ptr<char> scrape_token;
  std::vector<PrometheusSink> sinks;
};

struct Source {
  UringEnvironment& environment;
  MetricsServer::Collector collector;
};

struct SourceList {
  std::mutex mutex;
  std::vector<std::shared_ptr<Source>> sources;
};

class HttpMetricsServer final : public MetricsServer {
 public:
  Status listen(const std::string& address) {
    auto server =
        start_http_server(address, std::nullopt, std::bind_front(&HttpMetricsServer::handle_request, this));
    if (server.is_ok()) server_ = std::move(*server);
    return server.get_status();
  }

  std::shared_ptr<void> add_collector(UringEnvironment& environment, Collector collector) override {
    auto source = std::make_shared<Source>(environment, std::move(collector));
    const std::lock_guard lock(list_->mutex);
    list_->sources.push_back(source);
    return {source.get(), [list = list_, source](void*) {
              const std::lock_guard removal_lock(list->mutex);
              std::erase(list->sources, source);
              source->collector = nullptr;
            }};
  }

 private:
  void handle_request(const HttpRequest& request, HttpResponder respond) {
    if (request.method != "GET" || request.path != "/metrics")
      return respond(HttpResponse{.status_code = 404, .body = "only GET /metrics is served here\n"});
    if (scrape_token_.use_count() > kMaxConcurrentScrapeCount)
      return respond(HttpResponse{.status_code = 503, .body = "earlier scrapes have not completed\n"});
    const auto scrape = std::make_shared<Scrape>(std::move(respond), scrape_token_);
    const std::lock_guard lock(list_->mutex);
    scrape->sinks.resize(list_->sources.size());
    for (size_t index = 0; index < list_->sources.size(); ++index) {
      list_->sources[index]->environment.post([source = list_->sources[index], scrape, index] {
        if (source->collector) source->collector(scrape->sinks[index]);
      });
    }
  }

  std::shared_ptr<SourceList> list_ = std::make_shared<SourceList>();
  std::shared_ptr<char> scrape_token_ = std::make_shared<char>();
  std::unique_ptr<HttpServer> server_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> start_metrics_server(const std::string& address) {
  auto server = std::make_unique<HttpMetricsServer>();
  if (!address.empty()) TWINBLOCK_RETURN_IF_ERROR(server->listen(address));
  return server;
}

}  // namespace twinblock
