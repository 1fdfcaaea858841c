// The ids of deleted volumes, as the metadata and every drive store them. Ids are issued in order, so the set
// has at most one range more than there are other volumes and metadata recoveries, however many are deleted.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace twinblock {
namespace pb {
class VolumeIdRanges;
}

class VolumeIdSet {
 public:
  // A key, and a value or its erasure.
  using RecordChange = std::pair<std::string, std::optional<std::string>>;

  static constexpr std::string_view kKeyPrefix = "deleted-volumes/";

  bool contains(VolumeId id) const { return find_range(to_integer(id)) != ranges_.end(); }
  bool is_empty() const { return ranges_.empty(); }
  // Zero if the set is empty.
  VolumeId get_highest_id() const { return VolumeId{is_empty() ? 0 : ranges_.rbegin()->second - 1}; }

  void add_id(VolumeId id) { add_range(to_integer(id), to_integer(id) + 1); }
  void add_ranges(const pb::VolumeIdRanges& ranges);
  void remove_id(VolumeId id);
  void assign_ids(const VolumeIdSet& other);
  void encode_ranges(pb::VolumeIdRanges& ranges) const;

  // Adds the ids of the records below kKeyPrefix. Skips a malformed record, and then fails with kDataLoss.
  Status load_records(const std::map<std::string, std::string>& records);
  // The records that have changed since the last call. After additions, no prefix of the list loses an id.
  std::vector<RecordChange> take_changes();

 private:
  using Ranges = std::map<uint64_t, uint64_t>;  // From the first id to one beyond the last.

  Ranges::const_iterator find_range(uint64_t id) const;
  void add_range(uint64_t first_id, uint64_t end_id);
  Ranges::iterator erase_range(Ranges::const_iterator range);

  Ranges ranges_;
  std::set<uint64_t> changed_record_indexes_;
};

}  // namespace twinblock
