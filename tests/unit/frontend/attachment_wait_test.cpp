// G5: the timeout of a request to an export that waits for its attachment after a crash.
#include <gtest/gtest-spi.h>

#include "frontend/nbd/nbd_connection.h"
#include "initiator/nbd_initiator.h"
#include "unit/frontend/frontend_fixture.h"

namespace twinblock {
namespace {

class AttachmentWaitTest : public FrontendFixture {
 protected:
  // Returns how long a write takes to fail that a new client sends `process_age` after the daemon's start.
  Duration measure_timeout(Duration process_age) {
    exports["volume"]->get_held_requests().begin_attachment_wait(process.get_time(), false);
    start_listener([this](std::unique_ptr<Stream> stream) {
      connections.add(std::make_unique<NbdConnection>(process, std::move(stream), exports["volume"]));
    });
    simulation.run_for(process_age);
    const auto client = open_connection<NbdInitiator>();
    client->skip_handshake();
    volume->latency = 1min;
    const TimePoint start_time = process.get_time();
    EXPECT_NE(run(client->write(0, make_random_bytes(kBlockSize))), nbd::kSuccess);
    const Duration duration = process.get_time() - start_time;
    EXPECT_GE(duration, 4500ms);
    EXPECT_LE(duration, kDefaultIoTimeout);
    return duration;
  }

  ConnectionSet connections{process};
};

TEST_F(AttachmentWaitTest, LaterRequestHasItsWholeTimeout) { EXPECT_GE(measure_timeout(6s), 9500ms); }

using KnownIssueOfAttachmentWait = AttachmentWaitTest;

TEST_F(KnownIssueOfAttachmentWait, NewRequestSoonAfterTheStartHasItsWholeTimeout) {
  const Duration early_timeout = measure_timeout(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(early_timeout, 9500ms), "early_timeout");
}

}  // namespace
}  // namespace twinblock
