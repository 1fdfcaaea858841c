#pragma once

#include "unit/target/recovery/recovery_fixture.h"

namespace twinblock::test {

constexpr uint32_t kFirstMissingBlock = 5000;
constexpr uint32_t kMissingBlockCount = 64;  // More than the repair reserve.
constexpr uint32_t kLastMissingBlock = kFirstMissingBlock + kMissingBlockCount - 1;

// The drive of target 0 is full.
class FullDriveTest : public RecoveryTest {
 protected:
  FullDriveTest() {
    crash_target(0);
    targets[0]->disks[0] = simulation.create_disk("small-drive", 4 << 20);
    start_target(0);
    activate_epoch({{0}, {1}});
    for (uint32_t block = 0;; ++block) {
      const RawRequest request = make_write(block, take_version(), 'a');
      if (call(0, request).header.code == ErrorCode::kNoSpace) break;
      write({0, 1}, request);
    }
  }
  void write_to_mirror(bool is_settled) {
    write({1}, make_write(kFirstMissingBlock, take_version(), 'n', kMissingBlockCount), is_settled);
  }
  // A read of the whole group: returns the fill character, "zero" or an error name.
  std::string read_as_client(uint32_t block) {
    const RawReply reply = call(1, make_request(Opcode::kRepairingRead, kReader, block));
    if (reply.header.code != ErrorCode::kOk) return std::string(get_error_name(reply.header.code));
    return reply.data.empty() ? "zero" : reply.data.substr(0, 1);
  }
};

}  // namespace twinblock::test
