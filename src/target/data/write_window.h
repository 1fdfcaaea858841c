// C7: how many blocks each connection may have in flight to one drive without a reservation.
//
// The windows together are at most a quarter of the free blocks. A node learns of a smaller window late, and
// has writes in the network by then, so reservations leave the blocks of the larger one free for a while.
#pragma once

#include "target/shard_context.h"

namespace twinblock {

class DataConnection;
class TargetDrive;

class WriteWindow {
 public:
  // Precondition: the drive is open.
  WriteWindow(ShardContext& shard, TargetDrive& drive);

  // The share of one connection. It must not outlive the window.
  class Holder : public AutoUnlinkHook {
   public:
    Holder(WriteWindow& window, DataConnection& connection);
    Holder(const Holder&) = delete;
    Holder& operator=(const Holder&) = delete;
    ~Holder() { --window_.holder_count_; }

    // Returns the level for a reply.
    uint8_t grant_window() { return level_ = window_.level_; }

   private:
    friend class WriteWindow;
    WriteWindow& window_;
    DataConnection& connection_;
    uint8_t level_ = 0;  // The last that the node was told.
  };

  // The free blocks that writes without a reservation may need.
  uint64_t get_kept_block_count() const;
  // Call when a reservation has to wait for those.
  void close_window();

 private:
  void update_level();
  uint64_t get_total_block_count() const { return decode_write_window(level_) * holder_count_; }

  ShardContext& shard_;
  TargetDrive& drive_;
  IntrusiveList<Holder> holders_;
  uint64_t holder_count_ = 0;
  uint8_t level_ = encode_write_window(0);
  uint64_t former_block_count_ = 0;  // The largest total before former_window_time_.
  TimePoint former_window_time_ = TimePoint::min();
  TimePoint closed_until_ = TimePoint::min();
  Callback update_callback_{[this] { update_level(); }};
};

}  // namespace twinblock
