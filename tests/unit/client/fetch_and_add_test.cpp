// Fetch-and-add, exact and combining (L10).
#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class FetchAndAddTest : public ClientTest {
 protected:
  // Starts all at once, with the addends 1 to `addition_count`, and expects adjacent intervals.
  void expect_adjacent_values(const std::vector<Client*>& clients, size_t addition_count, bool allows_gaps) {
    requests_.clear();
    std::vector<Addition> additions(addition_count);
    std::vector<const PendingStatus*> statuses;
    for (size_t index = 0; index < addition_count; ++index) {
      additions[index] = {.addend = index + 1, .allows_gaps = allows_gaps};
      statuses.push_back(
          &start_io(clients[index % clients.size()]->volume->fetch_and_add(0, additions[index])));
    }
    for (const PendingStatus* status : statuses) EXPECT_EQ(wait_for(*status), ErrorCode::kOk);
    std::ranges::sort(additions, {}, &Addition::previous_value);
    uint64_t sum = 0;
    for (const Addition& addition : additions)
      EXPECT_EQ(addition.previous_value, std::exchange(sum, sum + addition.addend));
    EXPECT_EQ(load_object<uint64_t>(read_bytes(*clients.front(), 0)), sum);
  }

  std::vector<Client*> attach_shared_clients(size_t client_count) {
    std::vector<Client*> clients(client_count);
    for (Client*& client : clients) client = &attach(pb::ATTACHMENT_MODE_SHARED);
    return clients;
  }
};

TEST_F(FetchAndAddTest, ExactAdditionsTakeOneWriteEach) {
  expect_adjacent_values(attach_shared_clients(8), 64, false);
  EXPECT_EQ(count_requests(Opcode::kLockedWrite), 2 * 64);
}

TEST_F(FetchAndAddTest, AdditionsThatAllowGapsShareWrites) {
  expect_adjacent_values(attach_shared_clients(8), 64, true);
  EXPECT_LE(count_requests(Opcode::kLockedWrite), 2 * 8);
}

TEST_F(FetchAndAddTest, OneAttachmentCompletesThousandsOfConcurrentAdditions) {
  expect_adjacent_values(attach_shared_clients(1), 4096, true);
  EXPECT_LE(count_requests(Opcode::kLockedWrite), 2 * 256);
}

TEST_F(FetchAndAddTest, AdditionThatFollowsAWriteOfTheCounterAddsToIt) {
  Client& adder = attach(pb::ATTACHMENT_MODE_SHARED);
  Client& writer = attach(pb::ATTACHMENT_MODE_SHARED);
  Addition first{.addend = 1, .allows_gaps = true};
  Addition second{.addend = 100, .allows_gaps = true};
  const PendingStatus& first_status = start_io(adder.volume->fetch_and_add(0, first));
  ASSERT_TRUE(simulation_.run_until([&] { return count_requests(Opcode::kLock) == 2; }, 1s));
  adder.process.pause();
  simulation_.run_for(5ms);
  ASSERT_EQ(write_bytes(writer, 0, make_bytes(1)), ErrorCode::kOk);
  const PendingStatus& second_status = start_io(adder.volume->fetch_and_add(0, second));
  adder.process.resume();
  ASSERT_EQ(wait_for(first_status), ErrorCode::kOk);
  ASSERT_EQ(wait_for(second_status), ErrorCode::kOk);
  EXPECT_EQ(second.previous_value, 0x0101010101010101);
  EXPECT_EQ(load_object<uint64_t>(read_bytes(writer, 0)), 0x0101010101010101 + 100);
}

TEST_F(FetchAndAddTest, SteadyAdditionsSucceedAgainAfterAnOutage) {
  Client& client = attach(pb::ATTACHMENT_MODE_SHARED, 400ms);
  fabric_.options.delay = 5ms;
  std::deque<Addition> additions;
  const auto submit_additions = [&](int count) {
    for (int index = 0; index < count; ++index) {
      start_io(client.volume->fetch_and_add(
          0, additions.emplace_back(Addition{.addend = 1, .allows_gaps = true})));
      simulation_.run_for(1ms);
    }
  };
  for (const Target& target : targets_) fabric_.stall_connections(target.process, client.process, 600ms);
  submit_additions(2000);
  const size_t first_index = statuses_.size();
  submit_additions(1000);
  for (const PendingStatus& status : statuses_) wait_for(status);
  for (size_t index = first_index; index < statuses_.size(); ++index)
    ASSERT_EQ(wait_for(statuses_[index]), ErrorCode::kOk) << index;
}

TEST_F(FetchAndAddTest, ExclusiveAdditionsTakeNoLock) {
  expect_adjacent_values({&attach(pb::ATTACHMENT_MODE_EXCLUSIVE)}, 16, true);
  EXPECT_EQ(count_requests(Opcode::kLock), 0);
}

TEST_F(FetchAndAddTest, ExclusiveAdditionKeepsItsOrderAmongPartialWrites) {
  Client& client = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  const Bytes first_sector = make_bytes(1, kSectorSize);
  const Bytes second_sector = make_bytes(2, kSectorSize);
  Addition addition{.addend = 1};
  start_io(client.volume->write(0, first_sector));
  const PendingStatus& status = start_io(client.volume->fetch_and_add(8, addition));
  EXPECT_EQ(write_bytes(client, 0, second_sector), ErrorCode::kOk);
  EXPECT_EQ(wait_for(status), ErrorCode::kOk);
  EXPECT_EQ(addition.previous_value, 0x0101010101010101);
  EXPECT_EQ(read_bytes(client, 0, kSectorSize), second_sector);
}

}  // namespace
}  // namespace twinblock
