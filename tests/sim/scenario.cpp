#include "sim/scenario.h"

#include <fmt/format.h>

#include <bit>

#include "protocol/sector_size.h"

namespace twinblock::sim {
namespace {

history::WorkloadOptions draw_workload(Random& random) {
  const auto draw_weight = [&random] { return choose_value(random, {0U, 10U, 10U, 30U}); };
  history::WorkloadOptions workload;
  workload.mix = {.read = choose_value(random, {5U, 20U, 50U}),
                  .write = draw_weight(),
                  .sector_write = draw_weight(),
                  .discard = draw_weight() / 4,
                  .compare_and_write = draw_weight(),
                  .sector_discard = draw_weight() / 10};
  if (workload.mix.get_total_weight() == workload.mix.read) workload.mix.write = 20;
  workload.block_count = choose_value(random, {1, 1, 2, 3, 8, 40, 100});
  workload.hot_block_count = choose_value(random, {1, 1, 2, 4});
  workload.hot_fraction = choose_value(random, {0.0, 0.5, 0.9, 1.0});
  workload.max_request_block_count = choose_value(random, {1, 1, 3, 3, 3, 40});
  workload.queue_depth = choose_value(random, {1, 1, 2, 3});
  return workload;
}

// Version 1 has the default of none of these settings.
void draw_deployment(Random& random, Scenario& scenario) {
  const bool has_all_defaults = draw_boolean(random);
  const auto is_default = [&] { return has_all_defaults || draw_boolean(random); };
  scenario.version = 2;
  scenario.reserves_space |= has_all_defaults;
  if (is_default()) scenario.groups_per_volume = 0;
  scenario.has_drive_leases = is_default();
  scenario.formats_blank_drives = !is_default();
  for (VolumeScenario& volume : scenario.volumes) {
    volume.sector_size_bytes = is_default() ? kDefaultSectorSizeBytes : kSectorSize;
    if (!is_default()) volume.stripe_width = choose_value(random, {0, 1, 2, 5});
    if (!is_default()) volume.affinity = choose_value(random, {"", "application"});
  }
  if (scenario.formats_blank_drives || scenario.has_small_drives || !draw_boolean(random, 0.15)) return;
  scenario.drive_release = choose_value(random, {"1.1.0", "1.1.0", "1.2.0"});
  scenario.drive_size_bytes = 8 << 20;  // That of the images.
}

}  // namespace

Duration draw_duration(Random& random, Duration minimum, Duration maximum) {
  // Integer arithmetic, so that a seed replays with any math library.
  const uint64_t octave_count = std::bit_width(static_cast<uint64_t>(std::max(maximum, minimum) / minimum));
  const Duration limit = std::max(maximum, minimum) / (int64_t{1} << random.draw_below(octave_count));
  return limit - Duration(random.draw_below(limit.count() / 2));
}

Scenario draw_scenario(uint64_t seed, Random& random, bool destroys_data) {
  Scenario scenario;
  scenario.reserves_space = seed % 2 == 0;
  scenario.manager_count = choose_value(random, {1, 1, 2, 3});
  scenario.target_count = choose_value(random, {2, 3, 3, 3, 4, 4, 5});
  scenario.drives_per_target = choose_value(random, {1, 1, 1, 1, 2});
  scenario.shards_per_target = 1 + random.draw_below(scenario.drives_per_target);
  scenario.client_count = choose_value(random, {1, 2, 2, 3, 3, 4});
  const size_t volume_count = choose_value(random, {1, 1, 1, 2});
  for (size_t index = 0; index < volume_count; ++index) {
    scenario.volumes.push_back(
        {.name = fmt::format("volume-{}", index + 1),
         .size_bytes = choose_value<uint64_t>(random, {128 << 10, 256 << 10, 512 << 10, 4 << 20}),
         .copy_count = scenario.target_count >= 3 && draw_boolean(random, 0.25) ? 3U : 2U,
         .use = choose_value(
             random, {VolumeUse::kShared, VolumeUse::kShared, VolumeUse::kShared, VolumeUse::kExclusive,
                      VolumeUse::kMixed, VolumeUse::kMixed, VolumeUse::kReservations})});
  }
  scenario.workload = draw_workload(random);
  scenario.fabric = {.delay = choose_value<Duration>(random, {30us, 30us, 500us, 5ms, 20ms}),
                     .long_delay_probability = choose_value(random, {0.0, 0.0, 0.01, 0.1}),
                     .max_long_delay = choose_value<Duration>(random, {2ms, 50ms, 300ms})};
  scenario.disk_latency = choose_value<Duration>(random, {20us, 200us, 2ms, 10ms});
  scenario.metadata_latency = choose_value<Duration>(random, {100us, 2ms, 30ms});
  scenario.iteration_cost = choose_value<Duration>(random, {2us, 2us, 100us});
  scenario.io_timeout = choose_value<Duration>(random, {10s, 10s, 10s, 2s, 300ms});
  scenario.attachment_lifetime = choose_value<Duration>(random, {1s, 5s, 100s, 100s});
  scenario.burst_interval = choose_value<Duration>(random, {300ms, 1s, 5s});
  scenario.read_burst_probability = choose_value(random, {0.1, 0.5, 0.7});
  scenario.cancellation_probability = choose_value(random, {0.0, 0.1, 0.5});
  scenario.max_burst_length = choose_value(random, {4, 4, 4, 32});
  scenario.request_fault_probability = choose_value(random, {0.0, 0.0, 0.02, 0.15});
  scenario.max_transaction_size = choose_value(random, {1, 2, 128});
  scenario.drive_size_bytes = choose_value(random, {4 << 20, 8 << 20, 64 << 20});
  // The small sizes cause frequent checkpoints and metadata reads.
  scenario.store = {.log_size_bytes = choose_value<uint64_t>(random, {0, 256 << 10}),
                    .cache_size_bytes = choose_value<uint64_t>(random, {0, 4096})};
  scenario.groups_per_volume = choose_value(random, {1, 1, 2, 3});
  scenario.alignment_bytes = choose_value(random, {512, 4096});
  scenario.damage_scope =
      choose_value(random, {DamageScope::kNone, DamageScope::kNone, DamageScope::kNone, DamageScope::kNone,
                            DamageScope::kOneTarget, DamageScope::kAnyTarget});
  if (destroys_data) scenario.damage_scope = DamageScope::kAnyTarget;
  scenario.fault_count = 2 + random.draw_below(choose_value(random, {10, 20, 40}));
  scenario.max_fault_interval = choose_value<Duration>(random, {100ms, 300ms, 1s, 2s, 6s});
  scenario.max_fault_duration = choose_value<Duration>(random, {100ms, 500ms, 3s, 3s, 6s, 12s, 30s});
  scenario.fault_point_probability = choose_value(random, {0.0, 0.02, 0.3});
  scenario.has_manager_outage = draw_boolean(random, 0.05);
  scenario.rack_count = choose_value(random, {0, 0, 0, 3});
  scenario.has_small_drives = draw_boolean(random, 0.04);
  if (scenario.has_small_drives) {
    scenario.drive_size_bytes = 2 << 20;
    scenario.workload.block_count = 400;
    scenario.workload.hot_fraction = 0.3;
    scenario.workload.max_request_block_count = 200;
    scenario.workload.mix.write += 30;
    for (VolumeScenario& volume : scenario.volumes) volume.size_bytes = 2 << 20;
  }
  if (seed >= kFirstSeedOfVersion2) draw_deployment(random, scenario);
  return scenario;
}

std::string format_scenario(const Scenario& scenario) {
  std::string text = fmt::format(
      "{} managers, {} targets with {} drives and {} shards, {} clients; network delay {:f} s, disk latency "
      "{} s, "
      "IO timeout {} s; {} faults, destructive on {}",
      scenario.manager_count, scenario.target_count, scenario.drives_per_target, scenario.shards_per_target,
      scenario.client_count, to_seconds(scenario.fabric.delay), to_seconds(scenario.disk_latency),
      to_seconds(scenario.io_timeout), scenario.fault_count,
      std::array{"no target", "target-1", "any target"}.at(static_cast<size_t>(scenario.damage_scope)));
  if (scenario.has_small_drives) text += "; the drives are too small";
  if (!scenario.reserves_space) text += "; nodes of an earlier release reserve no space";
  if (scenario.has_drive_leases) text += "; drive leases";
  if (!scenario.drive_release.empty()) text += "; drives of release " + scenario.drive_release;
  for (const VolumeScenario& volume : scenario.volumes) {
    text += fmt::format(
        "; {}: {} KiB, {} copies, {}", volume.name, volume.size_bytes >> 10, volume.copy_count,
        std::array{"shared", "exclusive", "mixed modes", "reservations"}.at(static_cast<size_t>(volume.use)));
  }
  return text;
}

}  // namespace twinblock::sim
