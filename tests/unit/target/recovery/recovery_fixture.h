#pragma once

#include <gmock/gmock.h>

#include "protocol/feature_level.h"
#include "store/disk_format.h"
#include "target_support/scripted_cluster.h"

namespace twinblock::test {

// A sparse 2 TiB volume, active in epoch 1 on targets 0 and 1. Target 2 is spare.
class RecoveryTest : public testing::Test, public ScriptedCluster {
 protected:
  explicit RecoveryTest(uint64_t volume_block_count = uint64_t{1} << 29, uint64_t disk_size_bytes = 256 << 20)
      : ScriptedCluster(3, volume_block_count, disk_size_bytes) {
    activate_epoch({{0}, {1}});
  }

  Version take_version() { return make_version(make_token(Epoch{1}, 1), ++sequence_); }
  void fill_blocks(const std::vector<int>& target_indexes, uint32_t block_count, char fill) {
    for (uint32_t block = 0; block < block_count; block += kMaxDataBlockCount) {
      write(target_indexes, make_write(block, take_version(), fill, kMaxDataBlockCount));
    }
  }
  void raise_feature_level(int target_index) {
    pb::ControlMessage message;
    message.mutable_leadership()->set_term(1);
    message.mutable_leadership()->set_feature_level(to_integer(kHighestFeatureLevel));
    targets[target_index]->channel->send(message);
    simulation.run_for(1s);
  }
  void copy_replica(int target_index) {
    permit_copy(target_index);
    ASSERT_TRUE(wait_for_copy(target_index));
  }
  // Merges the in_sync members, which then serve.
  void merge_replicas(std::vector<Member> members) {
    activate_epoch(members, pb::GROUP_PHASE_MERGING);
    std::erase_if(members, [](const Member& member) { return member.join_epoch != 0; });
    for (Member& member : members) {
      ASSERT_TRUE(wait_for_copy(member.target_index));
      member.has_unknown_tail = false;
    }
    activate_epoch(members);
    simulation.run_for(3s);
  }
  void accept_torn_blocks(const std::vector<Member>& members) {
    record.set_accepts_torn_blocks(true);
    activate_epoch(members);
    record.set_accepts_torn_blocks(false);
    simulation.run_for(1s);
  }
  // These two restart the target.
  void tear_last_commit(int target_index, char fill) {
    crash_target(target_index);
    corrupt_blocks(target_index, fill);
    start_target(target_index);
  }
  void undo_corruption(int target_index, char fill) {
    sim::Disk& disk = *targets[target_index]->disks.front();
    std::string page(kBlockSize, 0);
    for (const uint64_t offset_bytes : disk.list_written_pages()) {
      disk.read_bytes(offset_bytes, std::as_writable_bytes(std::span(page)));
      const size_t position = page.find(static_cast<char>(fill ^ 1) + std::string(kSectorSize - 1, fill));
      if (position != std::string::npos) disk.flip_bit(offset_bytes + position);
    }
  }
  void damage_first_map_page(int target_index) {
    simulation.run_for(10s);
    crash_target(target_index);
    flip_first_map_page(target_index);
    start_target(target_index);
  }
  void flip_first_map_page(int target_index) {
    sim::Disk& disk = *targets[target_index]->disks[0];
    for (const uint64_t offset_bytes : disk.list_written_pages()) {
      store::MapEntry extent;
      disk.read_bytes(offset_bytes, std::as_writable_bytes(std::span(&extent, 1)));
      if (extent.version.get_token() == make_token(Epoch{1}, 1) && extent.first_block == 0)
        disk.flip_bit(offset_bytes + 100);
    }
  }
  std::string read_digest(int target_index) {
    RawRequest request = make_request(Opcode::kDigest, AttachmentId{}, 0, kMaxSegmentBlockCount);
    request.header.argument = kMaxSegmentBlockCount;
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
