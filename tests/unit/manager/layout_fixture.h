#pragma once

#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {

class LayoutFixture : public ManagerFixture {
 protected:
  struct Layout {
    std::map<std::string, int> drive_group_counts;   // By UUID.
    std::map<std::string, int> target_group_counts;  // By name.
  };

  void add_targets(int target_count, int drive_count, const std::string& rack = "") {
    for (int index = 0; index < target_count; ++index) {
      add_target(drive_count).rack = rack;
      targets.back().start();
    }
    simulation.run_for(3s);
  }
  void start_pool(int target_count, int drive_count, const std::string& rack = "") {
    start_processes(0);
    add_targets(target_count, drive_count, rack);
    bootstrap_cluster();
  }
  Result<pb::AdminReply> request_volume(const std::string& name, uint64_t size_bytes,
                                        const std::string& fields = "") {
    return run_admin(
        fmt::format("create_volume {{ name: '{}' size_bytes: {} {} }}", name, size_bytes, fields));
  }
  std::vector<std::string> create_volumes(int volume_count, uint64_t size_bytes,
                                          const std::string& fields = "") {
    std::vector<std::string> names;
    for (int index = 0; index < volume_count; ++index) {
      names.push_back(fmt::format("v{}", ++volume_count_));
      EXPECT_OK(request_volume(names.back(), size_bytes, fields).get_status());
    }
    return names;
  }
  Layout get_layout(const std::vector<std::string>& volume_names) {
    Layout layout;
    for (const std::string& name : volume_names) {
      for (const pb::AdminReply reply = show_volume(name); const pb::GroupRecord& group : reply.groups()) {
        for (const pb::Replica& replica : group.replicas()) {
          ++layout.drive_group_counts[replica.drive_uuid()];
          ++layout.target_group_counts[replica.target_name()];
        }
      }
    }
    return layout;
  }
  double get_provisioned_fraction(const StubTarget& stub) {
    const pb::ClusterStatus status = get_status();
    double fraction = 0;
    for (const pb::DriveStatus& drive :
         std::ranges::find(status.targets(), stub.name, &pb::TargetStatus::id)->drives())
      fraction +=
          static_cast<double>(drive.provisioned_bytes()) / static_cast<double>(drive.capacity_bytes());
    return fraction / static_cast<double>(stub.drives.size()) / options.overcommit_ratio;
  }
  void run_rebalance() {
    expect_admin("rebalance {}");
    for (int second = 0; second < 300 && get_status().pending_move_count() != 0; ++second)
      simulation.run_for(1s);
    ASSERT_EQ(get_status().pending_move_count(), 0);
    ASSERT_TRUE(wait_for_health("ok"));
  }
  void replace_target(const std::string& name) {
    get_target(name).crash();
    simulation.run_for(2s);
    ASSERT_TRUE(wait_for_health("ok"));
  }

 private:
  int volume_count_ = 0;
};

}  // namespace twinblock::manager
