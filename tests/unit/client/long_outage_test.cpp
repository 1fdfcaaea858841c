// IO without a timeout continues soon after an outage, whatever phase the reconnection attempts are in.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

TEST_F(ClientTest, IoContinuesWithin3SecondsOfTheEndOfALongOutage) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE, kNoIoTimeout);
  for (Duration outage = 11s; outage < 80s; outage += 2300ms) {
    fabric_.partition(client.process, manager_process_);
    for (const Target& target : targets_) fabric_.partition(client.process, target.process);
    const Bytes data = make_bytes(outage / 1s);
    const PendingStatus& status = start_io(client.volume->write(0, data));
    simulation_.run_for(outage);
    ASSERT_FALSE(status.has_value());
    fabric_.heal();
    simulation_.run_for(3s);
    EXPECT_TRUE(status.has_value()) << "outage of " << outage / 1ms << " ms";
    ASSERT_EQ(wait_for(status), ErrorCode::kOk);
    EXPECT_EQ(read_bytes(client, 0), data);
    simulation_.run_for(60s);
  }
}

}  // namespace
}  // namespace twinblock
