// The part of a BlockStore that reads, writes, settles and deletes blocks.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "io/task.h"
#include "protocol/block_run.h"
#include "store/write_class.h"

namespace twinblock {

class VersionSet;

// Whether a write has stored all of its blocks, some or none.
enum class WriteOutcome : uint8_t { kApplied, kPartlySuperseded, kSuperseded };

// With kAll, read_versions() also returns the marks and damaged versions that it has, without data.
enum class VersionFilter : uint8_t { kIntact, kAll };

struct UnsettledQuery {
  GroupId group_id{};
  std::optional<NamespaceId> namespace_id;
  TimePoint written_before = kNoDeadline;  // Recovered blocks count as written when the store was opened.
  size_t max_range_count = SIZE_MAX;
};

struct NamespaceUsage {
  NamespaceId namespace_id{};
  uint64_t used_bytes = 0;
};

class BlockIo {
 public:
  virtual ~BlockIo() = default;

  // T2: stores each block for which is_newer(run, stored), with the flags and applied_epoch of the run. Needs
  // no device read for a version above all that the segment holds. Fails with kNoSpace and changes nothing if
  // the drive is full; runs without data are always accepted. A kForeground overwrite of a full drive can
  // fail with kNotReady, and must then be sent again. Precondition: the runs and data are validated.
  virtual Task<Result<WriteOutcome>> write(SegmentId segment, RunSpan runs, ByteSpan data,
                                           WriteClass write_class) = 0;
  // For a batch of kForeground writes that share one wait. Starts the write and returns true, unless it needs
  // a lookup or a wait: then nothing changes, and write() must be used. A started write has the outcome
  // kApplied.
  virtual bool try_start_write(SegmentId segment, RunSpan runs, ByteSpan data) = 0;
  // Completes when the writes that try_start_write() has started before this call are durable.
  virtual Task<Status> wait_for_started_writes() = 0;

  // C7: holds the capacity that the kForeground write of `version` to `range` needs, until that write, its
  // release, or for 3 s after the last call. Fails with kNoSpace if the write does not fit, and with
  // kNotReady if it fits only in the space of other reservations or in the last `kept_block_count` free
  // blocks.
  virtual Task<Status> reserve_space(BlockRange range, Version version, uint64_t kept_block_count) = 0;
  virtual void release_space(BlockRange range, Version version) = 0;
  // A lower bound of the new blocks that fit beside the reservations, if no other file takes the space.
  virtual uint64_t get_free_block_count() const = 0;
  // Called, possibly within a store operation, when that count may have changed by an eighth or more.
  virtual void set_free_space_callback(std::function<void()> callback) = 0;

  // Call periodically, because other files change the space of a sparse one.
  virtual void poll_free_space() = 0;

  // R6: call before a background write. Waits, for at most 100 ms, while reclaim or file growth is so far
  // behind that the write could make foreground writes wait for log space.
  virtual Task<> wait_for_background_space() = 0;

  // Fills `result`. Data that fails its checksum is reported as kRunDamaged, and stays so for T2 until it is
  // rewritten or a later read finds it intact. A long range of zero or never-written blocks costs time in
  // proportion to its runs.
  virtual Task<Status> read(BlockRange range, ReadMode mode, RunBuffer& result) = 0;
  // T4: clears the unsettled flag of the blocks whose stored version equals that of their run. Durable within
  // about 100 ms, or with the next checkpoint if the log has no free zone.
  virtual void settle(SegmentId segment, RunSpan runs) = 0;
  // Starts that checkpoint at once, if it is needed.
  virtual void checkpoint_dropped_settles() = 0;
  // Makes all settles so far durable, without changing the commit sequence.
  virtual Task<Status> commit_settles() = 0;
  // From memory, and including writes that have started but are not yet durable.
  virtual std::vector<BlockRange> list_unsettled(const UnsettledQuery& query) const = 0;

  // R8: an unsettled block keeps every version from its last settled one on, also across restarts. On a full
  // drive those versions have a reserve, and an unsettled overwrite beyond it waits up to 2 s for settles.
  //
  // Returns the stored versions of the first block that are intact data, zeros or "never written", hidden or
  // not, highest first. Each result has one run. Of a replaced version, kRunUnsettled is only a hint, and one
  // below the last settled version may remain. Zeros under a discard of several blocks may be missing.
  // If none has data, all runs may extend over the following blocks of `range` that have the same versions.
  virtual Task<Result<std::vector<RunBuffer>>> read_versions(BlockRange range, VersionFilter filter) = 0;
  Task<Result<std::vector<RunBuffer>>> read_versions(BlockRange range) {
    return read_versions(range, VersionFilter::kIntact);
  }

  // R11: the kForeground writes of which this drive has stored or superseded every block. Each must have one
  // version. A write's version is durable with its last block, so call drain() first. A restart may lose the
  // versions of writes that stored nothing.
  virtual VersionSet get_received_versions(GroupId group_id) const = 0;
  // For a write that is answered as superseded without a call of write().
  virtual void add_received_version(GroupId group_id, Version version) = 0;
  // Durably empties the set, as does the deletion of the whole group.
  virtual Task<Status> clear_received_versions(GroupId group_id) = 0;

  // The segments that hold anything, in order of their groups, namespaces and indexes.
  virtual std::vector<SegmentId> list_segments(GroupId group_id,
                                               std::optional<NamespaceId> namespace_id) const = 0;
  std::vector<SegmentId> list_segments(GroupId group_id) const { return list_segments(group_id, {}); }
  virtual std::optional<SegmentId> find_next_segment(const SegmentId& position) const = 0;
  // Upper bounds of the bytes of data. None of these visits other segments. A listed namespace may be empty.
  virtual uint64_t get_used_bytes(SegmentId segment) const = 0;
  virtual uint64_t get_group_used_bytes(GroupId group_id) const = 0;
  virtual std::vector<NamespaceUsage> list_namespaces(GroupId group_id) const = 0;
  // Durably forgets the segments of the group, or only those of one namespace, and frees their space.
  virtual Task<Status> delete_segments(GroupId group_id, std::optional<NamespaceId> namespace_id) = 0;
};

}  // namespace twinblock
