// Everything about a run that the seed decides in advance.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "sim_environment/fabric.h"
#include "store/block_store.h"
#include "tools/history/workload.h"

namespace twinblock::sim {

template <typename Value>
Value choose_value(Random& random, std::initializer_list<Value> values) {
  return values.begin()[random.draw_below(values.size())];
}

template <typename Container>
auto& choose_element(Random& random, Container& container) {
  return container[random.draw_below(container.size())];
}

inline bool draw_boolean(Random& random, double probability = 0.5) {
  return random.draw_fraction() < probability;
}

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Every order of magnitude between the limits is equally likely.
Duration draw_duration(Random& random, Duration minimum, Duration maximum);

// Earlier seeds have scenario version 1. It lacks the settings and faults of version 2, so that they keep
// their runs.
inline constexpr uint64_t kFirstSeedOfVersion2 = 100'000'000'000;

// Which targets may suffer faults that destroy durable data.
enum class DamageScope : uint8_t {
  kNone,
  kOneTarget,  // The first target alone suffers all target faults.
  kAnyTarget,
};

enum class VolumeUse : uint8_t { kShared, kExclusive, kMixed, kReservations };

struct VolumeScenario {
  std::string name;
  uint64_t size_bytes = 0;
  uint32_t copy_count = 2;
  VolumeUse use = VolumeUse::kShared;
  uint32_t sector_size_bytes = 0;  // These are as in pb::CreateVolume.
  uint32_t stripe_width = 0;
  std::string affinity;
};

struct Scenario {
  int version = 1;
  size_t manager_count = 1;
  size_t target_count = 3;
  size_t drives_per_target = 1;
  size_t shards_per_target = 1;
  size_t client_count = 2;
  std::vector<VolumeScenario> volumes;
  history::WorkloadOptions workload;
  FabricOptions fabric;
  Duration disk_latency{};
  Duration metadata_latency{};
  Duration iteration_cost{};
  Duration io_timeout{};
  Duration attachment_lifetime{};
  Duration burst_interval{};
  double read_burst_probability = 0;
  uint32_t max_burst_length = 4;         // In request times.
  double request_fault_probability = 0;  // That a request is held up in the network.
  double cancellation_probability = 0;
  size_t max_transaction_size = 128;
  uint64_t drive_size_bytes = 0;
  uint32_t alignment_bytes = 512;
  StoreOptions store;
  uint32_t groups_per_volume = 1;  // 0 selects the default.
  bool has_drive_leases = false;
  bool reserves_space = true;        // C7. Nodes before release 1.3.0 do not.
  bool formats_blank_drives = true;  // Otherwise an operator formats them before their target starts.
  std::string drive_release;         // If set, that release has written the drives, and targets convert them.
  DamageScope damage_scope = DamageScope::kNone;
  size_t fault_count = 0;
  Duration max_fault_interval{};
  Duration max_fault_duration{};
  double fault_point_probability = 0;
  bool has_manager_outage = false;
  bool has_small_drives = false;  // The working set does not fit.
  size_t rack_count = 0;          // 0 leaves the targets without a rack label.

  // About the latency of one write when nothing is wrong.
  Duration get_request_time() const { return 4 * fabric.delay + disk_latency; }
};

Scenario draw_scenario(uint64_t seed, Random& random, bool destroys_data);
std::string format_scenario(const Scenario& scenario);

}  // namespace twinblock::sim
