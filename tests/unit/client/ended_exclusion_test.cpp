// The end of the exclusion of a target that nodes could not reach.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class EndedExclusionTest : public ClientTest {
 protected:
  bool is_excluded() {
    pb::AdminRequest request;
    request.mutable_get_status();
    return std::ranges::count(run_admin(request).status().targets(), "quarantined",
                              &pb::TargetStatus::state) > 0;
  }
};

TEST_F(EndedExclusionTest, VolumeUsesATargetThatTheStatusShowsAsUp) {
  const sim::Process& target_process = get_replica_target(0).process;
  pb::UpdateVolume update;
  update.set_copy_count(3);
  update_volume(update);
  wait_until_healthy();
  for (int index = 0; index < 2; ++index)
    fabric_.partition(attach(pb::ATTACHMENT_MODE_SHARED).process, target_process);
  // The second exclusion outlasts the probation of the drive.
  const Bytes data = make_bytes(1);
  for (int exclusion_count = 0, count = 0; exclusion_count < 2; ++count) {
    ASSERT_LT(count, 600);
    const bool was_excluded = is_excluded();
    for (Client& client : clients_) start_io(client.volume->write(0, data));
    simulation_.run_for(100ms);
    exclusion_count += !was_excluded && is_excluded() ? 1 : 0;
  }
  fabric_.heal();
  for (int count = 0; count < 10'000 && is_excluded(); ++count) simulation_.run_for(10ms);
  ASSERT_FALSE(is_excluded());

  pb::AdminRequest request;
  request.mutable_create_volume()->set_name("second");
  request.mutable_create_volume()->set_size_bytes(1 << 20);
  request.mutable_create_volume()->set_copy_count(3);
  EXPECT_EQ(simulation_.run_task(admin_connection_->call_admin(request, administrator_.get_time() + 30s))
                .get_code(),
            ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
