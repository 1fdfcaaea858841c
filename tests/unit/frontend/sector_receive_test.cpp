#include "frontend/nvme_tcp/sector_receive.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <random>

#include "base/file_descriptor.h"
#include "frontend/nvme_tcp/pdu.h"

namespace twinblock {
namespace {

TEST(SectorReceiveTest, ReturnsTheStreamUnchangedAtAnyFragmentation) {
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  std::string sent;
  for (const uint32_t size_bytes : {72, 72 + 4096, 0, 24 + 65536, 9, 76 + 512 + 4, 72}) {
    sent += to_text(get_object_bytes(nvme::PduHeader{.data_offset = 72, .size_bytes = size_bytes}));
    for (size_t index = sizeof(nvme::PduHeader); index < size_bytes; ++index)
      sent += static_cast<char>(random());
  }
  for (const size_t max_step_bytes : {7, 700, 70000}) {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    const FileDescriptor sender(descriptors[0]);
    const FileDescriptor receiver(descriptors[1]);
    std::string received;
    Buffer space(max_step_bytes);
    for (size_t sent_bytes = 0; received.size() < sent.size();) {
      const size_t step_bytes = std::min(1 + random() % max_step_bytes, sent.size() - sent_bytes);
      sent_bytes +=
          std::max<ssize_t>(send(sender.get(), sent.data() + sent_bytes, step_bytes, MSG_DONTWAIT), 0);
      const ssize_t result = nvme::receive_by_sector(
          receiver.get(), to_bytes(received), MutableByteSpan(space).first(1 + random() % max_step_bytes));
      ASSERT_GT(result, 0);
      received += to_text(ByteSpan(space).first(result));
    }
    EXPECT_TRUE(received == sent);
    EXPECT_EQ(nvme::receive_by_sector(receiver.get(), {}, space), -1);
    EXPECT_EQ(errno, EAGAIN);
    shutdown(sender.get(), SHUT_WR);
    EXPECT_EQ(nvme::receive_by_sector(receiver.get(), {}, space), 0);
  }
}

}  // namespace
}  // namespace twinblock
