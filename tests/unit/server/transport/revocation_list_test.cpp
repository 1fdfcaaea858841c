#include "server/transport/revocation_list.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

using testing::ElementsAre;

TEST(RevocationListTest, AddsOnlyNewSerialsAndSurvivesDamagedLines) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path("revoked-serials.txt");
  EXPECT_THAT(list_recorded_revocations(path.parent_path()), ElementsAre());
  ASSERT_TRUE(write_file(path, "7\r\ndamaged\n99999999999999999999999\n\n 6\r8").is_ok());
  ASSERT_TRUE(record_revocations(path.parent_path(), {7, 9}).is_ok());
  EXPECT_THAT(list_recorded_revocations(path.parent_path()), ElementsAre(6, 7, 8, 9));
  const std::string content = *read_small_file(path);
  ASSERT_TRUE(record_revocations(path.parent_path(), {8, 9}).is_ok());
  EXPECT_EQ(*read_small_file(path), content);
}

}  // namespace
}  // namespace twinblock
