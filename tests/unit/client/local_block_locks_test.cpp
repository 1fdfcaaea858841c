#include <ctime>

#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

class LocalBlockLocksTest : public ClientTest {
 protected:
  // Submits partial writes to two blocks, which alternate after `run_length` writes.
  std::clock_t measure_cpu_time(Client& writer, size_t run_length) {
    const std::clock_t start_time = std::clock();
    const Bytes sector = make_bytes(1, kSectorSize);
    std::vector<const PendingStatus*> writes(4096);
    for (size_t index = 0; index < writes.size(); ++index)
      writes[index] = &start_io(writer.volume->write(index / run_length % 2 * kBlockSize, sector));
    for (const PendingStatus* write : writes) EXPECT_EQ(wait_for(*write), ErrorCode::kOk);
    return std::clock() - start_time;
  }
};

TEST_F(LocalBlockLocksTest, WaitersOfOneBlockDoNotSlowThoseOfAnother) {
  Client& writer = attach(pb::ATTACHMENT_MODE_EXCLUSIVE);
  const std::clock_t alternating_time = measure_cpu_time(writer, 1);
  EXPECT_LT(measure_cpu_time(writer, 2048), 5 * alternating_time);
}

}  // namespace
}  // namespace twinblock
