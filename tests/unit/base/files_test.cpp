#include "base/files.h"

#include <gmock/gmock.h>

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

TEST(FilesTest, AppendCreatesAPrivateFileAndKeepsEarlierContent) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("list.txt");
  ASSERT_TRUE(append_to_file(path, "first\n").is_ok());
  ASSERT_TRUE(append_to_file(path, "second\n").is_ok());
  EXPECT_EQ(*read_small_file(path), "first\nsecond\n");
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
}

TEST(FilesTest, WriteKeepsASymbolicLinkAndReplacesItsTarget) {
  const TemporaryDirectory directory;
  const std::string target_path = directory.get_path("target.toml");
  const std::string link_path = directory.get_path("link.toml");
  ASSERT_TRUE(write_file(target_path, "old").is_ok());
  std::filesystem::create_symlink("target.toml", link_path);
  ASSERT_TRUE(write_file(link_path, "new").is_ok());
  EXPECT_TRUE(std::filesystem::is_symlink(link_path));
  EXPECT_EQ(*read_small_file(target_path), "new");
}

TEST(FilesTest, SyncOfAMissingParentDirectoryFails) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(sync_parent_directory(directory.get_path("file")).is_ok());
  EXPECT_TRUE(sync_parent_directory("relative-file").is_ok());
  EXPECT_THAT(sync_parent_directory(directory.get_path("missing/file")).get_message(),
              testing::HasSubstr("cannot sync directory"));
}

}  // namespace
}  // namespace twinblock
