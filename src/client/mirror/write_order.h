#pragma once

#include "client/mirror/block_write.h"
#include "io/synchronization.h"

namespace twinblock {

// The writes in flight of an attachment to one group. Those of an exclusive one are in the order of their
// versions.
class WriteOrder {
 public:
  // Construct it when the write takes its version, or before it takes a token.
  class Entry : public AutoUnlinkHook {
   public:
    Entry(WriteOrder& order, const BlockRange& range, Epoch epoch)
        : order_(order), range_(range), epoch_(epoch) {
      order.entries_.push_back(*this);
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    // Writes mostly end in order, so this visits few entries.
    ~Entry() {
      order_.has_failed_write_ |= !is_acknowledged_;
      for (auto earlier = order_.entries_.begin(); &*earlier != this; ++earlier)
        earlier->has_ended_overwrite_ |= is_overlapping(range_, earlier->range_);
    }

    void mark_acknowledged() { is_acknowledged_ = true; }
    // Whether an overlapping write, ended or not, has taken a higher version.
    bool may_be_overwritten() const {
      return has_ended_overwrite_ ||
             std::any_of(std::next(order_.entries_.iterator_to(*this)), order_.entries_.cend(),
                         [this](const Entry& later) { return is_overlapping(range_, later.range_); });
    }

   private:
    friend class WriteOrder;
    WriteOrder& order_;
    BlockRange range_;
    Epoch epoch_;
    bool has_ended_overwrite_ = false;
    bool is_acknowledged_ = false;
  };

  // The lowest of `current_epoch` and of those in which the writes began.
  Epoch get_oldest_epoch(Epoch current_epoch) const {
    for (const Entry& entry : entries_) current_epoch = std::min(current_epoch, entry.epoch_);
    return current_epoch;
  }
  // R11: recovery may still apply such a write.
  bool has_failed_write() const { return has_failed_write_; }

 private:
  IntrusiveList<Entry> entries_;
  bool has_failed_write_ = false;
};

}  // namespace twinblock
