// The part of a BlockStore that finds and resolves damaged, torn, hidden and lost blocks.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/status.h"
#include "io/task.h"
#include "protocol/block_run.h"
#include "store/run_hash.h"

namespace twinblock {

// R7: a write whose entry is intact but whose data was damaged in a last commit. It may have been
// acknowledged.
struct TornBlock {
  SegmentId segment;
  BlockRun run;                  // One block.
  uint64_t commit_sequence = 0;  // 0 if it was torn on another drive.
  uint64_t data_sector = 0;      // 0 if the address or the hash is unknown.
  uint64_t data_hash = 0;

  BlockRange get_range() const { return {segment, run.first_block, 1}; }
};

// R10: a damaged map page whose blocks still have their space.
struct KeptPage {
  BlockRange range;
  uint64_t tag = 0;  // See get_page_tag().

  bool operator==(const KeptPage&) const = default;
};

// R7: what becomes of an entry of an unknown tail that is readable again.
enum class TailAction : uint8_t { kApply, kOmit, kRefuse };
using TailPolicy = std::function<TailAction(const SegmentId& segment)>;

// Awaited for each read of a background scan.
using ReadPacer = std::function<Task<>(size_t size_bytes)>;

// R2: describes a prefix of a range.
struct PageSummary {
  uint32_t block_count = 0;
  std::optional<RangeDigest> digest{};  // Empty if the runs of these blocks have to be read.
};

class BlockRepair {
 public:
  virtual ~BlockRepair() = default;

  // As read() in ReadMode::kData, for a prefix of the range with at most `max_data_block_count` blocks of
  // data. It bypasses the host's cache, and also verifies the cached map pages that start in the prefix.
  virtual Task<Status> read_from_medium(BlockRange range, uint32_t max_data_block_count,
                                        RunBuffer& result) = 0;
  // Several times faster than hashing the result of read(), for the whole map pages with which `range`
  // starts.
  virtual Task<Result<PageSummary>> summarize_pages(BlockRange range) = 0;
  // The blocks after `previous` that have failed their checksum on this drive, in ascending order.
  virtual std::vector<BlockRange> list_damaged_blocks(BlockRange previous, size_t max_count) = 0;
  // Whether `run` is damaged, but this drive still has its data, which a later read may find intact.
  virtual bool has_damaged_data(SegmentId segment, BlockRun run) = 0;
  // The next read of each damaged or torn block of the group tries its data, however recently one has failed.
  virtual void reset_reread_delays(GroupId group_id) = 0;
  // Reads the superblocks, the checkpoint and the log tail, and replaces them all if one is damaged.
  virtual Task<> verify_recovery_metadata(ReadPacer pace_read) = 0;
  // R10: blocks that are still suspect because of a damaged map page return, if that page is intact again.
  virtual Task<Status> restore_lost_pages(GroupId group_id) = 0;
  // The damaged map pages that the drive keeps because a block of theirs is suspect or lost, in block order.
  virtual std::vector<KeptPage> list_lost_pages(GroupId group_id) = 0;
  // Reads what such a page has in the ranges of `blocks`: up to kMaxDataBlockCount intact runs, each within
  // one of those ranges. `result` is empty while the page is damaged.
  virtual Task<Status> read_lost_page(KeptPage page, RunList blocks, RunBuffer& result) = 0;

  // Opening keeps the intact part of a damaged last commit, and lists its other blocks durably. Reads report
  // a listed block as damaged, torn and unsettled, but writes compare with its previous content (T2). A block
  // leaves the list with a write of at least its version, a deletion or a rollback.
  virtual std::vector<TornBlock> list_torn_blocks(GroupId group_id) const = 0;
  // As read() in ReadMode::kData, but with the previous content of the torn blocks.
  virtual Task<Status> read_previous_content(BlockRange range, RunBuffer& result) = 0;
  // R12: the torn versions whose data is retained under a lost mark, sorted by block and version.
  virtual std::vector<TornBlock> list_retained_torn_blocks(BlockRange range) const = 0;
  // Reads the torn data again, because its fault may have been transient. Empty unless it is intact.
  virtual Task<Buffer> read_torn_data(TornBlock block) = 0;
  // Lists a block that is torn on a mirror, and whose entry this drive may have lost.
  virtual Task<Status> add_torn_block(SegmentId segment, BlockRun run) = 0;
  // Durably returns to the previous content, which becomes unsettled if it is above `mirrored_version`.
  virtual Task<Status> roll_back_torn_block(TornBlock block, Version mirrored_version) = 0;
  // For a witness that no reply has depended on a later commit: rolls back the torn blocks of those commits,
  // up to `last_commit_sequence`.
  virtual Task<Status> roll_back_commits(uint64_t witnessed_sequence, uint64_t last_commit_sequence) = 0;
  Task<Status> roll_back_commits_after(uint64_t commit_sequence) {
    return roll_back_commits(commit_sequence, UINT64_MAX);
  }

  // R7: opening keeps the record of the last unknown tail, if the drive has space. Returns the commit
  // sequence before that record.
  virtual std::optional<uint64_t> find_unknown_tail() const = 0;
  // Reads that record again, applies it in new commits, and returns its own commit sequence. Fails without a
  // change if it is still damaged, if an entry is refused, or if it conflicts with a later change.
  // Precondition: there is such a record, and no other operation runs.
  virtual Task<Result<uint64_t>> restore_unknown_tail(TailPolicy get_action) = 0;
  // Frees its space with the next checkpoint.
  virtual void erase_unknown_tail() = 0;

  // E5. A hidden block is suspect for read(), write() and list_torn_blocks(), but keeps its version, data,
  // torn versions and capacity, and list_unsettled() has it. It stays hidden until a write replaces it, a
  // settle names its version, or it is revealed. Hiding writes nothing, and opening reveals every block.
  //
  // Hides the unsettled and the torn blocks of `range`.
  virtual Task<> hide_unsettled_blocks(BlockRange range) = 0;
  virtual Task<> reveal_hidden_blocks(BlockRange range) = 0;
  // The hidden unsettled runs and torn versions of `range`, from memory and in no order.
  virtual RunList list_hidden_runs(BlockRange range) const = 0;
  // As read_previous_content(), but as if no block were hidden.
  virtual Task<Status> read_hidden_content(BlockRange range, RunBuffer& result) = 0;
  // Durably turns the hidden blocks of `range` into suspect ones, and frees their data.
  virtual Task<Status> drop_hidden_blocks(BlockRange range) = 0;

  // The segments that may have lost blocks (R5), each with a number that every write to it changes.
  virtual std::map<SegmentId, uint64_t> list_loss_hints() = 0;
  // For a scan that found none. Has no effect if the segment has changed since it had `change_count`.
  virtual void erase_loss_hint(SegmentId segment, uint64_t change_count) = 0;
};

}  // namespace twinblock
