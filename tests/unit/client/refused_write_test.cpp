// Known issues of a write that a full drive refuses after its mirror has stored more of it than the full
// drive's repair reserve holds.
#include <gtest/gtest-spi.h>

#include "sim_environment/commit_counters.h"
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr uint64_t kMib = 1 << 20;
constexpr uint64_t kReadBytes = 128 << 10;
constexpr uint64_t kRefusedBytes = 8 * kMib;

class KnownIssueOfRefusedWrites : public ClientTest {
 protected:
  using ErrorCodes = std::set<ErrorCode>;

  void SetUp() override {
    ClientTest::SetUp();
    large_ = &get_replica_target(0);
    former_ = &get_replica_target(1);
    for (Target& target : targets_) {
      if (&target != large_ && &target != former_) target.shard.reset();
    }
    // Its later crash is no reboot.
    former_->shard.reset();
    former_->commit_counters = &counters_;
    start_target(*former_);
    small_ = &targets_.emplace_back(simulation_.add_process("small", Role::kTarget),
                                    simulation_.create_disk("small", 8 * kMib));
    start_target(*small_);
    simulation_.run_for(30s);
  }

  void TearDown() override { former_->shard.reset(); }  // It refers to counters_.

  void replace_mirror_by_small_drive() {
    former_->shard.reset();
    simulation_.run_for(60s);
    ASSERT_EQ(show_volume().groups(0).replicas_size(), 2);
    ASSERT_TRUE(&get_replica_target(0) == small_ || &get_replica_target(1) == small_);
  }

  // The large mirrors answer first.
  void send_refused_write(Client& client) {
    small_->disk->faults.latency = 5ms;
    ASSERT_EQ(write_bytes(client, 8 * kMib, make_bytes(2, kRefusedBytes)), ErrorCode::kNoSpace);
    small_->disk->faults.latency = large_->disk->faults.latency;
  }

  void fill_small_drive(Client& client) {
    ASSERT_EQ(write_bytes(client, 0, make_bytes(1, 5 * kMib)), ErrorCode::kOk);
    ASSERT_EQ(wait_for(start_io(client.volume->write_zeroes(8 * kMib, kRefusedBytes))), ErrorCode::kOk);
    send_refused_write(client);
  }

  // Returns the errors. Each block that is read must have `previous_value` or the value of the refused write.
  ErrorCodes read_refused_range(Client& client, uint8_t previous_value = 0) {
    ErrorCodes errors;
    Bytes data(kReadBytes);
    for (uint64_t offset_bytes = 8 * kMib; offset_bytes < 16 * kMib; offset_bytes += kReadBytes) {
      if (const ErrorCode code = wait_for(start_io(client.volume->read(offset_bytes, data)));
          code != ErrorCode::kOk) {
        errors.insert(code);
        continue;
      }
      for (size_t start = 0; start < kReadBytes; start += kBlockSize) {
        const ByteSpan block = ByteSpan(data).subspan(start, kBlockSize);
        EXPECT_TRUE(std::ranges::equal(block, make_bytes(previous_value)) ||
                    std::ranges::equal(block, make_bytes(2)));
      }
    }
    return errors;
  }

  static void expect_known_error(ErrorCodes errors, ErrorCode known_code) {
    const bool is_readable = errors.erase(known_code) == 0;
    EXPECT_EQ(errors, ErrorCodes());
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
  }

  sim::HostCounters counters_;
  Target* large_ = nullptr;
  Target* former_ = nullptr;
  Target* small_ = nullptr;
};

TEST_F(KnownIssueOfRefusedWrites, RangeIsReadableAfterADetachWithThreeCopies) {
  pb::AdminRequest request;
  request.mutable_create_volume()->set_name("wide");
  request.mutable_create_volume()->set_size_bytes(16 * kMib);
  request.mutable_create_volume()->set_copy_count(3);
  run_admin(request);
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "wide");
  ASSERT_NO_FATAL_FAILURE(fill_small_drive(writer));
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  simulation_.run_for(12s);
  expect_known_error(read_refused_range(attach(pb::ATTACHMENT_MODE_EXCLUSIVE, 10s, "wide")),
                     ErrorCode::kNoSpace);
}

TEST_F(KnownIssueOfRefusedWrites, RangeIsReadableAfterADetachBesideAnotherWriter) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  Client& writer = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& other_writer = attach(pb::ATTACHMENT_MODE_SHARED);
  ASSERT_NO_FATAL_FAILURE(fill_small_drive(writer));
  ASSERT_EQ(write_bytes(other_writer, 0, make_bytes(1)), ErrorCode::kOk);
  ASSERT_EQ(wait_for(start_io(writer.volume->detach())), ErrorCode::kOk);
  simulation_.run_for(12s);
  expect_known_error(read_refused_range(other_writer), ErrorCode::kNoSpace);
}

TEST_F(KnownIssueOfRefusedWrites, RangeIsReadableAfterAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_NO_FATAL_FAILURE(fill_small_drive(writer));
  ASSERT_EQ(read_refused_range(writer), ErrorCodes());
  writer.process.pause();
  for (Target* target : {large_, small_}) target->shard.reset();
  for (Target* target : {large_, small_}) {
    target->disk->lose_power();
    start_target(*target);
  }
  simulation_.run_for(30s);
  expect_known_error(read_refused_range(attach(pb::ATTACHMENT_MODE_READ_ONLY, 2s)), ErrorCode::kTimeout);
}

TEST_F(KnownIssueOfRefusedWrites, SalvageAfterAReadKeepsTheAcknowledgedContent) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1, 16 * kMib)), ErrorCode::kOk);
  simulation_.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(replace_mirror_by_small_drive());
  ASSERT_NO_FATAL_FAILURE(send_refused_write(writer));
  simulation_.run_for(3s);
  ASSERT_EQ(read_refused_range(writer, 1), ErrorCodes());
  large_->shard.reset();
  start_target(*former_);
  simulation_.run_for(30s);
  pb::AdminRequest request;
  request.mutable_salvage_volume()->set_name("data");
  request.mutable_salvage_volume()->add_assumed_lost(large_->process.get_name());
  run_admin(request);
  expect_known_error(read_refused_range(writer, 1), ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace twinblock
