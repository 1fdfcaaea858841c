#include "manager/metadata/content_selection.h"

#include <set>

#include "protocol/volume_descriptor.h"

namespace twinblock::manager {

// A leader of an earlier release that changes the content back leaves a record which seems unchanged since
// before the last recovery. Within a generation, content that was current after a change is the newer one.
SelectedContent select_newest_content(std::span<const ReportedContent> reports,
                                      const pb::VolumeState& fallback) {
  if (reports.empty()) return {&fallback, get_content_version(fallback)};
  std::set<uint64_t> change_versions;  // Of the changes while an earlier release could lead.
  for (const ReportedContent& report : reports) {
    if (report.descriptor->volume().has_content_checksum())
      change_versions.insert(get_content_version(*report.descriptor));
  }
  const auto follows_change = [&](uint64_t version) {
    const auto first_change = change_versions.lower_bound(version >> kGenerationShift << kGenerationShift);
    return first_change != change_versions.end() && *first_change < version;
  };
  SelectedContent newest;
  for (const auto& [descriptor, stored_version] : reports) {
    uint64_t content_version = get_content_version(*descriptor);
    for (const uint64_t version : {stored_version, descriptor->state_version()}) {
      if (descriptor->volume().has_content_checksum() && follows_change(version))
        content_version = std::max(content_version, version);
    }
    if (newest.descriptor == nullptr ||
        std::pair(content_version, descriptor->state_version()) >
            std::pair(newest.content_version, newest.descriptor->state_version()))
      newest = {descriptor, content_version};
  }
  return newest;
}

}  // namespace twinblock::manager
