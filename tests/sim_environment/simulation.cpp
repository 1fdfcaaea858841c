#include "sim_environment/simulation.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <algorithm>
#include <cstdlib>

namespace twinblock::sim {
namespace {

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const Simulation& simulation) : simulation_(simulation) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Process* process = simulation_.get_current_process();
    fmt::print("{:11.6f} {:<10} {}\n", std::chrono::duration<double>(simulation_.get_elapsed_time()).count(),
               process == nullptr ? "*" : process->get_name(), message.payload);
    flush_();  // A failed assertion aborts without flushing.
  }
  void flush_() override { std::fflush(stdout); }

  const Simulation& simulation_;
};

}  // namespace

Simulation::Simulation(uint64_t seed)
    : random_(Random(seed)()),
      previous_logger_(spdlog::default_logger()),
      previous_level_(spdlog::get_level()) {
  add_process("test");
  const char* level = std::getenv("TWINBLOCK_TRACE");
  enable_trace(level == nullptr ? spdlog::level::off : spdlog::level::from_str(level));
}

Simulation::~Simulation() {
  spdlog::set_default_logger(previous_logger_);
  previous_logger_->set_level(previous_level_);
}

void Simulation::enable_trace(spdlog::level::level_enum level) {
  auto logger = std::make_shared<spdlog::logger>("simulation", std::make_shared<TraceSink>(*this));
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
}

Process& Simulation::add_process(std::string name, Role role) {
  return *processes_.emplace_back(
      std::make_unique<Process>(*this, processes_.size(), PeerIdentity{role, std::move(name)}));
}

std::shared_ptr<Disk> Simulation::create_disk(std::string path, uint64_t size_bytes,
                                              uint32_t alignment_bytes) {
  return std::make_shared<Disk>(std::move(path), size_bytes, alignment_bytes, random_());
}

void Simulation::schedule_event(Duration delay, std::function<void()> action) {
  events_.push_back({now_ + delay, event_count_++, std::move(action)});
  std::push_heap(events_.begin(), events_.end());
}

bool Simulation::run_next_step(Duration end_time) {
  Duration next_time = events_.empty() ? Duration::max() : events_.front().time;
  Process* next_process = nullptr;
  for (const std::unique_ptr<Process>& process : processes_) {
    const Duration wake_time = process->get_wake_time();
    if (wake_time < next_time) {
      next_time = wake_time;
      next_process = process.get();
    }
  }
  if (next_time > end_time) return false;
  now_ = std::max(now_, next_time);
  update_execution_hash(static_cast<uint64_t>(now_.count()));
  if (next_process != nullptr) {
    current_process_ = next_process;
    next_process->run_iteration();
    current_process_ = nullptr;
    return true;
  }
  std::pop_heap(events_.begin(), events_.end());
  const std::function<void()> action = std::move(events_.back().action);
  events_.pop_back();
  action();
  return true;
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration end_time = now_ + timeout;
  while (!condition()) {
    if (!run_next_step(end_time)) {
      now_ = end_time;
      return condition();
    }
  }
  return true;
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

}  // namespace twinblock::sim
