// Stores the record of a volume. One that exceeds the limit of a small drive is split into the parts
// "volume-part/<volume id>/<CRC32C of the record>/<index>", and counts only once all of them are stored.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/block_store.h"

namespace twinblock {

constexpr std::string_view kVolumePartPrefix = "volume-part/";

std::string make_volume_part_prefix(VolumeId volume_id);
// The complete records whose parts have keys with `prefix`.
std::vector<std::string> join_volume_parts(const std::map<std::string, std::string>& records,
                                           std::string_view prefix);
// A missing `value` erases the record. BlockStore::drain() covers the write from the first suspension on.
Task<Status> write_volume_record(Environment& environment, BlockStore& store, VolumeId volume_id,
                                 std::optional<std::string> value);

}  // namespace twinblock
