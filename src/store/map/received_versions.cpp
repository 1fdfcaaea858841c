#include "store/map/received_versions.h"

namespace twinblock::store {

VersionSet ReceivedVersions::get_versions(GroupId group_id) const {
  const auto entry = sets_.find(group_id);
  return entry == sets_.end() ? VersionSet() : entry->second;
}

void ReceivedVersions::add_version(GroupId group_id, Version version, TimePoint time) {
  VersionSet& versions = sets_[group_id];
  interval_count_ -= versions.get_interval_count();
  versions.add_version(version, time);
  interval_count_ += versions.get_interval_count();
  if (versions.get_interval_count() == 0) sets_.erase(group_id);
}

void ReceivedVersions::clear_versions(GroupId group_id) {
  const auto entry = sets_.find(group_id);
  if (entry == sets_.end()) return;
  interval_count_ -= entry->second.get_interval_count();
  sets_.erase(entry);
}

ReceivedVersions::SetList ReceivedVersions::copy_checkpoint_sets() const {
  const uint64_t max_count = checkpoint_limit_bytes_ / kMaxIntervalBytes;
  SetList copies;
  copies.reserve(sets_.size());
  for (auto [group_id, versions] : sets_) {
    if (interval_count_ > max_count) versions.keep_recent_intervals(max_count / sets_.size());
    if (versions.get_interval_count() > 0) copies.emplace_back(group_id, std::move(versions));
  }
  return copies;
}

bool ReceivedVersions::restore_set(GroupId group_id, std::string_view encoded) {
  pb::VersionSet message;
  if (has_versions(group_id) || !message.ParseFromString(std::string(encoded))) return false;
  const VersionSet& versions = sets_[group_id] = VersionSet::decode(message);
  interval_count_ += versions.get_interval_count();
  return versions.get_interval_count() > 0;
}

}  // namespace twinblock::store
