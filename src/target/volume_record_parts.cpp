#include "target/volume_record_parts.h"

#include "base/checksum.h"
#include "io/task_scope.h"
#include "target/drive_records.h"

namespace twinblock {
namespace {

// Fits on a drive with the smallest zones.
constexpr size_t kPartBytes = 16 << 10;

using RecordChanges = std::map<std::string, std::optional<std::string>>;

std::string format_checksum(std::string_view value) {
  return fmt::format("{:08x}/", compute_crc32c(to_bytes(value)));
}

Task<> store_failure(Task<Status> task, Status& failure) {
  if (Status status = co_await task; !status.is_ok()) failure = std::move(status);
}

Task<Status> put_records(Environment& environment, BlockStore& store, const RecordChanges& changes) {
  Status status;
  TaskScope tasks(environment);
  for (const auto& [key, value] : changes) tasks.spawn(store_failure(store.put_record(key, value), status));
  co_await tasks.wait_for_all();
  co_return status;
}

}  // namespace

std::string make_volume_part_prefix(VolumeId volume_id) {
  return fmt::format("{}{}/", kVolumePartPrefix, to_integer(volume_id));
}

std::vector<std::string> join_volume_parts(const std::map<std::string, std::string>& records,
                                           std::string_view prefix) {
  std::map<std::string, std::string> joined_values;  // By the key without its index.
  for (auto entry = records.lower_bound(std::string(prefix));
       entry != records.end() && entry->first.starts_with(prefix); ++entry)
    joined_values[entry->first.substr(0, entry->first.rfind('/') + 1)] += entry->second;
  std::vector<std::string> values;
  for (auto& [key, value] : joined_values) {
    if (key.ends_with(format_checksum(value))) values.push_back(std::move(value));
  }
  return values;
}

Task<Status> write_volume_record(Environment& environment, BlockStore& store, VolumeId volume_id,
                                 std::optional<std::string> value) {
  const std::string prefix = make_volume_part_prefix(volume_id);
  RecordChanges erasures;
  for (auto entry = store.get_records().lower_bound(prefix);
       entry != store.get_records().end() && entry->first.starts_with(prefix); ++entry)
    erasures[entry->first] = std::nullopt;
  if (!value) {
    erasures[make_volume_key(volume_id)] = std::nullopt;
    co_return co_await put_records(environment, store, erasures);
  }
  Status status = co_await store.put_record(make_volume_key(volume_id), value);
  if (status.get_code() == ErrorCode::kInvalidArgument) {
    const std::string record_prefix = prefix + format_checksum(*value);
    RecordChanges parts;
    for (size_t index = 0; index * kPartBytes < value->size(); ++index) {
      const std::string key = fmt::format("{}{:03}", record_prefix, index);
      parts[key] = value->substr(index * kPartBytes, kPartBytes);
      erasures.erase(key);
    }
    status = co_await put_records(environment, store, parts);
  }
  if (!status.is_ok() || erasures.empty()) co_return status;
  co_return co_await put_records(environment, store, erasures);
}

}  // namespace twinblock
