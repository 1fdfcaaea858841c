#pragma once

#include <algorithm>
#include <cstdint>

namespace twinblock {

// What every manager and target of a cluster supports. Nodes may be older. The leader stores the level and
// raises it when a rolling upgrade is complete. New stored formats and new obligations of targets wait for
// it.
enum class FeatureLevel : uint8_t {
  kUnknown = 0,  // No leader has announced it to this process yet.
  kLevel1 = 1,   // Only in stored metadata. A leader raises it when it loads that.
  kLevel2 = 2,   // A manager or a target may run release 1.1.0.
  kLevel3 = 3,   // A manager or a target may run release 1.2.0.
  kLevel4 = 4,   // A manager or a target may run release 1.3.0.
  kLevel5 = 5,
};

constexpr FeatureLevel kHighestFeatureLevel = FeatureLevel::kLevel5;

// `field` is from a message or a stored record. Release 1.0.0 leaves it 0.
constexpr FeatureLevel decode_feature_level(uint32_t field) {
  return static_cast<FeatureLevel>(std::clamp(field, 1U, static_cast<uint32_t>(kHighestFeatureLevel)));
}

}  // namespace twinblock
