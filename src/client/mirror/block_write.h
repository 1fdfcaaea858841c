// What locked and unlocked writes share.
#pragma once

#include "client/io/addition.h"
#include "client/mirror/replica_fan_out.h"
#include "client/mirror/rollback_guard.h"

namespace twinblock {

// Whole blocks with their version. Empty data stands for zeros.
struct VersionedWrite {
  // `stable_data` must outlive the write and must not change (C2).
  VersionedWrite(const BlockRange& blocks, ByteSpan stable_data);

  void set_version(Version version) {
    for (BlockRun& run : runs) run.version = version;
  }

  BlockRange range;
  ByteSpan data;
  RunList runs;
};

// A partial write, a compare-and-write or a fetch-and-add, within one block.
struct BlockUpdate {
  BlockRange range;
  size_t offset_bytes = 0;
  ByteSpan expected;  // Empty for a partial write.
  ByteSpan data;
  MutableByteSpan current;  // Receives the compared bytes when merge_update() miscompares. May be empty.
  bool allocates_zeroes = false;
  Addition* addition = nullptr;  // In place of `data`. Each apply_update() sets its previous value.

  bool allows_gaps() const { return addition != nullptr && addition->allows_gaps; }
};

// Returns false, and changes nothing, on a miscompare.
bool apply_update(const BlockUpdate& update, MutableByteSpan block);
// Sets `block` to `base` with the update applied. Fails with kMiscompare or kDataLoss.
Status merge_update(const BlockUpdate& update, const RunBuffer& base, Buffer& block);
// Whether a compare-and-write that has matched `base` would only allocate a block for its zeros. The grant
// of its read already stops the failed writes that are in the network (T6).
bool is_redundant_zero_update(const BlockUpdate& update, const RunBuffer& base);
// R11: whether a failed write that a former or rejoining replica holds may still replace `base`.
bool may_be_replaced_by_recovery(const RunBuffer& base, Epoch current_epoch);

// The last step of every write: repairs the range if `fan_out` was superseded, and settles `write`.
// Precondition: every replica holds `write` or a higher version.
Task<Status> complete_write(const EpochContext& context, const ReplicaFanOut& fan_out,
                            const VersionedWrite& write, RollbackGuard& rollback_guard);

}  // namespace twinblock
