// IO to the new range of a volume while a replica lacks its layout.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr uint64_t kOldSizeBytes = 16 << 20;
constexpr uint64_t kNewSizeBytes = 2 * kOldSizeBytes;

class ResizedVolumeTest : public ClientTest {
 protected:
  // The new extent then reuses the groups of the first.
  ResizedVolumeTest() { groups_per_volume_ = 8; }

  Task<Status> resize_volume() {
    pb::AdminRequest request;
    request.mutable_update_volume()->set_name("data");
    request.mutable_update_volume()->set_size_bytes(kNewSizeBytes);
    co_return (co_await admin_connection_->call_admin(request, administrator_.get_time() + 30s)).get_status();
  }
};

TEST_F(ResizedVolumeTest, WriteToTheNewRangeSucceedsBesideAReplicaThatIsCutFromTheManager) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  // The slow mirror delays the failover, but not the publication of the size.
  fabric_.impair_link(get_replica_target(1).process, {.delay = 20ms});
  fabric_.partition(get_replica_target(0).process, manager_process_);
  const PendingStatus& resize_status = start_io(resize_volume());
  ASSERT_TRUE(simulation_.run_until(
      [&] { return client.volume->get_volume_state().volume().size_bytes() == kNewSizeBytes; }, 30s));

  const Bytes data = make_bytes(2, 2 << 20);
  EXPECT_EQ(write_bytes(client, kOldSizeBytes, data), ErrorCode::kOk);
  EXPECT_TRUE(read_bytes(client, kOldSizeBytes, data.size()) == data);
  EXPECT_EQ(wait_for(resize_status), ErrorCode::kOk);
}

}  // namespace
}  // namespace twinblock
