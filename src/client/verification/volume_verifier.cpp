// The copies are not read at one instant, so a write in flight looks like a difference. But versions only
// grow: a difference is real only if a copy does not reach the version that another one had when it was first
// seen.
#include "client/verification/volume_verifier.h"

#include <fmt/format.h>

#include <set>

#include "client/mirror/replica_views.h"

namespace twinblock {
namespace {

constexpr int kWorkerCount = 8;
constexpr Duration kReadTimeout = 10s;
// Longer than a failover, during which a write is on one copy only.
constexpr Duration kUnsettledGracePeriod = 3s;
constexpr Duration kMinimumRecheckDelay = 1ms;

bool is_intact(const BlockRun& run) { return !run.has_flag(kRunDamaged) && !run.has_flag(kRunSuspect); }

bool has_same_bytes(const ViewScanner::State& left, const ViewScanner::State& right, LayerNumber layer) {
  // Above layer 0, zeros hide the lower layers, and a gap does not (S2).
  if (layer != LayerNumber{0} && is_unwritten(left.run) != is_unwritten(right.run)) return false;
  if (left.run.has_flag(kRunLost) != right.run.has_flag(kRunLost)) return false;
  if (left.data.size() == right.data.size()) {
    return left.data.empty() || std::memcmp(left.data.data(), right.data.data(), kBlockSize) == 0;
  }
  return std::ranges::all_of(left.data.empty() ? right.data : left.data,
                             [](std::byte value) { return value == std::byte{0}; });
}

std::string_view describe_content(const BlockRun& run) {
  if (run.has_flag(kRunSuspect)) return "suspect";
  if (run.has_flag(kRunTorn)) return "torn";
  if (run.has_flag(kRunDamaged)) return "damaged";
  if (run.has_flag(kRunLost)) return "lost";
  if (run.has_flag(kRunUnwritten)) return "unwritten";
  return run.has_flag(kRunZero) ? "zeros" : "data";
}

// A move can start at any time, and its destination is not yet one of the volume's copies.
ReplicaMask select_copies(const Membership& members, uint32_t copy_count) {
  return std::cmp_greater_equal(std::popcount(members.in_sync), copy_count) ? members.in_sync : members.all;
}

// A syncing copy lacks blocks until its rebuild ends, which is no difference.
ReplicaMask select_complete_copies(const Membership& members) {
  return members.in_sync != 0 ? members.in_sync : members.all;
}

// The states of the copies in one part of a range.
struct PartSummary {
  PartSummary(const ViewScanner& scanner, ReplicaMask copies, LayerNumber layer)
      : highest(scanner.get_state(std::countr_zero(copies)).run), lowest(highest) {
    const int first_index = std::countr_zero(copies);
    for (; copies != 0; copies &= copies - 1) {
      const int index = std::countr_zero(copies);
      const ViewScanner::State& state = scanner.get_state(index);
      if (is_newer(state.run, highest)) highest = state.run;
      if (is_newer(lowest, state.run)) lowest = state.run;
      is_unsettled |= state.run.has_flag(kRunUnsettled);
      has_data |= state.run.has_data();
      is_identical &= is_intact(state.run) &&
                      (index == first_index || has_same_bytes(state, scanner.get_state(first_index), layer));
    }
  }

  // Whether a write in flight can explain a difference.
  bool has_lagging_copy() const { return is_intact(lowest) && lowest.version < highest.version; }

