#include "sim_environment/process.h"

#include "sim_environment/simulation.h"

namespace twinblock::sim {

Process::Process(Simulation& simulation, size_t index, PeerIdentity identity)
    : Environment(simulation.get_random()()),
      simulation_(simulation),
      index_(index),
      name_(identity.name),
      // Clocks of different machines are unrelated.
      base_local_time_(1h + Duration(simulation.get_random().draw_below(Duration(1000h).count()))) {
  add_network(std::move(identity));
}

Network& Process::add_network(PeerIdentity identity) {
  return *networks_.emplace_back(create_network(*this, std::move(identity)));
}

TimePoint Process::get_time() const {
  const Duration elapsed = simulation_.get_elapsed_time() - base_elapsed_time_;
  return base_local_time_ +
         (clock_rate_ == 1 ? elapsed : std::chrono::duration_cast<Duration>(elapsed * clock_rate_));
}

void Process::set_clock_rate(double rate) {
  base_local_time_ = get_time();
  base_elapsed_time_ = simulation_.get_elapsed_time();
  clock_rate_ = rate;
}

Duration Process::convert_to_elapsed_time(TimePoint deadline) const {
  if (clock_rate_ == 0) return Duration::max();
  return base_elapsed_time_ + std::chrono::ceil<Duration>((deadline - base_local_time_) / clock_rate_);
}

void Process::run_iteration() {
  run_ready_work();
  busy_until_ = simulation_.get_elapsed_time() + simulation_.get_random().add_jitter(iteration_cost_);
}

}  // namespace twinblock::sim
