#include "manager/groups/merge_sources.h"

#include <algorithm>

#include "base/check.h"

namespace twinblock::manager {
namespace {

// Several merges can precede the detection of a silence.
constexpr int kMarkedSourceCount = 8;
constexpr int kMaxRetainedSourceCount = 64;

uint64_t get_absent_attachment_mask(const Group& group, TimePoint since_time) {
  uint64_t mask = 0;
  for (const auto& [id, volume] : group.volumes) {
    for (const Attachment* attachment : volume->attachments) {
      if (attachment->node == nullptr || attachment->node->last_contact_time <= since_time)
        mask |= uint64_t{1} << (to_integer(attachment->id) % 64);
    }
  }
  return mask;
}

// Returns the attachments of the remaining sources.
uint64_t release_sources(pb::GroupRecord& record, uint64_t absent_mask) {
  uint64_t marked_mask = 0;
  uint32_t dropped_epoch = 0;
  int excess_count = record.retained_merge_sources_size() - kMaxRetainedSourceCount;
  for (pb::MergeSource& source : std::exchange(*record.mutable_retained_merge_sources(), {})) {
    source.set_absent_attachment_mask(source.absent_attachment_mask() & absent_mask);
    source.set_last_dropped_merge_epoch(std::max(source.last_dropped_merge_epoch(), dropped_epoch));
    if (excess_count-- > 0 || source.absent_attachment_mask() == 0) {
      dropped_epoch = source.merge_epoch();
      continue;
    }
    marked_mask |= source.absent_attachment_mask();
    *record.add_retained_merge_sources() = std::move(source);
  }
  return marked_mask;
}

}  // namespace

void remove_oldest_merge_source(pb::GroupRecord& record) {
  TWINBLOCK_CHECK(!record.recent_merge_sources().empty());
  auto& sources = *record.mutable_recent_merge_sources();
  auto& retained = *record.mutable_retained_merge_sources();
  if (sources[0].absent_attachment_mask() != 0) {
    uint32_t dropped_epoch = record.last_unlisted_merge_epoch();
    if (!retained.empty() && retained.rbegin()->merge_epoch() == dropped_epoch)
      dropped_epoch = retained.rbegin()->last_dropped_merge_epoch();
    (*retained.Add() = sources[0]).set_last_dropped_merge_epoch(dropped_epoch);
  }
  // R10: later merges with a witness do not bring the pages up to date that this one has skipped.
  if (!sources[0].has_current_pages() && sources[0].damaged_commit_sequence() != 0 &&
      std::ranges::count(record.outdated_page_drive_checksums(), sources[0].drive_checksum()) == 0)
    record.add_outdated_page_drive_checksums(sources[0].drive_checksum());
  record.set_last_unlisted_merge_epoch(sources[0].merge_epoch());
  sources.erase(sources.begin());
}

void retain_merge_sources(const Group& group, pb::GroupRecord& next, TimePoint now) {
  auto& sources = *next.mutable_recent_merge_sources();
  if (sources.empty()) return;
  // The marks of an interrupted merge extend to its repetition, so they always end with a completed merge.
  const auto& active_sources = group.get_active().recent_merge_sources();
  const uint64_t inherited_mask =
      group.get_active().phase() == pb::GROUP_PHASE_SERVING || active_sources.empty()
          ? 0
          : active_sources.rbegin()->absent_attachment_mask();
  const uint64_t absent_mask =
      get_absent_attachment_mask(group, now - kNodeSilenceThreshold) | inherited_mask;
  uint64_t marked_mask = release_sources(next, absent_mask);
  for (pb::MergeSource& source : sources) {
    source.set_absent_attachment_mask(source.absent_attachment_mask() & absent_mask);
    marked_mask |= source.absent_attachment_mask();
  }
  if (sources.rbegin()->merge_epoch() != next.epoch()) return;
  // A node that was heard after the last merge has begun another absence.
  marked_mask &= get_absent_attachment_mask(group, group.last_outage_time);
  for (int index = std::max(0, sources.size() - kMarkedSourceCount); index < sources.size(); ++index) {
    sources[index].set_absent_attachment_mask(sources[index].absent_attachment_mask() | inherited_mask |
                                              (absent_mask & ~marked_mask));
  }
}

}  // namespace twinblock::manager
