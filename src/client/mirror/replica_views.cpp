#include "client/mirror/replica_views.h"

namespace twinblock {
namespace {

// Implies the condition on which the holder of `run` requests a rejoin. Precondition: no view is a probe.
bool is_damaged_half_write(const ViewScanner& scanner, const Membership& members, const BlockRun& run) {
  if (run.flags != (kRunDamaged | kRunUnsettled)) return false;
  for (int index = 0; index < members.get_replica_count(); ++index) {
    const BlockRun& other = scanner.get_state(index).run;
    if (has_replica(members.in_sync, index) && other.version < run.version &&
        (other.flags & (kRunDamaged | kRunSuspect | kRunLost)) == 0) {
      return true;
    }
  }
  return false;
}

ResolvedPart resolve_part(const ViewScanner& scanner, const ReplicaViews& views, const Membership& members,
                          bool needs_data) {
  const int replica_count = members.get_replica_count();
  ResolvedPart part;
  ReplicaMask probe_mask = 0;
  ReplicaMask data_mask = 0;
  bool has_in_sync_state = false;
  int source = 0;
  for (int index = 0; index < replica_count; ++index) {
    const BlockRun& run = scanner.get_state(index).run;
    const BlockRun& highest = scanner.get_state(source).run;
    const ReadMode mode = views[index].mode;
    if (mode == ReadMode::kUnsettled) probe_mask |= to_mask(index);
    if (mode == ReadMode::kData) data_mask |= to_mask(index);
    // Among equals, the view that tells the most.
    if (is_newer(run, highest) || (!is_newer(highest, run) && mode < views[source].mode)) source = index;
    part.is_unsettled |= run.has_flag(kRunUnsettled);
    has_in_sync_state |=
        has_replica(members.in_sync, index) && mode != ReadMode::kUnsettled && !run.has_flag(kRunSuspect);
  }
  part.run = scanner.get_state(source).run;
  part.data = scanner.get_state(source).data;
  // R8: a former replica repairs a block only if the checksum matches too.
  for (int index = 0; index < replica_count; ++index) {
    const BlockRun& run = scanner.get_state(index).run;
    if (run.has_flag(kRunDamaged) && has_replica(members.in_sync, index) && part.run.has_data() &&
        run.version == part.run.version && !is_intact_copy(part.run, run)) {
      part.run = run;
    }
  }
  // What only syncing replicas report may be older than an acknowledged write.
  if (!has_in_sync_state) part.run.flags = kRunSuspect;
  if (!part.is_readable()) {
    part.data = {};
    part.fetch_mask = members.all & ~data_mask;  // R4
    part.awaits_rejoin = part.fetch_mask == 0 && is_damaged_half_write(scanner, members, part.run);
    for (int index = 0; index < replica_count && !part.awaits_rejoin; ++index) {
      if (scanner.get_state(index).run.version < part.run.version) part.outdated_mask |= to_mask(index);
    }
    return part;
  }

  for (int index = 0; index < replica_count; ++index) {
    if (is_newer(part.run, scanner.get_state(index).run)) part.lagging_mask |= to_mask(index);
  }
  // A probe omits settled versions, and every replica has a settled version (T4).
  if (!part.run.has_flag(kRunUnsettled)) part.lagging_mask &= ~probe_mask;
  const bool lacks_data = part.run.has_data() && part.data.empty() && (needs_data || part.lagging_mask != 0);
  if (lacks_data || has_replica(probe_mask, source)) part.fetch_mask = to_mask(source);
  return part;
}

// Every in_sync replica has the lowest of their versions or a higher one, and no higher one has been
// acknowledged or read. Damage and loss follow their own rules.
void select_lowest_version(const ViewScanner& scanner, const Membership& members, ResolvedPart& part) {
  const ViewScanner::State* lowest = nullptr;
  for (ReplicaMask rest = members.in_sync; rest != 0; rest &= rest - 1) {
    const ViewScanner::State& state = scanner.get_state(std::countr_zero(rest));
    if ((state.run.flags & (kRunDamaged | kRunSuspect | kRunLost)) != 0) return;
    if (lowest == nullptr || is_newer(lowest->run, state.run)) lowest = &state;
  }
  if (lowest == nullptr) return;
  ResolvedPart selected{.run = lowest->run, .data = lowest->data};
  for (int index = 0; index < members.get_replica_count(); ++index) {
    const BlockRun& run = scanner.get_state(index).run;
    if (is_newer(run, selected.run) && (run.flags & (kRunUnsettled | kRunLost)) != kRunUnsettled) return;
    if (is_newer(selected.run, run)) selected.lagging_mask |= to_mask(index);
  }
  part = selected;
}

// A probed read returns a settled version without these repairs too.
void skip_optional_repairs(const ViewScanner& scanner, const Membership& members, ResolvedPart& part) {
  if (!part.run.has_flag(kRunUnsettled)) part.lagging_mask &= members.in_sync;
  for (int index = 0; index < members.get_replica_count(); ++index) {
    const BlockRun& run = scanner.get_state(index).run;
    if (run.flags == kRunDamaged && run.version == part.run.version) part.lagging_mask &= ~to_mask(index);
  }
}

}  // namespace

BlockRange clip_to_coverage(BlockRange range, const ReplicaViews& views, const Membership& members) {
  for (int index = 0; index < members.get_replica_count(); ++index) {
    range.block_count = std::min(range.block_count, views[index].content.covered_block_count);
  }
  return range;
}

bool ViewScanner::advance() {
  if (position_ >= end_block_) return false;
  uint32_t part_end = end_block_;
  for (int index = 0; index < replica_count_; ++index) {
    const RunBuffer& content = views_[index].content;
    Cursor& cursor = cursors_[index];
    while (cursor.run_index < content.runs.size() &&
           content.runs[cursor.run_index].get_end_block() <= position_) {
      if (content.runs[cursor.run_index++].has_data()) cursor.data_offset += kBlockSize;
    }
    State& state = states_[index] = {.run = {.flags = kRunZero}};
    if (cursor.run_index == content.runs.size()) continue;
    const BlockRun& run = content.runs[cursor.run_index];
    if (run.first_block > position_) {
      part_end = std::min(part_end, run.first_block);
      continue;
    }
    part_end = std::min(part_end, run.get_end_block());
    state.run = run;
    if (run.has_data() && views_[index].mode == ReadMode::kData) {
      state.data = ByteSpan(content.data).subspan(cursor.data_offset, kBlockSize);
    }
  }
  for (int index = 0; index < replica_count_; ++index) {
    states_[index].run.first_block = position_;
    states_[index].run.block_count = part_end - position_;
  }
  position_ = part_end;
  return true;
}

ResolvedParts resolve_parts(const ReplicaViews& views, const Membership& members, const BlockRange& range,
                            bool needs_data) {
  ResolvedParts parts;
  for (ViewScanner scanner(views, members, range); scanner.advance();) {
    parts.push_back(resolve_part(scanner, views, members, needs_data));
  }
  return parts;
}

ResolvedParts resolve_parts_without_space(const ReplicaViews& views, const Membership& members,
                                          const BlockRange& range, bool may_skip_pending_writes) {
  ResolvedParts parts;
  for (ViewScanner scanner(views, members, range); scanner.advance();) {
    ResolvedPart& part = parts.emplace_back(resolve_part(scanner, views, members, true));
    if (may_skip_pending_writes) select_lowest_version(scanner, members, part);
    skip_optional_repairs(scanner, members, part);
  }
  return parts;
}

}  // namespace twinblock
