// What the replicas of one epoch answered to a read, and how those answers differ.
#pragma once

#include <array>
#include <optional>

#include "client/mirror/mirror_group.h"

namespace twinblock {

struct ReplicaView {
  ReadMode mode = ReadMode::kUnsettled;  // A replica that was not asked counts as an empty probe.
  RunBuffer content;
};
using ReplicaViews = std::array<ReplicaView, kMaxReplicaCount>;

// The data of all replicas in one range.
struct ReplicaSnapshot {
  Membership members;
  BlockRange range;
  ReplicaViews views;
  std::vector<std::string> target_names;
};

// Shortens `range` to what every view covers.
BlockRange clip_to_coverage(BlockRange range, const ReplicaViews& views, const Membership& members);

// Splits a range into parts within which no view changes.
class ViewScanner {
 public:
  struct State {
    BlockRun run;   // Clipped to the part. A gap is a zero run of the zero version.
    ByteSpan data;  // Empty unless the run has data and the view has mode kData.
  };

  ViewScanner(const ReplicaViews& views, const Membership& members, const BlockRange& range)
      : views_(views),
        replica_count_(members.get_replica_count()),
        position_(range.first_block),
        end_block_(range.get_end_block()) {}

  // Moves to the next part. Returns false at the end of the range.
  bool advance();
  const State& get_state(int replica_index) const { return states_[replica_index]; }

 private:
  struct Cursor {
    size_t run_index = 0;
    size_t data_offset = 0;
  };

  const ReplicaViews& views_;
  int replica_count_;
  uint32_t position_;
  uint32_t end_block_;
  std::array<Cursor, kMaxReplicaCount> cursors_;
  std::array<State, kMaxReplicaCount> states_;
};

// The highest state of one part of a range.
struct ResolvedPart {
  BlockRun run;
  ByteSpan data;
  ReplicaMask fetch_mask = 0;    // Replicas whose data must be read before the part is resolved.
  ReplicaMask lagging_mask = 0;  // Replicas that may hold less than `run`.
  // If `run` is damaged: replicas that showed a lower version, perhaps before its write reached them.
  ReplicaMask outdated_mask = 0;
  bool is_unsettled = false;  // On any replica.
  bool awaits_rejoin =
      false;  // R4: it is a damaged write that was never acknowledged, so its holder drops it.

  bool is_readable() const { return !run.has_flag(kRunDamaged) && !run.has_flag(kRunSuspect); }
};
using ResolvedParts = boost::container::small_vector<ResolvedPart, 2>;

// Fetches are requested for the data of every part if `needs_data`, and otherwise only for repairs.
ResolvedParts resolve_parts(const ReplicaViews& views, const Membership& members, const BlockRange& range,
                            bool needs_data);
// C6: the parts that a read may return with the fewest repairs. With `may_skip_pending_writes`, that can be
// the version before a write that an in_sync replica lacks. Precondition: the in_sync views have mode kData.
ResolvedParts resolve_parts_without_space(const ReplicaViews& views, const Membership& members,
                                          const BlockRange& range, bool may_skip_pending_writes);

}  // namespace twinblock
