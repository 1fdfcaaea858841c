#pragma once

#include "protocol/group_record.h"
#include "sim_environment/commit_counters.h"
#include "unit/client/client_fixture.h"

namespace twinblock {

// Five targets and a full volume, whose copy takes many seconds once it is delayed.
class EvictionFixture : public ClientTest {
 protected:
  static constexpr size_t kChunkBytes = 1 << 20;
  static constexpr int kChunkCount = 15;  // The last chunk of the volume is for the load.

  void SetUp() override {
    ClientTest::SetUp();
    fabric_.send_observer = nullptr;
    for (const char* name : {"target-4", "target-5"}) add_target(name);
    for (Target& target : targets_) {
      target.shard.reset();
      target.commit_counters = &host_counters_.emplace_back();
      start_target(target);
      wait_until_healthy();
    }
    simulation_.run_for(12s);
    first_ = &get_replica_target(0);
    second_ = &get_replica_target(1);
    writer_ = &attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
    for (int index = 0; index < kChunkCount; ++index) write_chunk(index, index + 1);
    simulation_.run_for(5s);
  }
  void TearDown() override {
    tasks_.cancel_all();
    for (Target& target : targets_) target.shard.reset();  // They refer to host_counters_.
  }

  void write_chunk(int index, uint8_t value) {
    ASSERT_EQ(write_bytes(*writer_, index * kChunkBytes, make_bytes(value, kChunkBytes)), ErrorCode::kOk);
    chunk_values_[index] = value;
  }

  void expect_intact_volume() {
    Client& reader = attach(pb::ATTACHMENT_MODE_READ_ONLY);
    for (int index = 0; index < kChunkCount; ++index) {
      ASSERT_TRUE(read_bytes(reader, index * kChunkBytes, kChunkBytes) ==
                  make_bytes(chunk_values_[index], kChunkBytes))
          << "chunk " << index;
    }
  }

  pb::GroupRecord get_group() { return show_volume().groups(0); }

  pb::ClusterStatus get_status() {
    pb::AdminRequest request;
    request.mutable_get_status();
    return run_admin(request).status();
  }

  std::optional<pb::ReplicaState> get_replica_state(const Target& target) {
    const pb::GroupRecord group = get_group();
    const auto replica =
        std::ranges::find(group.replicas(), target.process.get_name(), &pb::Replica::target_name);
    return replica == group.replicas().end() ? std::nullopt : std::optional(replica->state());
  }

  bool is_serving_from(const Target& target) {
    return get_group().phase() == pb::GROUP_PHASE_SERVING &&
           get_replica_state(target) == pb::REPLICA_STATE_IN_SYNC;
  }

  bool wait_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    for (Duration time{}; time < timeout; time += 20ms) {
      if (condition()) return true;
      simulation_.run_for(20ms);
    }
    return false;
  }

  static void delay_copies_from(Target& target) { target.disk->faults.extra_read_latency = 1s; }

  // The drive of `target` stays slow.
  void evict_replica(Target& target) {
    TaskScope load(administrator_);
    for (uint64_t index = 0; index < 4; ++index)
      load.spawn(run_load(kChunkCount * kChunkBytes + index * kBlockSize));
    simulation_.run_for(1s);
    target.disk->faults.latency = 30ms;
    ASSERT_TRUE(wait_until([&] { return !get_replica_state(target); }));
    delay_copies_from(*second_);
    simulation_.run_for(2s);
  }

  Result<pb::AdminReply> salvage_volume() {
    pb::AdminRequest request;
    request.mutable_salvage_volume()->set_name("data");
    return simulation_.run_task(admin_connection_->call_admin(request, administrator_.get_time() + 300s));
  }

  Target* first_ = nullptr;
  Target* second_ = nullptr;
  Client* writer_ = nullptr;

 private:
  Task<> run_load(uint64_t offset_bytes) {
    const Bytes data = make_bytes(0xff);
    while ((co_await writer_->volume->write(offset_bytes, data)).is_ok())
      co_await sleep_for(writer_->process, 5ms);
  }

  std::deque<sim::HostCounters> host_counters_;
  std::array<uint8_t, kChunkCount> chunk_values_{};
};

}  // namespace twinblock
