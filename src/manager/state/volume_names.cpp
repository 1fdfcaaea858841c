#include "manager/state/volume_names.h"

#include <fmt/format.h>

#include "protocol/names.h"

namespace twinblock::manager {

uint64_t get_naming_revision(const ClusterState& state) {
  return state.get_feature_level() >= FeatureLevel::kLevel4 ? state.cluster->revision() + 1 : 0;
}

std::pair<uint64_t, uint64_t> get_name_priority(const pb::VolumeRecord& volume) {
  return {volume.naming_revision(), volume.volume_id()};
}

std::string generate_unique_name(const pb::VolumeRecord& volume,
                                 const std::function<bool(const std::string&)>& is_used) {
  for (int attempt = 1;; ++attempt) {
    std::string suffix = fmt::format(".{}", volume.volume_id());
    if (attempt > 1) suffix += fmt::format(".{}", attempt);
    std::string name = volume.name().substr(0, kMaxNameLength - suffix.size()) + suffix;
    if (!is_used(name)) return name;
  }
}

}  // namespace twinblock::manager
