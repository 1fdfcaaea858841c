// Checks that a snapshot is a state that a power loss of all its writers could have left:
//
// - It has every write that was acknowledged before its command began.
// - If X was acknowledged or read before Y was issued, on any node and volume, it does not have Y without X.
// - It never changes, and its copies are equal.
//
// Each of its blocks enters the history as a read. All those reads end with the command, and begin only when
// the latest write that the snapshot has in any block was issued. The history must then still be
// linearizable.
#pragma once

#include <set>

#include "tools/history/checker.h"

namespace twinblock::history {

struct SnapshotRead {
  uint64_t volume_id = 0;
  uint64_t block_index = 0;
  BlockValue value{};
  std::string source;  // For a finding, such as the replica and the time.
};

struct ObservedSnapshot {
  int64_t invoke_ns = 0;  // Of its command.
  int64_t response_ns = 0;
  std::vector<SnapshotRead> reads;  // Of any copy, at any time.
  // F5: the writes that a client has sent again. No front end knows that a snapshot has the first effect of
  // one, so it may take effect a second time.
  std::set<uint64_t> resent_write_ids;
};

// Preconditions: `history` passes check_history(), and has all its times from one clock.
[[nodiscard]] std::vector<Finding> check_snapshot(const History& history, const ObservedSnapshot& snapshot);

}  // namespace twinblock::history
