#include "sim/frontend/host_session.h"

#include "sim/client_machine.h"

namespace twinblock::sim {
namespace {

constexpr size_t kMaxBurstCount = 4;

}  // namespace

void HostSession::start_burst() {
  if (!is_ending_ && burst_count_ < kMaxBurstCount) activities_.spawn(run_burst());
}

Task<> HostSession::run_burst() {
  ++burst_count_;
  Random& random = context_.random;
  const Duration request_time = context_.scenario.get_request_time();
  co_await sleep_for(process_, Duration(random.draw_below(request_time.count())));
  history::WorkloadOptions workload = draw_burst_workload(random, context_.scenario);
  // Discards that are issued together become the ranges of one command.
  if (draw_boolean(random, 0.1)) {
    workload.mix = {.read = 0, .write = 1, .sector_write = 0, .discard = 4, .compare_and_write = 0};
    workload.queue_depth = 3;
  }
  if (!host_.has_nvme_commands()) workload.mix.write += std::exchange(workload.mix.compare_and_write, 0);
  workload.has_partial_blocks = host_.get_sector_size_bytes() < kBlockSize;
  history::StopSignal stop(process_);
  TaskScope requests(process_);
  requests.spawn(history::run_workload(attachment_, workload, stop));
  if (draw_boolean(random))
    co_await sleep_for(process_, draw_duration(random, request_time, 4 * request_time));
  stop.request_stop();
  co_await requests.wait_for_all();
  --burst_count_;
}

void HostSession::end_session(bool waits_for_requests) {
  if (!std::exchange(is_ending_, true) || !waits_for_requests)
    disconnection_.spawn(disconnect_host(waits_for_requests));
}

Task<> HostSession::disconnect_host(bool waits_for_requests) {
  if (waits_for_requests) co_await activities_.wait_for_all();
  spdlog::info("the host of attachment {} disconnects", to_integer(host_.get_id()));
  std::ignore = co_await host_.detach();
}

}  // namespace twinblock::sim
