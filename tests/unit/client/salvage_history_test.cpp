// R9: an automatic salvage keeps what the absent mirror can prove in a later salvage.
#include <gmock/gmock.h>

#include "unit/client/eviction_fixture.h"

namespace twinblock {
namespace {

class SalvageAfterAutomaticSalvageTest : public EvictionFixture {
 protected:
  void serve_from_evicted_replica() {
    second_->shard.reset();
    ASSERT_TRUE(wait_until([this] { return is_serving_from(*first_); }));
    delay_copies_from(*first_);
  }

  void lose_evicted_replica() {
    first_->shard.reset();
    simulation_.run_for(5s);
    ASSERT_EQ(get_status().health(), "unavailable");
  }

  void start_mirror() {
    second_->disk->faults = {};
    start_target(*second_);
    simulation_.run_for(5s);
  }
};

TEST_F(SalvageAfterAutomaticSalvageTest, ReturnedMirrorProvesTheUncopiedBlocks) {
  evict_replica(*first_);
  write_chunk(3, 0x31);
  serve_from_evicted_replica();
  write_chunk(4, 0x41);
  lose_evicted_replica();
  start_mirror();
  const Result<pb::AdminReply> reply = salvage_volume();
  ASSERT_TRUE(reply.is_ok()) << reply.get_status().get_message();
  EXPECT_EQ(reply->lost_ranges_size(), 0);
  expect_intact_volume();
}

TEST_F(SalvageAfterAutomaticSalvageTest, IsRefusedWhileTheMirrorIsAbsent) {
  evict_replica(*first_);
  serve_from_evicted_replica();
  lose_evicted_replica();
  EXPECT_THAT(salvage_volume().get_status().get_message(), testing::HasSubstr(second_->process.get_name()));
}

TEST_F(SalvageAfterAutomaticSalvageTest, DoesNotReviveAFencedWriteThatOnlyTheMirrorHas) {
  constexpr uint64_t kOffsetBytes = (kChunkCount - 1) * kChunkBytes;
  evict_replica(*first_);
  Target& successor = get_replica_target(1);
  fabric_.partition(writer_->process, successor.process);
  start_io(writer_->volume->write(kOffsetBytes, make_bytes(0x77)));
  simulation_.run_for(10ms);
  writer_->process.pause();
  serve_from_evicted_replica();
  pb::AdminRequest request;
  request.mutable_fence_node()->set_volume_name("data");
  request.mutable_fence_node()->set_node_name(writer_->process.get_name());
  run_admin(request);
  ASSERT_TRUE(read_bytes(attach(pb::ATTACHMENT_MODE_READ_ONLY), kOffsetBytes) == make_bytes(kChunkCount));
  lose_evicted_replica();
  start_mirror();
  ASSERT_TRUE(salvage_volume().is_ok());
  Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
  EXPECT_FALSE(read_bytes(reader, kOffsetBytes) == make_bytes(0x77));
  EXPECT_TRUE(read_bytes(reader, kOffsetBytes + kBlockSize) == make_bytes(kChunkCount));
}

}  // namespace
}  // namespace twinblock
