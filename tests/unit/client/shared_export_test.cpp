// F5 for a shared export, with the attachment counts that the production manager sends.
#include <gtest/gtest-spi.h>

#include "frontend/export_request.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

// Its client receives no reply.
struct StalledTransport final : ExportSession::Transport {
  bool has_delivered_replies() const override { return false; }
  void check_access() override {}
};

class SharedExportTest : public ClientTest {
 protected:
  void detach_peer(Client& peer) {
    ASSERT_EQ(wait_for(start_io(peer.volume->detach())), ErrorCode::kOk);
    simulation_.run_for(60s);
  }

  // Nobody reads the block, so the resend can be applied.
  ErrorCode resend_overwritten_write(Client& client) {
    const auto exported = std::make_shared<Export>(client.process, std::move(client.volume), 1);
    StalledTransport transport;
    std::optional<ExportSession> session;
    const auto write_block = [&](uint8_t value) {
      const Bytes data = make_bytes(value);
      ExportRequest request(*session, value);
      const ErrorCode result = wait_for(start_io(request.write(0, data)));
      request.record_reply();
      return result;
    };
    session.emplace(exported, transport, WriteRecord::Protocol::kNbd, 8);
    EXPECT_EQ(write_block(1), ErrorCode::kOk);
    EXPECT_EQ(write_block(2), ErrorCode::kOk);
    session.emplace(exported, transport, WriteRecord::Protocol::kNbd, 8);
    return write_block(1);
  }
};

TEST_F(SharedExportTest, ResendSucceedsIfThePeerDetachedBeforeTheAttach) {
  detach_peer(attach(pb::ATTACHMENT_MODE_SHARED));
  EXPECT_EQ(resend_overwritten_write(attach(pb::ATTACHMENT_MODE_SHARED)), ErrorCode::kOk);
}

using KnownIssueOfSharedExports = SharedExportTest;

TEST_F(KnownIssueOfSharedExports, ResendSucceedsIfThePeerDetachedBeforeTheWrite) {
  Client& peer = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED);
  detach_peer(peer);
  const ErrorCode result = resend_overwritten_write(client);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(result, ErrorCode::kIoError), "result");
}

}  // namespace
}  // namespace twinblock
