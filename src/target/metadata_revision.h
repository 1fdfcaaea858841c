#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <utility>

#include "protocol/feature_level.h"

namespace twinblock {

// One state of the manager's metadata.
struct MetadataRevision {
  uint64_t number = 0;
  // Tells equal numbers apart after a backup was restored. 0 in a record of version 1.
  uint64_t term_id = 0;
  FeatureLevel feature_level = FeatureLevel::kUnknown;

  // Takes the later revision and the higher level.
  void merge(const MetadataRevision& other) {
    std::tie(number, term_id) = std::max(std::pair(number, term_id), std::pair(other.number, other.term_id));
    feature_level = std::max(feature_level, other.feature_level);
  }
};

}  // namespace twinblock
