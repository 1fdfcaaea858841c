#include <gtest/gtest.h>

#include "sim_environment/metadata_service.h"
#include "sim_environment/simulation.h"

namespace twinblock::sim {
namespace {

struct RecordingHandler final : StreamHandler {
  size_t on_receive(ByteSpan bytes) override {
    text += to_text(bytes);
    return bytes.size();
  }
  void on_close(const Status& /*status*/) override { is_closed = true; }

  std::string text;
  bool is_closed = false;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    listener = std::move(*server.get_network().listen("server:0", [this](std::unique_ptr<Stream> stream) {
      server_stream = std::move(stream);
      server_stream->set_handler(server_handler);
    }));
    client_stream = std::move(*connect_to(listener->get_address()));
    client_stream->set_handler(client_handler);
  }
  Result<std::unique_ptr<Stream>> connect_to(const std::string& address) {
    return simulation.run_task(client.get_network().connect(address, client.get_time() + 1s));
  }

  Simulation simulation;
  Process& server = simulation.add_process("server", Role::kTarget);
  Process& client = simulation.add_process("client", Role::kClient);
  RecordingHandler server_handler;
  RecordingHandler client_handler;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Stream> server_stream;
  std::unique_ptr<Stream> client_stream;
};

TEST_F(SimulatedNetworkTest, ReportsIdentitiesAndRefusesUnboundAddress) {
  EXPECT_EQ(client_stream->get_peer().name, "server");
  EXPECT_EQ(server_stream->get_peer().role, Role::kClient);
  EXPECT_EQ(connect_to("server:1").get_code(), ErrorCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, PartitionHoldsBytesOfClosedStreamUntilItHeals) {
  simulation.get_fabric().partition(client, server);
  client_stream->send(to_bytes("stale"));
  client_stream.reset();
  EXPECT_EQ(connect_to(listener->get_address()).get_code(), ErrorCode::kTimeout);
  EXPECT_EQ(server_handler.text, "");
  simulation.get_fabric().heal();
  ASSERT_TRUE(simulation.run_until([&] { return server_handler.is_closed; }));
  EXPECT_EQ(server_handler.text, "stale");
}

TEST_F(SimulatedNetworkTest, PausedReceiverAppliesBackpressure) {
  server.pause();
  client_stream->send(to_bytes(std::string(3 << 20, 'x')));
  simulation.run_for(1s);
  EXPECT_EQ(client_stream->get_queued_bytes(), 2U << 20);
  server.resume();
  EXPECT_TRUE(simulation.run_until([&] { return server_handler.text.size() == 3 << 20; }));
}

TEST_F(SimulatedNetworkTest, PowerLossClosesConnectionOnlyAfterRestart) {
  server.power_off();
  server_stream.reset();
  client_stream->send(to_bytes("request"));
  simulation.run_for(5s);
  EXPECT_FALSE(client_handler.is_closed);
  server.power_on();
  EXPECT_TRUE(simulation.run_until([&] { return client_handler.is_closed; }));
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  simulation.get_fabric().reset_connections(client, server);
  EXPECT_TRUE(simulation.run_until([&] { return client_handler.is_closed && server_handler.is_closed; }));
}

TEST(SimulatedDiskTest, PowerLossTearsOnlyWritesThatAreNotDurable) {
  Simulation simulation;
  const auto disk = simulation.create_disk("disk", 1 << 20);
  const auto drive = disk->open(simulation.add_process("target"));
  Buffer ones(16384);
  std::ranges::fill(ones, std::byte{1});
  ASSERT_TRUE(simulation.run_task(drive->write(std::array{DriveWrite{0, ones}})).is_ok());
  ASSERT_TRUE(simulation.run_task(drive->sync()).is_ok());
  ASSERT_TRUE(simulation.run_task(drive->write(std::array{DriveWrite{16384, ones}})).is_ok());
  ASSERT_TRUE(simulation.run_task(drive->write_durably(32768, ones)).is_ok());
  disk->lose_power();
  const auto count_ones = [&](uint64_t offset_bytes) {
    Buffer data(16384);
    disk->read_bytes(offset_bytes, data);
    return std::ranges::count(data, std::byte{1});
  };
  EXPECT_EQ(count_ones(0), 16384);
  EXPECT_GT(count_ones(16384), 0);
  EXPECT_LT(count_ones(16384), 16384);
  EXPECT_EQ(count_ones(32768), 16384);
}

TEST(SimulatedMetadataTest, StandbyReplacesPausedLeader) {
  Simulation simulation;
  MetadataService service(simulation);
  Process& leader_process = simulation.add_process("manager-1");
  const auto leader = service.open(leader_process);
  const auto standby = service.open(simulation.add_process("manager-2"));
  EXPECT_EQ(simulation.run_task(leader->acquire_leadership(0)), 1U);
  leader_process.pause();
  EXPECT_EQ(simulation.run_task(standby->acquire_leadership(0)), 2U);
  leader_process.resume();
  EXPECT_EQ(simulation.run_task(leader->commit({{"key", "value"}})).get_code(), ErrorCode::kNotLeader);
  simulation.run_task(leader->wait_until_leadership_lost());
  EXPECT_TRUE(service.content.empty());
}

}  // namespace
}  // namespace twinblock::sim
