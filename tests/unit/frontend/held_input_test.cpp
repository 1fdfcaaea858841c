// G5: the timeout of an NBD request that follows one which a planned restart has held.
#include <gtest/gtest-spi.h>

#include "frontend/nbd/nbd_connection.h"
#include "initiator/nbd_initiator.h"
#include "unit/frontend/frontend_fixture.h"

namespace twinblock {
namespace {

class HeldInputTest : public FrontendFixture {
 protected:
  static constexpr size_t kHeldWriteBytes = 32 << 10;

  // The previous process has held the first half of the client's first write for 5 s.
  std::unique_ptr<NbdInitiator> resume_client() {
    pb::ConnectionState state;
    state.mutable_session();
    pb::HeldInput& input = *state.add_held_input();
    input.set_end_bytes(kHeldWriteBytes / 2);
    input.set_wait_ms(5000);
    start_listener([this, state](std::unique_ptr<Stream> stream) {
      auto connection = std::make_unique<NbdConnection>(process, std::move(stream), exports["volume"]);
      connection->restore_session(state);
      connections.add(std::move(connection));
    });
    auto client = open_connection<NbdInitiator>();
    client->skip_handshake();
    return client;
  }

  // The client sends another write `delay` after the reply, and the volume takes 7 s for it. Returns the
  // error of that write.
  uint32_t write_after_restart(Duration delay) {
    const auto client = resume_client();
    EXPECT_EQ(run(client->write(0, data)), nbd::kSuccess);
    simulation.run_for(delay);
    volume->latency = 7s;
    return run(client->write(kHeldWriteBytes, data));
  }

  // The same `delay` after the start of the held write, which takes as long.
  uint32_t write_beside_held_write(Duration delay) {
    const auto client = resume_client();
    volume->latency = 7s;
    std::optional<uint32_t> held_error;
    TaskScope held_write(process);
    held_write.spawn(store_value(client->write(0, data), held_error));
    simulation.run_for(delay);
    return run(client->write(kHeldWriteBytes, data));
  }

  const std::vector<std::byte> data = make_random_bytes(kHeldWriteBytes);
  ConnectionSet connections{process};
};

TEST_F(HeldInputTest, WriteTwoSecondsAfterAHeldWriteHasItsWholeTimeout) {
  EXPECT_EQ(write_after_restart(2s), nbd::kSuccess);
}

TEST_F(HeldInputTest, WriteJustAfterAHeldWriteHasItsWholeTimeout) {
  EXPECT_EQ(write_after_restart(500ms), nbd::kSuccess);
}

TEST_F(HeldInputTest, WriteThatFollowsTheReplyAtOnceHasItsWholeTimeout) {
  EXPECT_EQ(write_after_restart(0s), nbd::kSuccess);
}

TEST_F(HeldInputTest, LaterWriteBesideAStalledHeldWriteHasItsWholeTimeout) {
  EXPECT_EQ(write_beside_held_write(500ms), nbd::kSuccess);
}

TEST_F(HeldInputTest, WriteThatWaitedBehindAHeldWriteSharesItsTimeout) {
  EXPECT_EQ(write_beside_held_write(0s), nbd::kIoError);
}

using KnownIssueOfHeldInput = HeldInputTest;

TEST_F(KnownIssueOfHeldInput, WriteJustAfterAStalledHeldWriteHasItsWholeTimeout) {
  const uint32_t error_number = write_beside_held_write(InputBacklog::kMaxSendDelay / 2);
  ASSERT_TRUE(error_number == nbd::kSuccess || error_number == nbd::kIoError);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, nbd::kSuccess), "error_number");
}

}  // namespace
}  // namespace twinblock
