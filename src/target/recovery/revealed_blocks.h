// R8: the epochs in which replies of this replica depended on an unsettled version from an earlier epoch.
// Every acknowledgement and read needs a reply of each member (C1), so no other epoch has acknowledged or
// read such a version. Kept in memory.
#pragma once

#include <map>

#include "protocol/data_message.h"
#include "target/recovery/unreadable_block_list.h"

namespace twinblock {

class RevealedBlocks {
 public:
  explicit RevealedBlocks(const UnreadableBlockList& unreadable_blocks)
      : unreadable_blocks_(unreadable_blocks) {}

  // Any block may have been revealed up to `epoch`.
  void add_all_blocks(Epoch epoch);
  void record_superseded_write(const RequestHeader& header) { add_range(header.range, header.epoch); }
  // Returns the token of the reply. If an agent has read the metadata of one damaged block, its epoch is the
  // last that may have acknowledged or read that version. Otherwise it is 0, as from earlier releases.
  Token record_read(const RequestHeader& header, RunSpan runs);

 private:
  void add_range(const BlockRange& range, Epoch epoch);

  const UnreadableBlockList& unreadable_blocks_;
  std::map<BlockRange, Epoch> epochs_;
  Epoch untracked_epoch_{};
};

}  // namespace twinblock
