// Drives that an earlier release has written. Their targets crash while they convert them, and in later
// checkpoints, which move the blocks of the earlier log. Those blocks must stay intact.
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

class ConvertedDrives final : public Extension {
 public:
  explicit ConvertedDrives(const RunComponents& components)
      : context_(components.context),
        cluster_(components.cluster),
        injector_(components.injector),
        damage_(components.damage) {}

  // No group exists yet, so the damage log need not know of these power losses.
  void start_cluster() override {
    if (scenario_.drive_release.empty()) return;
    context_.count_event("total.runs_with_converted_drives");
    for (TargetNode& target : cluster_.targets) {
      for (uint64_t count = random_.draw_below(3); count > 0; --count) {
        if (!wait_for_disk_change(*choose_element(random_, target.disks), 1 + random_.draw_below(12))) break;
        spdlog::info("FAULT {} stops around the conversion of a drive", target.get_name());
        context_.count_event("fault.interrupted_conversion");
        draw_boolean(random_) ? target.crash() : target.lose_power();
        if (count == 1) check_overwrites(*target.disks.front());
        target.start();
      }
    }
    // Until the manager notices a power loss, its status shows the drives of the former process as up.
    context_.simulation.run_for(2s);
  }

  // Stops a target in the middle of any write to its drive, which may be one of a checkpoint.
  void stop_target_in_write() {
    TargetNode& target = injector_.choose_target();
    const Disk& disk = injector_.choose_disk(target);
    for (uint64_t count = 1 + random_.draw_below(16); count > 0; --count) {
      injector_.start_bursts();
      wait_for_disk_change(disk, 1 + random_.draw_below(8));
    }
    injector_.stop_node(target, draw_boolean(random_, 0.8));
  }

  void check_healthy_cluster() override {
    if (scenario_.drive_release.empty()) return;
    for (size_t index = 0; index < scenario_.target_count; ++index) {
      for (const std::shared_ptr<Disk>& disk : cluster_.targets[index].disks) {
        const std::string& drive_uuid = damage_.get_drive_uuid(*disk);
        if (drive_uuid.empty() || damage_.has_damage(drive_uuid)) continue;
        context_.count_event("check.converted_drive");
        if (!has_image_blocks(*disk, scenario_)) {
          context_.report_violation("conversion", fmt::format("{} has lost a block that release {} wrote",
                                                              disk->get_path(), scenario_.drive_release));
        }
        if (index == 0) check_overwrites(*disk);
      }
    }
  }

 private:
  // The blocks belong to no volume, so no client overwrites them. This draws no random number of the run.
  void check_overwrites(const Disk& disk) {
    context_.count_event("check.converted_overwrites");
    Random random(disk.get_change_count() ^ context_.simulation.get_execution_hash());
    const Status status = check_image_overwrites(disk, damage_.get_working_set(), random);
    if (!status.is_ok())
      context_.report_violation("conversion", fmt::format("overwrites of {}: {}", disk.get_path(), status));
  }

  bool wait_for_disk_change(const Disk& disk, uint64_t change_count) {
    const uint64_t expected_count = disk.get_change_count() + change_count;
    return context_.simulation.run_until([&] { return disk.get_change_count() >= expected_count; }, 1s);
  }

  RunContext& context_;
  const Scenario& scenario_ = context_.scenario;
  Random& random_ = context_.random;
  Cluster& cluster_;
  FaultInjector& injector_;
  DamageLog& damage_;
};

const ExtensionRegistration kRegistration({
    .name = "converted_drives",
    .create = create_extension<ConvertedDrives>,
    .faults = {{"stop_in_write", call_method<&ConvertedDrives::stop_target_in_write>, 2, 2}},
});

}  // namespace
}  // namespace twinblock::sim
