#include "config/toml_reader.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class TomlReaderTest : public testing::Test {
 public:
  Status read_text(const std::string& text) {
    TWINBLOCK_RETURN_IF_ERROR(write_file(path, text));
    TomlReader reader(path);
    reader.require_keys({"drives"});
    reader.read_paths("drives", drives);
    reader.read_integer("shards", shard_count, 1, 64);
    reader.read_size("store.cache_size", cache_size_bytes);
    return reader.finish();
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path("target.toml");
  std::vector<std::string> drives;
  uint32_t shard_count = 7;
  uint64_t cache_size_bytes = 0;
};

TEST_F(TomlReaderTest, ExplainsUnquotedStringsAndBooleans) {
  for (const auto& [text, expected] : {std::pair("rack = rack-1 # left", R"(write rack = "rack-1")"),
                                       {"listen = 10.0.0.1:7410", R"(write listen = "10.0.0.1:7410")"},
                                       {"drives = [/dev/a, /dev/b]", R"(as in "/dev/a")"},
                                       {"drives = [\n  /dev/a,\n]", R"(:2: each string needs double quotes)"},
                                       {"buffered_io = no", "write buffered_io = false"},
                                       {"shards = 1\nshards = 2", "redefine"}}) {
    EXPECT_THAT(std::string(read_text(text).get_message()), HasSubstr(expected));
  }
}

TEST_F(TomlReaderTest, AcceptsByteOrderMarkAndWindowsLineEnds) {
  ASSERT_TRUE(read_text("\xef\xbb\xbf"
                        "drives = [\r\n 'a',\r\n \"/dev/b\"]\r\n[store]\r\ncache_size = '2 MiB'\r\n")
                  .is_ok());
  EXPECT_THAT(drives, ElementsAre(directory.get_path("a"), "/dev/b"));
  EXPECT_EQ(shard_count, 7);
  EXPECT_EQ(cache_size_bytes, 2 << 20);
}

TEST_F(TomlReaderTest, NamesFileLineAndKey) {
  const std::pair<const char*, const char*> cases[] = {
      {"drives = ['a']\n\nshard = 2", ":3: key \"shard\": unknown key"},
      {"drive = ['a']", ":1: key \"drive\": unknown key"},
      {"drives = ['a']\n[store]\nsize = 2", ":3: key \"store.size\": unknown key"},
      {"drives = ['a']\n'store.cache_size' = 2", ":2: key \"store.cache_size\": unknown key"},
      {"drives = ['a']\nstore = 2", ":2: key \"store\": expected a table"},
      {"drives = ['a']\nshards = '2'", ":2: key \"shards\": expected an integer from 1 to 64"},
      {"drives = ['a']\nshards = 4294967298", ":2: key \"shards\": expected an integer"},
      {"drives = [\n'a',\n'a']", ":3: key \"drives\": \"a\" is listed twice"},
      {"drives = [\n1]", ":2: key \"drives\": expected a non-empty string"},
      {"drives = []", ":1: key \"drives\": expected a non-empty array"},
      {"drives = ['a']\nstore.cache_size = -1", ":2: key \"store.cache_size\": invalid size"},
      {"shards = 2", ": key \"drives\" is required"},
      {"drives = ['a']\nshards = = 2", ":2: "}};
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(std::string(read_text(text).get_message()), HasSubstr(path + expected));
}

TEST_F(TomlReaderTest, ReplacingAnArrayKeepsTheRestOfTheFile) {
  const std::pair<std::string, std::string> affixes[] = {
      {"\xef\xbb\xbf"
       "drives = ",
       ""},
      {"# é\r\nshards = 2\r\ndrives = ", " # list\r\n[store]\r\n"}};
  for (const auto& [prefix, suffix] : affixes) {
    for (const char* old_value : {"['é']", "[\n  'é', # first\n  'ü']"}) {
      ASSERT_TRUE(write_file(path, fmt::format("{}{}{}", prefix, old_value, suffix)).is_ok());
      std::filesystem::permissions(path, std::filesystem::perms(0640));
      ASSERT_TRUE(replace_toml_strings(path, "drives", {"a\"b", "ö"}).is_ok());
      EXPECT_EQ(*read_small_file(path), fmt::format("{}[\"a\\\"b\", \"ö\"]{}", prefix, suffix));
      EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0640));
    }
  }
}

}  // namespace
}  // namespace twinblock
