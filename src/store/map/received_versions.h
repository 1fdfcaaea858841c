// R11: for each group, the client writes of which this drive has stored or superseded every block.
//
// A version may be missing, which can only make a salvage list its blocks as lost. It must never be present
// without all blocks of its write, so the write's last log entry adds it.
#pragma once

#include <boost/container/flat_map.hpp>
#include <string>
#include <vector>

#include "protocol/version_set.h"

namespace twinblock::store {

class ReceivedVersions {
 public:
  using SetList = std::vector<std::pair<GroupId, VersionSet>>;

  bool has_versions(GroupId group_id) const { return sets_.contains(group_id); }
  VersionSet get_versions(GroupId group_id) const;
  void add_version(GroupId group_id, Version version, TimePoint time);
  void clear_versions(GroupId group_id);

  // Beyond this size, a checkpoint omits the intervals that were extended least recently.
  void set_checkpoint_limit(uint64_t size_bytes) { checkpoint_limit_bytes_ = size_bytes; }
  // An upper bound.
  uint64_t get_checkpoint_bytes() const {
    return std::min(interval_count_ * kMaxIntervalBytes, checkpoint_limit_bytes_);
  }
  SetList copy_checkpoint_sets() const;
  // Returns false if `encoded` is invalid.
  bool restore_set(GroupId group_id, std::string_view encoded);

 private:
  // Of a checkpoint item with one interval.
  static constexpr uint64_t kMaxIntervalBytes = 48;

  boost::container::flat_map<GroupId, VersionSet> sets_;  // None is empty.
  uint64_t interval_count_ = 0;
  uint64_t checkpoint_limit_bytes_ = UINT64_MAX;
};

}  // namespace twinblock::store
