// Reads and repair within one epoch (C3). Each function returns kStaleEpoch once a newer one is known.
//
// A version may be returned only when every replica holds it or a higher one: otherwise the loss of one
// replica could bring an older value back. Results keep lost, damaged and suspect runs, for the caller to
// refuse.
#pragma once

#include "client/mirror/replica_views.h"

namespace twinblock {

enum class ReadKind : uint8_t {
  kProbed,  // The other replicas report only their unsettled versions.
  kExact,   // Exact versions, and no result without its repair (C6).
  kGrant,   // Before a partial write: the same, and a grant for T6.
};

// Precondition: `range` has at most kMaxDataBlockCount blocks.
Task<Status> read_blocks(const EpochContext& context, BlockRange range, ReadKind kind, RunBuffer& result);

// Completes a read whose first fan-out has filled `views`: fetches the highest versions and repairs.
// While a part awaits a rejoin, it returns kStaleEpoch after a delay, so that the caller repeats the read.
Task<Status> resolve_views(const EpochContext& context, BlockRange range, ReadKind kind, ReplicaViews& views,
                           RunBuffer& result);

// See MirrorClient::repair_range.
Task<Status> repair_blocks(const EpochContext& context, BlockRange range, bool verify_data);

// Copies bytes of a read result, from `offset_bytes` after the start of `range`. Fails with kDataLoss if one
// of its blocks is unreadable.
Status copy_read_result(const RunBuffer& result, const BlockRange& range, size_t offset_bytes,
                        MutableByteSpan output);

}  // namespace twinblock
