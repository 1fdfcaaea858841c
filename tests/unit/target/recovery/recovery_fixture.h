#pragma once

#include <gmock/gmock.h>

#include "target_support/scripted_cluster.h"

namespace twinblock::test {

// A sparse 2 TiB volume, active in epoch 1 on targets 0 and 1. Target 2 is spare.
class RecoveryTest : public testing::Test, public ScriptedCluster {
 protected:
  RecoveryTest() : ScriptedCluster(3, uint64_t{1} << 29, 256 << 20) { activate_epoch({{0}, {1}}); }

  Version take_version() { return {make_token(Epoch{1}, 1), ++sequence_}; }
  void fill_blocks(const std::vector<int>& target_indexes, uint32_t block_count, char fill) {
    for (uint32_t block = 0; block < block_count; block += kMaxDataBlockCount) {
      write(target_indexes, make_write(block, take_version(), fill, kMaxDataBlockCount));
    }
  }
  void copy_replica(int target_index) {
    permit_copy(target_index);
    ASSERT_TRUE(wait_for_copy(target_index));
  }
  std::string read_digest(int target_index) {
    RawRequest request = make_request(Opcode::kDigest, AttachmentId{}, 0, kMaxSegmentBlockCount);
    request.header.digest_block_count = kMaxSegmentBlockCount;
    const RawReply reply = call(target_index, request);
    EXPECT_EQ(reply.header.code, ErrorCode::kOk);
    return reply.data.substr(0, sizeof(uint64_t));
  }
  std::vector<std::string> read_blocks(int target_index, const std::vector<uint32_t>& blocks) {
    std::vector<std::string> states;
    states.reserve(blocks.size());
    for (const uint32_t block : blocks) states.push_back(read_block(target_index, block));
    return states;
  }
  uint64_t get_received_bytes(int target_index) const {
    return targets[target_index]->heartbeat.recovery_bytes_received();
  }

 private:
  uint64_t sequence_ = 0;
};

}  // namespace twinblock::test
