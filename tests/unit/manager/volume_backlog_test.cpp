// The volume states of one shard may exceed the limit of its send queue.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using VolumeBacklogTest = MirrorFixture;

TEST_F(VolumeBacklogTest, StatesWaitForTheSendQueue) {
  constexpr size_t kVolumeCount = 800;  // With 66 KiB each.
  start(2);
  std::string nodes;
  for (int index = 0; index < 1024; ++index) nodes += fmt::format(" allowed_nodes: 'node-{:059}'", index);
  for (size_t index = 1; index < kVolumeCount; ++index)
    expect_admin(fmt::format("create_volume {{ name: 'v{}' size_bytes: 4096 {} }}", index, nodes));
  first->crash();
  first->volumes.clear();
  simulation.run_for(1s);
  std::set<uint64_t> revisions;  // Of the messages with states.
  first->update_observer = [&](const pb::TargetUpdate& update) {
    if (update.volumes().empty()) return;
    if (revisions.empty()) get_process(*first).pause();
    revisions.insert(update.metadata_revision());
  };
  first->start();
  ASSERT_TRUE(simulation.run_until([&] { return !revisions.empty(); }));
  start_task(call_admin("revoke_credential { certificate_serial: 12345 }"));
  simulation.run_for(500ms);
  const uint64_t revision_during_pause = second->metadata_revision;
  get_process(*first).resume();
  EXPECT_TRUE(simulation.run_until([&] { return first->volumes.size() == kVolumeCount; }));
  EXPECT_GE(*revisions.rbegin(), revision_during_pause);
  EXPECT_TRUE(complete_copies());
}

}  // namespace
}  // namespace twinblock::manager
