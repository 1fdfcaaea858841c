// The stripe width and the affinity of a volume bound its drives and targets.
#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

class StripeWidthTest : public LayoutFixture, public testing::WithParamInterface<int> {};

TEST_P(StripeWidthTest, WidthOutlastsResizeRebuildAndRebalance) {
  start_pool(12, 4);
  const uint64_t size_bytes = 384 * kMiB * GetParam();
  const auto names = create_volumes(48 / GetParam(), size_bytes, fmt::format("stripe_width: {}", GetParam()));
  const auto expect_width = [&](const char* step) {
    for (const std::string& name : names)
      EXPECT_EQ(get_layout({name}).drive_group_counts.size(), 2 * GetParam())
          << name << " after the " << step;
  };
  EXPECT_EQ(show_volume(names[0]).groups_size(), 3 * GetParam());
  expect_width("creation");
  expect_admin(fmt::format("update_volume {{ name: '{}' size_bytes: {} }}", names[0], 2 * size_bytes));
  expect_width("resize");
  replace_target(get_layout({names[0]}).target_group_counts.begin()->first);
  expect_width("rebuild");
  add_targets(4, 4);
  run_rebalance();
  EXPECT_GT(get_provisioned_fraction(targets.back()), 0.08);
  expect_width("rebalance");
}

INSTANTIATE_TEST_SUITE_P(Widths, StripeWidthTest, testing::Values(1, 2, 4));

TEST_F(LayoutFixture, VolumeLargerThanItsDrivesContinuesOnOthers) {
  start_pool(8, 1);
  EXPECT_EQ(get_layout(create_volumes(1, 5 * kGiB, "stripe_width: 1")).drive_group_counts.size(), 4);
}

TEST_F(LayoutFixture, LargeVolumeOfTheDefaultWidthTakesAnEighthOfEachDrive) {
  start_pool(12, 4);
  for (const auto& [uuid, group_count] : get_layout(create_volumes(1, 8 * kGiB)).drive_group_counts)
    EXPECT_EQ(group_count, 4);
}

TEST_F(LayoutFixture, AffinityOutlastsALeaderAndARebuild) {
  start_pool(24, 2);
  const std::array settings = {"affinity: 'a'", "affinity: 'b' stripe_width: 1",
                               "affinity: 'c' copy_count: 3"};
  std::map<std::string, std::vector<std::string>> names;
  const auto add_volumes = [&] {
    for (int index = 0; index < 10; ++index) {
      for (const char* fields : settings) names[fields].push_back(create_volumes(1, 64 * kMiB, fields)[0]);
    }
    for (const char* fields : settings) {
      EXPECT_THAT(get_layout(names[fields]).target_group_counts.size(),
                  testing::AllOf(testing::Ge(4), testing::Le(8)))
          << fields;
    }
  };
  add_volumes();
  crash_manager(0);
  start_manager_process(0);
  simulation.run_for(20s);
  replace_target(get_layout(names[settings[0]]).target_group_counts.begin()->first);
  add_volumes();
}

TEST_F(LayoutFixture, InvalidPlacementOptionsAreRefused) {
  start_pool(2, 1);
  EXPECT_THAT(request_volume("v", kMiB, "stripe_width: 65").get_status().get_message(),
              HasSubstr("limit of 64"));
  EXPECT_THAT(request_volume("v", kMiB, "affinity: 'a b'").get_status().get_message(), HasSubstr("affinity"));
}

}  // namespace
}  // namespace twinblock::manager
