// One byte of a message changes on the network, which only a plain-text connection lets through.
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class CorruptMessageTest : public ClientTest {
 protected:
  // Changes the last byte of `pattern` the first time that `client` sends or receives it.
  void corrupt_once(const Client& client, Bytes pattern, std::byte mask) {
    fabric_.send_observer = [this, &client, pattern = std::move(pattern), mask](
                                const sim::Process& source, const sim::Process& destination, ByteSpan bytes,
                                bool /*is_open*/) {
      const auto match = std::ranges::search(bytes, pattern);
      if (is_corrupted_ || match.empty() || (&source != &client.process && &destination != &client.process))
        return;
      const_cast<std::byte&>(match.back()) ^= mask;
      is_corrupted_ = true;
    };
  }

  bool is_corrupted_ = false;
};

TEST_F(CorruptMessageTest, CorruptWriteIsSentAgain) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  corrupt_once(client, make_bytes(1, kSectorSize), std::byte{2});
  EXPECT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  EXPECT_TRUE(is_corrupted_);
  EXPECT_TRUE(read_bytes(client, 0) == make_bytes(1));
}

TEST_F(CorruptMessageTest, CorruptGroupRecordIsNotAdopted) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(client, 0, make_bytes(1)), ErrorCode::kOk);
  // Only a target can now tell the node of the next epoch.
  fabric_.partition(client.process, manager_process_);
  get_replica_target(0).shard.reset();
  client.process.pause();
  simulation_.run_for(5s);
  pb::GroupRecord prefix;
  prefix.set_group_id(show_volume().groups(0).group_id());
  prefix.set_epoch(show_volume().groups(0).epoch());
  const std::string text = prefix.SerializeAsString();
  corrupt_once(client, {to_bytes(text).begin(), to_bytes(text).end()}, std::byte{0x40});
  client.process.resume();
  EXPECT_EQ(write_bytes(client, 0, make_bytes(2)), ErrorCode::kOk);
  EXPECT_TRUE(is_corrupted_);
}

}  // namespace
}  // namespace twinblock
