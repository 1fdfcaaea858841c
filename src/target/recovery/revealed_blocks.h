// R8: the epochs in which replies of this replica depended on an unsettled version from an earlier epoch.
// Every acknowledgement and read needs a reply of each member (C1), so no other epoch has acknowledged or
// read such a version.
//
// The replica's durable record has a coarser copy, and such a reply waits for it. A restored image would lack
// the last changes, so the copy counts after a restart only if the drive has a witness (E6).
#pragma once

#include <map>

#include "protocol/data_message.h"
#include "target/recovery/unreadable_block_list.h"

namespace twinblock {

class RevealedBlocks {
 public:
  explicit RevealedBlocks(const UnreadableBlockList& unreadable_blocks)
      : unreadable_blocks_(unreadable_blocks) {}

  void restore(const pb::ReplicaReport& report, GroupId group_id);
  pb::RevealedBlocks encode() const;
  // Rises with each change of encode() for which a reply must wait.
  uint64_t get_change_count() const { return change_count_; }

  // Call at an install, which is durable before `replica` serves. It follows that of `previous_epoch`.
  void record_install(const pb::Replica& replica, Epoch previous_epoch);
  // In such an epoch, a copy or merge settles versions.
  void record_incomplete_epoch(Epoch epoch) { stored_ranges_.add_all_blocks(epoch); }
  void record_superseded_write(const RequestHeader& header) { add_range(header.range, header.epoch); }
  // Reads of a settled version are not recorded, but a restart can make it unsettled again (T4).
  void record_settled_runs(const RequestHeader& header, RunSpan runs);
  // Returns the token of the reply. If an agent has read the metadata of one damaged block, its epoch is the
  // last that may have acknowledged or read that version. Otherwise it is 0, as from earlier releases.
  Token record_read(const RequestHeader& header, RunSpan runs);

 private:
  struct RangeEpochs {
    // Any block may have been revealed up to `epoch`.
    void add_all_blocks(Epoch epoch);
    // Returns whether that is a change.
    bool add_range(const BlockRange& range, Epoch epoch);

    size_t max_range_count;
    std::map<BlockRange, Epoch> epochs{};
    Epoch untracked_epoch{};
  };

  void add_range(const BlockRange& range, Epoch epoch);

  const UnreadableBlockList& unreadable_blocks_;
  RangeEpochs ranges_{1024};
  RangeEpochs stored_ranges_{64};  // Each change costs a commit.
  uint64_t incarnation_ = 0;       // Of the last install.
  uint64_t change_count_ = 0;
};

}  // namespace twinblock