  BlockRun highest;
  BlockRun lowest;
  bool is_unsettled = false;
  bool has_data = false;
  bool is_identical = true;
};

// A syncing copy may lack the mark: after a salvage, only one copy has it at first.
bool is_lost(const ReplicaSnapshot& snapshot, const ViewScanner& scanner) {
  for (int index = 0; index < snapshot.members.get_replica_count(); ++index) {
    if (has_replica(snapshot.members.in_sync, index) && scanner.get_state(index).run.has_flag(kRunLost))
      return true;
  }
  return false;
}

class VolumeVerifier {
 public:
  VolumeVerifier(Environment& environment, MirrorClient& mirror, const pb::AdminReply& topology,
                 std::function<void(double)> on_progress)
      : environment_(environment),
        mirror_(mirror),
        layout_(topology.volume().volume()),
        copy_count_(topology.volume().volume().copy_count()),
        remaining_ranges_(layout_.repeat_in_all_layers(
            layout_.locate_segment_ranges(0, topology.volume().volume().size_bytes() / kBlockSize))),
        on_progress_(std::move(on_progress)) {
    for (const BlockRange& range : remaining_ranges_) block_count_ += range.block_count;
    report_.lost_blocks = LostBlockSet(layout_);
    for (const pb::GroupRecord& record : topology.groups()) mirror.update_group(record);
  }

  Task<Result<VerificationReport>> run() {
    TaskScope workers(environment_);
    for (int index = 0; index < kWorkerCount; ++index) workers.spawn(run_worker());
    co_await workers.wait_for_all();
    TWINBLOCK_CO_RETURN_IF_ERROR(failure_);
    std::ranges::sort(report_.differences, {}, &VolumeDifference::offset_bytes);
    report_.incomplete_group_count = incomplete_groups_.size();
    co_return std::move(report_);
  }

 private:
  LayerNumber get_layer(const BlockRange& range) const {
    return layout_.get_layers().get_layer(range.segment);
  }

  // A compaction has emptied and removed the layer, or a cut is still preparing it (S6).
  bool is_layer_absent(const BlockRange& range, ErrorCode code) const {
    return code == ErrorCode::kStaleLayer ||
           (code == ErrorCode::kOutOfRange && get_layer(range) == layout_.get_layers().get_prepared_layer());
  }

  Task<> run_worker() {
    while (!remaining_ranges_.empty() && failure_.is_ok()) {
      BlockRange rest = remaining_ranges_.back();
      remaining_ranges_.pop_back();
      while (rest.block_count > 0 && failure_.is_ok()) {
        Result<uint32_t> verified_count = co_await verify_prefix(rest);
        if (is_layer_absent(rest, verified_count.get_code())) verified_count = rest.block_count;
        if (!verified_count.is_ok()) {
          failure_ = verified_count.get_status();
          co_return;
        }
        rest.first_block += *verified_count;
        rest.block_count -= *verified_count;
        verified_block_count_ += *verified_count;
        if (on_progress_)
          on_progress_(static_cast<double>(verified_block_count_) / static_cast<double>(block_count_));
      }
    }
  }

  Task<Status> read_copies(BlockRange range, ReplicaSnapshot& snapshot) {
    return mirror_.read_all_replicas(range, snapshot, environment_.get_time() + kReadTimeout);
  }

  Task<Result<uint32_t>> verify_prefix(BlockRange range) {
    ReplicaSnapshot snapshot;
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await read_copies(range, snapshot));
    const TimePoint grace_end = environment_.get_time() + kUnsettledGracePeriod;
    const ReplicaMask copies = select_copies(snapshot.members, copy_count_);
    const ReplicaMask complete_copies = select_complete_copies(snapshot.members);
    if (std::cmp_less(std::popcount(copies), copy_count_)) incomplete_groups_.insert(range.segment.group_id);
    for (ViewScanner scanner(snapshot.views, snapshot.members, snapshot.range); scanner.advance();) {
      PartSummary part(scanner, copies, get_layer(range));
      const BlockRange blocks{range.segment, part.highest.first_block, part.highest.block_count};
      if (part.has_data) report_.compared_block_count += blocks.block_count;
      if (is_lost(snapshot, scanner) || part.highest.has_flag(kRunDamaged)) {
        report_.lost_block_count += blocks.block_count;
        report_.lost_blocks.add_blocks(blocks);
      }
      if (!part.is_identical && copies != complete_copies) {
        incomplete_groups_.insert(range.segment.group_id);
        part = PartSummary(scanner, complete_copies, get_layer(range));
      }
      if (part.is_identical) continue;
      if (part.has_lagging_copy()) {
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await recheck_blocks(blocks, part.highest.version, grace_end));
      } else {
        record_difference(snapshot, scanner);
      }
    }
    co_return snapshot.range.block_count;
  }

