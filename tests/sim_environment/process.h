#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/network.h"

namespace twinblock::sim {

class Simulation;

// One event loop on its own machine, with its own clock. It persists across simulated restarts.
class Process final : public Environment {
 public:
  Process(Simulation& simulation, size_t index, PeerIdentity identity);

  TimePoint get_time() const override;
  Simulation& get_simulation() const { return simulation_; }
  const std::string& get_name() const { return name_; }
  size_t get_index() const { return index_; }

  // An address is any "HOST:PORT" string, and is global to the simulation.
  Network& get_network() { return *networks_.front(); }
  ClusterNetworks get_networks() { return {get_network(), get_network()}; }
  // A further network of this process, whose peers see `identity`.
  Network& add_network(PeerIdentity identity);

  // As SIGSTOP and SIGCONT: the clock runs on, and bytes that were already sent still arrive.
  void pause() { is_paused_ = true; }
  void resume() { is_paused_ = false; }
  bool is_paused() const { return is_paused_; }

  // While the power is off, closed streams notify no peer, and connection attempts time out.
  void power_off() { is_powered_ = false; }
  void power_on() { is_powered_ = true; }
  bool is_powered() const { return is_powered_; }

  void step_clock(Duration step) { base_local_time_ += step; }
  // 1 is normal, and 0 freezes the clock.
  void set_clock_rate(double rate);
  // Each iteration of the loop occupies the process for up to this long, so that events arrive in batches.
  void set_iteration_cost(Duration cost) { iteration_cost_ = cost; }

  // For Simulation. The elapsed time at which the process next has work, or Duration::max().
  Duration get_wake_time() const {
    if (is_paused_) return Duration::max();
    if (has_ready_work()) return busy_until_;
    const TimePoint deadline = get_next_deadline();
    if (deadline == kNoDeadline) return Duration::max();
    if (deadline <= base_local_time_) return busy_until_;
    return std::max(busy_until_, clock_rate_ == 1 ? base_elapsed_time_ + (deadline - base_local_time_)
                                                  : convert_to_elapsed_time(deadline));
  }
  void run_iteration();

 private:
  Duration convert_to_elapsed_time(TimePoint deadline) const;

  Simulation& simulation_;
  size_t index_;
  std::string name_;
  std::vector<std::unique_ptr<Network>> networks_;
  bool is_paused_ = false;
  bool is_powered_ = true;
  Duration iteration_cost_ = 2us;
  Duration busy_until_{};
  TimePoint base_local_time_;
  Duration base_elapsed_time_{};
  double clock_rate_ = 1;
};

}  // namespace twinblock::sim
