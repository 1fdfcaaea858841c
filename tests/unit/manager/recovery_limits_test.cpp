// What a restore or a forced recovery cannot know. See docs/known-issues.md.
#include <gtest/gtest-spi.h>

#include "protocol/group_lineage.h"
#include "unit/manager/recovery_fixture.h"

namespace twinblock::manager {
namespace {

class MemoryRestoreTest : public RecoveryFixture {
 protected:
  // Creates a volume, returns all machines to the state before that without a reboot, and creates another.
  std::pair<pb::AdminReply, pb::AdminReply> create_volume_in_two_histories() {
    start(4);
    simulation.run_for(5s);
    const auto metadata_image = metadata.content;
    std::vector<std::function<void()>> restores;
    restores.reserve(targets.size());
    for (StubTarget& target : targets) {
      restores.emplace_back([&target, drives = target.drives, volumes = target.volumes,
                             revision = target.metadata_revision, list = target.target_list] {
        std::tie(target.drives, target.volumes, target.metadata_revision, target.target_list) =
            std::tie(drives, volumes, revision, list);
      });
    }
    create_volume("lost");
    pb::AdminReply lost_volume = show_volume("lost");
    crash_manager(0);
    metadata.content = metadata_image;
    for (const auto& restore_target : restores) restore_target();
    start_manager_process(0);
    EXPECT_TRUE(wait_for_health("ok"));
    create_volume("new");
    return {std::move(lost_volume), show_volume("new")};
  }
};

// Otherwise the replicas of one would be deleted as former replicas of the other.
TEST_F(MemoryRestoreTest, GroupsWithOneIdHaveDiverged) {
  const auto [lost_volume, new_volume] = create_volume_in_two_histories();
  ASSERT_EQ(new_volume.groups(0).group_id(), lost_volume.groups(0).group_id());
  EXPECT_FALSE(descends_from(new_volume.groups(0), lost_volume.groups(0)));
  EXPECT_FALSE(descends_from(lost_volume.groups(0), new_volume.groups(0)));
}

TEST_F(MemoryRestoreTest, GroupsOfOneTermStartWithDistinctBranches) {
  start(4);
  create_volume("w");
  std::set<uint64_t> branch_ids;
  for (const char* name : {"v", "w"}) {
    const pb::AdminReply reply = show_volume(name);
    ASSERT_EQ(reply.groups(0).branches_size(), 1);
    branch_ids.insert(reply.groups(0).branches(0).branch_id());
  }
  EXPECT_EQ(branch_ids.size(), 2);
}

using KnownIssueOfMemoryRestores = MemoryRestoreTest;

TEST_F(KnownIssueOfMemoryRestores, VolumeIdIsNotIssuedAgain) {
  const auto [lost_volume, new_volume] = create_volume_in_two_histories();
  const uint64_t lost_id = lost_volume.volume().volume().volume_id();
  const uint64_t new_id = new_volume.volume().volume().volume_id();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(new_id, lost_id) << "the id is issued again", "the id is issued again");
}

}  // namespace
}  // namespace twinblock::manager
