#include "target/recovery/omission_record.h"

#include <charconv>

namespace twinblock {
namespace {

constexpr std::string_view kKeyPrefix = "omitted-data/";

std::string make_key(GroupId group_id) { return fmt::format("{}{}", kKeyPrefix, to_integer(group_id)); }

}  // namespace

bool has_omission_record(const BlockStore& store, GroupId group_id) {
  return store.get_records().contains(make_key(group_id));
}

Task<Status> set_omission_record(BlockStore& store, GroupId group_id, bool is_present) {
  if (has_omission_record(store, group_id) == is_present) co_return Status();
  co_return co_await store.put_record(make_key(group_id),
                                      is_present ? std::optional(std::string()) : std::nullopt);
}

std::vector<GroupId> list_omission_records(const BlockStore& store) {
  std::vector<GroupId> group_ids;
  const auto& records = store.get_records();
  for (auto record = records.lower_bound(std::string(kKeyPrefix));
       record != records.end() && record->first.starts_with(kKeyPrefix); ++record) {
    const std::string& key = record->first;
    uint32_t group_id = 0;
    std::from_chars(key.data() + kKeyPrefix.size(), key.data() + key.size(), group_id);
    group_ids.push_back(GroupId{group_id});
  }
  return group_ids;
}

}  // namespace twinblock
