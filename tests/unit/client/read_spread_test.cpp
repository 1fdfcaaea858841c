#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

TEST_F(ClientTest, ReadsOfTheFirstBlockOfManyVolumesUseBothReplicas) {
  constexpr int kVolumeCount = 8;
  int first_replica_count = 0;
  for (int index = 0; index < kVolumeCount; ++index) {
    const std::string name = fmt::format("volume-{}", index);
    create_volume(name, 1 << 20);
    Client& reader = attach(kReadOnly, 10s, name);
    ASSERT_TRUE(read_bytes(reader, 0) == make_bytes(0));
    const std::string first_target_name = show_volume(name).groups(0).replicas(0).target_name();
    first_replica_count += std::ranges::any_of(requests_, [&](const SentRequest& request) {
      return request.header.opcode == Opcode::kRead && request.header.read_mode == ReadMode::kData &&
             request.destination->get_name() == first_target_name;
    });
  }
  EXPECT_EQ(first_replica_count, kVolumeCount / 2);
}

}  // namespace
}  // namespace twinblock