  // Reports the blocks in which a copy stays below `expected_version`.
  Task<Status> recheck_blocks(BlockRange range, Version expected_version, TimePoint grace_end) {
    for (Duration delay = kMinimumRecheckDelay; range.block_count > 0;) {
      ReplicaSnapshot snapshot;
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await read_copies(range, snapshot));
      // The lagging copy may have been removed since the first read.
      if (std::cmp_less(std::popcount(snapshot.members.in_sync), copy_count_))
        incomplete_groups_.insert(range.segment.group_id);
      bool must_wait = false;
      for (ViewScanner scanner(snapshot.views, snapshot.members, snapshot.range);
           !must_wait && scanner.advance();) {
        const PartSummary part(scanner, select_complete_copies(snapshot.members), get_layer(range));
        const bool has_caught_up = part.has_lagging_copy() && part.lowest.version >= expected_version;
        if (!part.is_identical && !has_caught_up) {
          must_wait = part.has_lagging_copy() && part.is_unsettled && environment_.get_time() < grace_end;
          if (must_wait) break;
          record_difference(snapshot, scanner);
        }
        range.first_block += part.highest.block_count;
        range.block_count -= part.highest.block_count;
      }
      if (!must_wait) continue;
      co_await sleep_until(environment_, std::min(grace_end, environment_.get_time() + delay));
      delay *= 2;
    }
    co_return Status();
  }

  void record_difference(const ReplicaSnapshot& snapshot, const ViewScanner& scanner) {
    const BlockRun& part = scanner.get_state(0).run;
    report_.differing_block_count += part.block_count;
    if (report_.differences.size() >= VerificationReport::kMaxListedDifferenceCount) return;
    std::vector<std::string> copies;
    for (int index = 0; index < snapshot.members.get_replica_count(); ++index) {
      const BlockRun& run = scanner.get_state(index).run;
      copies.push_back(
          fmt::format("{}{}: {}, version {:#x}.{:#x}, checksum {:08x}", snapshot.target_names[index],
                      has_replica(snapshot.members.in_sync, index) ? "" : " (syncing)", describe_content(run),
                      run.version.major, run.version.minor, run.checksum));
    }
    if (layout_.get_layers().is_layered())
      copies.push_back(fmt::format("in layer {}", to_integer(get_layer(snapshot.range))));
    report_.differences.push_back(
        {layout_.get_volume_block(snapshot.range.segment, part.first_block) * kBlockSize, part.block_count,
         fmt::format("{}", fmt::join(copies, "; "))});
  }

  Environment& environment_;
  MirrorClient& mirror_;
  VolumeLayout layout_;
  uint64_t block_count_ = 0;  // Of all layers.
  uint32_t copy_count_;
  uint64_t verified_block_count_ = 0;
  std::vector<BlockRange> remaining_ranges_;
  std::function<void(double)> on_progress_;
  std::set<GroupId> incomplete_groups_;
  VerificationReport report_;
  Status failure_;
};

}  // namespace

Task<Result<VerificationReport>> verify_volume(Environment& environment, Network& data_network,
                                               pb::AdminReply topology,
                                               std::function<void(double)> on_progress) {
  const std::unique_ptr<MirrorClient> mirror = create_mirror_client(environment, data_network);
  co_return co_await verify_volume(environment, *mirror, std::move(topology), std::move(on_progress));
}

Task<Result<VerificationReport>> verify_volume(Environment& environment, MirrorClient& mirror,
                                               pb::AdminReply topology,
                                               std::function<void(double)> on_progress) {
  VolumeVerifier verifier(environment, mirror, topology, std::move(on_progress));
  co_return co_await verifier.run();
}

}  // namespace twinblock
