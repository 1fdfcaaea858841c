// A deterministic implementation of Environment, Network, Drive and MetadataStore on virtual time.
//
//   sim::Simulation simulation(seed);  // Declare it first: it must outlive everything that uses it.
//   sim::Process& process = simulation.add_process("target-1", Role::kTarget);  // An Environment.
//   auto disk = simulation.create_disk("disk-1", 64 << 20);
//   std::unique_ptr<Drive> drive = disk->open(process);
//   Status status = simulation.run_task(drive->sync());
//
// A crash is the destruction of the objects that run on a process. For a power loss, call
// Process::power_off() before that, and Disk::lose_power() and Process::power_on() after it.
#pragma once

#include <spdlog/spdlog.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/task_scope.h"
#include "sim_environment/disk.h"
#include "sim_environment/fabric.h"
#include "sim_environment/process.h"

namespace twinblock::sim {

class Simulation {
 public:
  explicit Simulation(uint64_t seed = 1);
  ~Simulation();

  // Peers of the process see the identity (role, name).
  Process& add_process(std::string name, Role role = Role::kAnonymous);
  std::shared_ptr<Disk> create_disk(std::string path, uint64_t size_bytes, uint32_t alignment_bytes = 512);
  Fabric& get_fabric() { return fabric_; }
  Random& get_random() { return random_; }
  // The true time since the start, which no clock fault affects.
  Duration get_elapsed_time() const { return now_; }

  // Returns false if `condition` is still false after `timeout` of virtual time.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);
  void run_for(Duration duration);
  // Runs all processes until `task` completes. Aborts after `timeout` of virtual time.
  template <typename Value>
  Value run_task(Task<Value> task, Duration timeout = 600s) {
    TaskResult<Value> result;
    TaskScope scope(*processes_.front());
    scope.spawn(store_result(std::move(task), result));
    const bool has_completed_before_timeout = run_until([&scope] { return scope.is_empty(); }, timeout);
    TWINBLOCK_CHECK(has_completed_before_timeout);
    return result.take_result();
  }
  // Calls `action` after `delay`, outside all processes.
  void schedule_event(Duration delay, std::function<void()> action);

  // Prints the spdlog messages of all processes, with the virtual time and the process name. By default
  // they are dropped, unless the environment variable TWINBLOCK_TRACE names a level such as "debug".
  void enable_trace(spdlog::level::level_enum level = spdlog::level::debug);
  // Equal for two runs with the same seed, if the simulated code is deterministic.
  uint64_t get_execution_hash() const { return execution_hash_; }
  void update_execution_hash(uint64_t value) { execution_hash_ = Random(execution_hash_ ^ value)(); }
  // Null outside all processes.
  const Process* get_current_process() const { return current_process_; }

 private:
  struct Event {
    Duration time;
    uint64_t sequence = 0;
    std::function<void()> action;
    bool operator<(const Event& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  template <typename Value>
  static Task<> store_result(Task<Value> task, TaskResult<Value>& result) {
    if constexpr (std::is_void_v<Value>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
  }
  // Returns false if nothing is due at or before `end_time`.
  bool run_next_step(Duration end_time);

  Random random_;
  Duration now_{};
  std::vector<std::unique_ptr<Process>> processes_;
  Fabric fabric_{*this};
  std::vector<Event> events_;  // A heap.
  uint64_t event_count_ = 0;
  uint64_t execution_hash_ = 0;
  const Process* current_process_ = nullptr;
  std::shared_ptr<spdlog::logger> previous_logger_;
  spdlog::level::level_enum previous_level_;
};

}  // namespace twinblock::sim
