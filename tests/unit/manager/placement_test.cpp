// Property tests: each seed draws a cluster shape, fills it with volumes and then kills a target.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class PlacementTest : public ManagerFixture, public testing::WithParamInterface<int> {
 protected:
  void start_random_cluster() {
    drive_bytes = std::to_array({6 * kMiB, 4 * kGiB, 4000 * kGiB}).at(random.draw_below(3));
    options.overcommit_ratio = random.draw_below(3) == 0 ? 2.5 : 1;
    copy_count = random.draw_below(4) == 0 ? 3 : 2;
    target_count = copy_count + 1 + static_cast<int>(random.draw_below(10));
    drive_count = 1 + static_cast<int>(random.draw_below(3));
    const bool has_racks = target_count % 2 == 0 && target_count >= 2 * (copy_count + 1);
    start_processes(0);
    for (int index = 0; index < target_count; ++index) {
      StubTarget& target = add_target(drive_count);
      if (has_racks) target.rack = fmt::format("rack-{}", index / 2);
      target.start();
    }
    simulation.run_for(1s);
    bootstrap_cluster();
  }

  uint64_t get_provisionable_bytes() const {
    return static_cast<uint64_t>(static_cast<double>(drive_bytes) * options.overcommit_ratio);
  }

  // Creates, grows and deletes volumes until several requests have been refused.
  void fill_cluster() {
    for (int refusal_count = 0, number = 0; refusal_count < 10; ++number) {
      const uint64_t size_bytes = (1 + random.draw_below(get_provisionable_bytes() / 4096 / 3)) * 4096;
      std::string request = fmt::format("create_volume {{ name: 'v{}' size_bytes: {} copy_count: {} }}",
                                        number, size_bytes, copy_count);
      const uint64_t choice = sizes.empty() ? 0 : random.draw_below(10);
      if (choice == 8) {
        const auto& [name, old_bytes] = *sizes.begin();
        request = fmt::format("update_volume {{ name: '{}' size_bytes: {} }}", name, old_bytes + size_bytes);
      } else if (choice == 9) {
        expect_admin(fmt::format("delete_volume {{ name: '{}' }}", sizes.extract(sizes.begin()).key()));
        continue;
      }
      const auto reply = run_admin(request);
      if (reply.is_ok()) {
        sizes[reply->volume().volume().name()] = reply->volume().volume().size_bytes();
      } else {
        ASSERT_EQ(reply.get_code(), ErrorCode::kNoSpace) << reply.get_status().get_message();
        ++refusal_count;
      }
    }
  }

  void check_layouts() {
    std::map<uint32_t, uint64_t> group_bytes;
    for (const auto& [name, size_bytes] : sizes) {
      const pb::AdminReply reply = show_volume(name);
      uint64_t allocated_bytes = 0;
      for (const pb::VolumeExtent& extent : reply.volume().volume().extents()) {
        EXPECT_EQ(extent.column_block_count() % 32, 0);
        allocated_bytes += extent.column_block_count() * 4096 * extent.group_ids_size();
        for (const uint32_t id : extent.group_ids()) group_bytes[id] += extent.column_block_count() * 4096;
      }
      EXPECT_GE(allocated_bytes, size_bytes);
      if (size_bytes >= kMiB && reply.volume().volume().extents_size() == 1)
        EXPECT_GE(reply.groups_size(), 8);
      for (const pb::GroupRecord& group : reply.groups()) {
        std::set<std::string> failure_domains;
        for (const pb::Replica& replica : group.replicas()) {
          const StubTarget& target = get_target(replica.target_name());
          failure_domains.insert(target.rack.empty() ? target.name : target.rack);
        }
        EXPECT_EQ(failure_domains.size(), copy_count);
      }
    }
    for (const auto& [id, size_bytes] : group_bytes) EXPECT_LE(size_bytes, get_provisionable_bytes() / 32);
  }

  // The provisioned fractions of the emptiest and the fullest live drive.
  std::pair<double, double> get_load_range() {
    std::vector<double> loads;
    for (const pb::ClusterStatus status = get_status(); const pb::TargetStatus& target : status.targets()) {
      for (const pb::DriveStatus& drive : target.drives()) {
        if (target.state() != "up") continue;
        loads.push_back(static_cast<double>(drive.provisioned_bytes()) /
                        static_cast<double>(get_provisionable_bytes()));
      }
    }
    return {std::ranges::min(loads), std::ranges::max(loads)};
  }

  Random random{static_cast<uint64_t>(GetParam())};
  int copy_count = 0;
  int target_count = 0;
  int drive_count = 0;
  std::map<std::string, uint64_t> sizes;
};

TEST_P(PlacementTest, FullClusterIsBalancedAndCanRebuildAnyTarget) {
  start_random_cluster();
  fill_cluster();
  check_layouts();
  const auto [minimum_load, maximum_load] = get_load_range();
  EXPECT_GE(minimum_load, 1 - 1.0 / target_count - 0.2);
  EXPECT_LE(maximum_load, 1 - 1.0 / target_count);
  EXPECT_LE(get_status().group_count() * copy_count, 64 * target_count * drive_count);

  targets[random.draw_below(target_count)].crash();
  EXPECT_TRUE(wait_for_health("ok"));
  check_layouts();
  EXPECT_LE(get_load_range().second, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlacementTest, testing::Range(1, 41));

TEST_F(ManagerFixture, ReplacedDrivesDoNotAccumulateGroups) {
  start_cluster(4);
  create_volume("permanent", 512 * kMiB);
  for (size_t round = 0; round < 30; ++round) {
    add_target().start();
    targets[3 + round].crash();
    simulation.run_for(1s);
    ASSERT_TRUE(wait_for_health("ok"));
    create_volume("temporary");
    expect_admin("delete_volume { name: 'temporary' }");
  }
  // 8 for each volume, and fewer than 16 others.
  EXPECT_LT(get_status().group_count(), 32);
}

}  // namespace
}  // namespace twinblock::manager
