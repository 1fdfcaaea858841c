// M5. Which descriptor of a volume has the last change of its record and reservation.
#pragma once

#include <span>

#include "protocol/topology.pb.h"

namespace twinblock::manager {

struct ReportedContent {
  const pb::VolumeState* descriptor = nullptr;
  uint64_t stored_version = 0;  // The state version with which a drive has stored the same content, or 0.
};

struct SelectedContent {
  const pb::VolumeState* descriptor = nullptr;
  uint64_t content_version = 0;
};

// Returns `fallback` if `reports` is empty.
SelectedContent select_newest_content(std::span<const ReportedContent> reports,
                                      const pb::VolumeState& fallback);

}  // namespace twinblock::manager
