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

  // The previous process has held the first half of a write for 5 s. The client sends another write `delay`
  // after the reply, and the volume takes 7 s for it. Returns the error of that write.
  uint32_t write_after_restart(Duration delay) {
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
    const auto client = open_connection<NbdInitiator>();
    client->skip_handshake();
    const std::vector<std::byte> data = make_random_bytes(kHeldWriteBytes);
    EXPECT_EQ(run(client->write(0, data)), nbd::kSuccess);
    simulation.run_for(delay);
    volume->latency = 7s;
    return run(client->write(kHeldWriteBytes, data));
  }

  ConnectionSet connections{process};
};

TEST_F(HeldInputTest, WriteTwoSecondsAfterAHeldWriteHasItsWholeTimeout) {
  EXPECT_EQ(write_after_restart(2s), nbd::kSuccess);
}

using KnownIssueOfHeldInput = HeldInputTest;

TEST_F(KnownIssueOfHeldInput, WriteJustAfterAHeldWriteHasItsWholeTimeout) {
  const uint32_t error_number = write_after_restart(500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, nbd::kSuccess), "error_number");
}

}  // namespace
}  // namespace twinblock
