#include <ctime>
#include <deque>

#include "frontend/nbd/nbd_connection.h"
#include "initiator/nbd_initiator.h"
#include "unit/frontend/frontend_fixture.h"

namespace twinblock {
namespace {

class NbdTest : public FrontendFixture {
 protected:
  NbdTest() {
    start_listener([this](std::unique_ptr<Stream> stream) {
      connections.add(std::make_unique<NbdConnection>(process, std::move(stream), exports));
    });
  }

  std::unique_ptr<NbdInitiator> connect(const std::string& name = "volume") {
    auto client = open_connection<NbdInitiator>();
    return run(client->select_export(name)) ? std::move(client) : nullptr;
  }

  ConnectionSet connections{process};
  std::vector<std::byte> block = make_random_bytes(kBlockSize);
};

TEST_F(NbdTest, SelectsAnExportByNameOrAsTheDefault) {
  EXPECT_EQ(connect(""), nullptr);
  exports[""] = exports["volume"];
  EXPECT_NE(connect(""), nullptr);
  EXPECT_EQ(connect("other"), nullptr);
  const auto client = connect();
  const auto data = make_random_bytes(kVolumeSizeBytes - kSectorSize);
  EXPECT_EQ(run(client->write(kSectorSize, data)), nbd::kSuccess);
  std::vector<std::byte> result(data.size());
  EXPECT_EQ(run(connect()->read(kSectorSize, result)), nbd::kSuccess);
  EXPECT_TRUE(result == data);
}

TEST_F(NbdTest, InvalidRequestsChangeNothingAndKeepTheConnection) {
  const auto client = connect();
  EXPECT_EQ(run(client->write(1, block)), nbd::kInvalid);
  EXPECT_EQ(run(client->write(0, std::span(block).first(100))), nbd::kInvalid);
  EXPECT_EQ(run(client->write(kVolumeSizeBytes - kSectorSize, block)), nbd::kNoSpace);
  EXPECT_EQ(run(client->write(-uint64_t{kSectorSize}, block)), nbd::kNoSpace);
  EXPECT_EQ(run(client->read(kVolumeSizeBytes, block)), nbd::kInvalid);
  EXPECT_EQ(run(client->write(0, std::vector(kMaxIoSizeBytes + kSectorSize, std::byte{1}))), nbd::kInvalid);
  EXPECT_EQ(run(client->execute_request({.command = nbd::kRead, .size_bytes = 0xfffff000})), nbd::kInvalid);
  EXPECT_EQ(run(client->execute_request({.command = 99})), nbd::kInvalid);
  EXPECT_EQ(
      run(client->execute_request({.flags = 0x100, .command = nbd::kWrite, .size_bytes = kBlockSize}, block)),
      nbd::kInvalid);
  EXPECT_TRUE(is_volume_zero());
  EXPECT_EQ(run(client->execute_request({.command = nbd::kFlush})), nbd::kSuccess);
}

TEST_F(NbdTest, NoHoleWritesZerosAsDataAndIsNeverFast) {
  const auto client = connect();
  std::vector<std::byte> expected = volume->content = make_random_bytes(kVolumeSizeBytes);
  nbd::Request request{.flags = nbd::kFlagNoHole | nbd::kFlagFastZero,
                       .command = nbd::kWriteZeroes,
                       .offset_bytes = kSectorSize,
                       .size_bytes = 2 * ExportRequest::kZeroChunkBytes};
  EXPECT_EQ(run(client->execute_request(request)), nbd::kNotSupported);
  EXPECT_TRUE(contains_bytes(0, expected));

  request.flags = nbd::kFlagNoHole;
  EXPECT_EQ(run(client->execute_request(request)), nbd::kSuccess);
  std::fill_n(expected.begin() + kSectorSize, request.size_bytes.value(), std::byte{0});
  EXPECT_TRUE(contains_bytes(0, expected));
  EXPECT_EQ(volume->started_write_count, 3);
}

TEST_F(NbdTest, AbortCoversTheResendOfAnIncompleteWrite) {
  enum class Abort : uint8_t { kNever, kBeforeClose, kAfterClose };
  Buffer message(get_object_bytes(
      nbd::Request{.command = nbd::kWrite, .offset_bytes = kBlockSize, .size_bytes = kBlockSize}));
  message.append(block);
  for (const size_t sent_bytes : {sizeof(nbd::Request) - 1, message.size() - 1}) {
    for (const Abort abort_time : {Abort::kNever, Abort::kBeforeClose, Abort::kAfterClose}) {
      replace_export(pb::ATTACHMENT_MODE_SHARED);
      auto client = connect();
      client->send_bytes(ByteSpan(message).first(sent_bytes));
      simulation.run_for(1s);
      if (abort_time == Abort::kBeforeClose) ++volume->access_generation;
      client->close();
      simulation.run_for(1s);
      if (abort_time == Abort::kAfterClose) ++volume->access_generation;
      client = connect();
      const bool is_aborted = abort_time != Abort::kNever;
      EXPECT_EQ(run(client->write(kBlockSize, block)), is_aborted ? nbd::kNotPermitted : nbd::kSuccess);
      EXPECT_EQ(is_volume_zero(), is_aborted);
      if (sent_bytes < sizeof(nbd::Request)) simulation.run_for(ResendRecords::kMatchedRecordTimeout);
      EXPECT_EQ(run(client->write(0, block)), nbd::kSuccess);
    }
  }
}

TEST_F(NbdTest, EqualRequestsOfAClientWithAShortTimeoutGetTheirErrors) {
  constexpr Duration kClientTimeout = 1s;
  volume->latency = 1h;
  for (const size_t request_count : {1, 2, 5}) {
    size_t pending_count = request_count;
    const TimePoint deadline = process.get_time() + 12s;
    while (pending_count > 0 && process.get_time() < deadline) {
      const auto client = connect();
      std::vector<std::optional<uint32_t>> results(pending_count);
      TaskScope requests(process);
      for (std::optional<uint32_t>& result : results)
        requests.spawn(store_value(client->read(request_count * kBlockSize, block), result));
      simulation.run_for(kClientTimeout);
      pending_count -= std::ranges::count(results, nbd::kIoError);
      client->close();
      simulation.run_for(1ms);
    }
    EXPECT_EQ(pending_count, 0) << "request_count=" << request_count;
  }
}

TEST_F(NbdTest, AbandonedEqualRequestsDoNotDelayTheErrorOfAResentOne) {
  volume->latency = 1h;
  std::optional<uint32_t> result;
  const TimePoint deadline = process.get_time() + 12s;
  for (size_t request_count = 8; !result && process.get_time() < deadline; request_count = 1) {
    const auto client = connect();
    TaskScope requests(process);
    for (size_t index = 0; index < request_count; ++index)
      requests.spawn(store_value(client->read(0, block), result));
    simulation.run_for(1s);
    requests.cancel_all();
    client->close();
    simulation.run_for(1ms);
  }
  EXPECT_EQ(result, nbd::kIoError);
}

TEST_F(NbdTest, ClientWithATimeoutBelowOneTickGetsItsError) {
  volume->latency = 1h;
  std::optional<uint32_t> result;
  for (int attempt_count = 0; !result && attempt_count < 120; ++attempt_count) {
    const auto client = connect();
    TaskScope request(process);
    request.spawn(store_value(client->read(0, block), result));
    simulation.run_for(100ms);
  }
  EXPECT_EQ(result, nbd::kIoError);
}

TEST_F(NbdTest, OneShortAttemptDoesNotFailTheRequestAfterTheOutage) {
  volume->latency = 1h;
  for (const Duration duration : {5000ms, 5000ms, 2ms}) {
    const auto client = connect();
    std::optional<uint32_t> result;
    TaskScope request(process);
    request.spawn(store_value(client->read(0, block), result));
    simulation.run_for(duration);
  }
  simulation.run_for(1s);
  volume->latency = 100ms;
  EXPECT_EQ(run(connect()->read(0, block)), nbd::kSuccess);
}

TEST_F(NbdTest, OnlyASmallRequestAfterABacklogGetsATimeoutOfItsOwn) {
  constexpr size_t kLargeBytes = 2 << 20;
  for (const size_t request_bytes : {size_t{kBlockSize}, kLargeBytes}) {
    InputBacklog backlog(process);
    backlog.record_pause();
    simulation.run_for(OperationGate::kRequestTimeout);
    backlog.record_timeout(Connection::kMaxRequestCount, 0, OperationGate::kRequestTimeout);
    backlog.record_empty_input(kLargeBytes);
    simulation.run_for(50ms);
    backlog.record_input(sizeof(nbd::Request), 0);
    backlog.record_input(sizeof(nbd::Request) + request_bytes, 0);
    EXPECT_EQ(OperationGate::kRequestTimeout - backlog.get_wait_time(),
              request_bytes == kLargeBytes ? 0s : 2s);
  }
}

TEST_F(NbdTest, ResendsOfEqualRequestsCostAboutAsMuchAsThoseOfDistinctOnes) {
  const auto measure_cpu_time = [&](uint64_t stride_bytes) {
    CancelledRequests requests(process, *volume);
    const std::clock_t start_time = std::clock();
    for (int transmission_count = 0; transmission_count < 2; ++transmission_count) {
      std::deque<CancelledRequests::Attempt> attempts;
      for (uint64_t index = 0; index < 60'000; ++index)
        attempts.emplace_back(requests, WriteRecord::Protocol::kNbd,
                              ByteRange{index * stride_bytes, kBlockSize}, 0);
    }
    return std::clock() - start_time;
  };
  EXPECT_LT(measure_cpu_time(0), 20 * measure_cpu_time(kBlockSize) + CLOCKS_PER_SEC);
}

TEST_F(NbdTest, WrongMagicClosesOnlyThatConnection) {
  const auto other = connect();
  EXPECT_EQ(run(connect()->execute_request({.magic = 0})), kConnectionLost);
  EXPECT_EQ(run(other->write(0, block)), nbd::kSuccess);
}

TEST_F(NbdTest, ReadOnlyExportRefusesChanges) {
  replace_export(pb::ATTACHMENT_MODE_READ_ONLY);
  const auto client = connect();
  EXPECT_EQ(run(client->write(0, block)), nbd::kNotPermitted);
  EXPECT_EQ(run(client->execute_request({.command = nbd::kTrim, .size_bytes = kBlockSize})),
            nbd::kNotPermitted);
  EXPECT_EQ(run(client->read(0, block)), nbd::kSuccess);
}

TEST_F(NbdTest, ConnectionToAFencedExportStaysFailedAfterANewAttach) {
  const auto client = connect();
  volume->fence();
  EXPECT_EQ(connect(), nullptr);
  replace_export(pb::ATTACHMENT_MODE_EXCLUSIVE);
  EXPECT_EQ(run(client->write(0, block)), nbd::kIoError);
  EXPECT_TRUE(is_volume_zero());
}

TEST_F(NbdTest, BoundsTheRequestsInProgressAndAnswersAllBeforeDisconnecting) {
  const auto client = connect();
  volume->latency = 1s;
  std::vector<std::optional<uint32_t>> results(2 * Connection::kMaxRequestCount);
  TaskScope writes(process);
  for (auto& result : results) writes.spawn(store_value(client->write(0, block), result));
  client->send_bytes(get_object_bytes(nbd::Request{.command = nbd::kDisconnect}));
  simulation.run_for(500ms);
  EXPECT_EQ(volume->started_write_count, Connection::kMaxRequestCount);
  EXPECT_TRUE(simulation.run_until([&] { return client->is_closed() && writes.is_empty(); }, 5s));
  EXPECT_EQ(std::ranges::count(results, nbd::kSuccess), std::ssize(results));
}

// Above kMaxRequestCount the server has stopped reading, so it has not seen the end of the stream.
TEST_F(NbdTest, WriteOfALostConnectionCannotOvertakeTheReconnectedClient) {
  for (const size_t write_count : {size_t{1}, Connection::kMaxRequestCount + 1}) {
    volume->latency = 5s;
    {
      const auto lost_client = connect();
      std::optional<uint32_t> status;
      TaskScope writes(process);
      for (size_t index = 0; index < write_count; ++index)
        writes.spawn(store_value(lost_client->write(0, block), status));
      simulation.run_for(1s);
    }
    simulation.run_for(100ms);
    volume->latency = 1ms;
    EXPECT_EQ(run(connect()->write(0, std::vector<std::byte>(kBlockSize))), nbd::kSuccess);
    simulation.run_for(10s);
    EXPECT_TRUE(is_volume_zero()) << "write_count=" << write_count;
  }
}

TEST_F(NbdTest, HandshakeDoesNotWaitForAnOpenConnection) {
  const auto busy_client = connect();
  volume->latency = 5s;
  std::optional<uint32_t> status;
  TaskScope writes(process);
  writes.spawn(store_value(busy_client->write(0, block), status));
  EXPECT_NE(connect(), nullptr);
  EXPECT_FALSE(status.has_value());
}

TEST_F(NbdTest, SharedExportFailsIfARestartClosesAConnectionThatHasWritten) {
  for (const pb::AttachmentMode mode : {pb::ATTACHMENT_MODE_EXCLUSIVE, pb::ATTACHMENT_MODE_SHARED}) {
    for (const bool is_write : {false, true}) {
      replace_export(mode);
      const auto client = connect();
      volume->latency = 5s;
      std::optional<uint32_t> status;
      TaskScope requests(process);
      requests.spawn(store_value(is_write ? client->write(0, block) : client->read(0, block), status));
      simulation.run_for(1s);
      connections.begin_drain();
      run(connections.wait_until_drained(process.get_time() + 1s));
      simulation.run_for(10s);
      EXPECT_EQ(status, kConnectionLost);
      EXPECT_TRUE(is_volume_zero());
      EXPECT_EQ(exports["volume"]->get_status().is_ok(), mode == pb::ATTACHMENT_MODE_EXCLUSIVE || !is_write);
    }
  }
}

TEST_F(NbdTest, DisconnectDuringADrainIsNoLossOfTheClient) {
  int loss_count = 0;
  connections.set_loss_callback([&](const Export&, bool) { ++loss_count; });
  auto client = connect();
  connections.begin_drain();
  client->send_bytes(get_object_bytes(nbd::Request{.command = nbd::kDisconnect}));
  simulation.run_for(1s);
  client.reset();
  simulation.run_for(1s);
  EXPECT_TRUE(connections.suspend_connections().empty());
  EXPECT_EQ(loss_count, 0);
}

TEST_F(NbdTest, ClosedExportStopsItsStartedWrites) {
  const auto client = connect();
  volume->latency = 5s;
  std::optional<uint32_t> status;
  TaskScope writes(process);
  writes.spawn(store_value(client->write(0, block), status));
  simulation.run_for(1s);
  exports["volume"]->close();
  run(writes.wait_for_all());
  EXPECT_EQ(status, nbd::kIoError);
  EXPECT_TRUE(is_volume_zero());
}

TEST_F(NbdTest, LossOfAccessStopsTheRemainingZeroChunks) {
  const auto client = connect();
  volume->latency = 1s;
  std::optional<uint32_t> status;
  TaskScope writes(process);
  const nbd::Request request{
      .flags = nbd::kFlagNoHole, .command = nbd::kWriteZeroes, .size_bytes = kVolumeSizeBytes};
  writes.spawn(store_value(client->execute_request(request), status));
  simulation.run_for(500ms);
  ++volume->access_generation;
  run(writes.wait_for_all());
  EXPECT_EQ(status, nbd::kNotPermitted);
  EXPECT_EQ(volume->started_write_count, 1);
}

TEST_F(NbdTest, ClosesAConnectionThatNeverSelectsAnExport) {
  const auto idle_client = open_connection<NbdInitiator>();
  const auto client = connect();
  simulation.run_for(Connection::kHandshakeTimeout + 1s);
  EXPECT_TRUE(idle_client->is_closed());
  EXPECT_FALSE(client->is_closed());
}

}  // namespace
}  // namespace twinblock
