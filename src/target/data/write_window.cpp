#include "target/data/write_window.h"

#include "protocol/drive_checksum.h"
#include "target/data/data_connection.h"

namespace twinblock {
namespace {

constexpr uint64_t kFreeBlocksPerWindowBlock = 4;
// Below this, a few writes fill the drive, and would wait for the windows to end.
constexpr uint64_t kMinFreeBlockCount = 16 * kMaxDataBlockCount;
constexpr Duration kWriteDelay = 500ms;
constexpr Duration kOverloadedWriteDelay = 3s;  // T8
constexpr Duration kClosedTime = 10s;

}  // namespace

WriteWindow::WriteWindow(ShardContext& shard, TargetDrive& drive) : shard_(shard), drive_(drive) {
  drive.get_store().set_free_space_callback([this] { shard_.environment.schedule(update_callback_); });
}

WriteWindow::Holder::Holder(WriteWindow& window, DataConnection& connection)
    : window_(window), connection_(connection) {
  window.holders_.push_back(*this);
  ++window.holder_count_;
  window.update_level();
}

uint64_t WriteWindow::get_kept_block_count() const {
  const TimePoint now = shard_.environment.get_time();
  const Duration delay = now < shard_.agent.overloaded_until ? kOverloadedWriteDelay : kWriteDelay;
  return std::max(get_total_block_count(), now - delay < former_window_time_ ? former_block_count_ : 0);
}

void WriteWindow::close_window() {
  closed_until_ = shard_.environment.get_time() + kClosedTime;
  update_level();
}

void WriteWindow::update_level() {
  const TimePoint now = shard_.environment.get_time();
  const uint64_t free_count = drive_.get_store().get_free_block_count();
  const bool is_open = free_count >= kMinFreeBlockCount && now >= closed_until_ && holder_count_ > 0;
  const uint8_t level =
      encode_write_window(is_open ? free_count / kFreeBlocksPerWindowBlock / holder_count_ : 0);
  if (level >= level_) {
    level_ = level;
    return;
  }
  former_block_count_ = get_kept_block_count();
  former_window_time_ = now;
  level_ = level;
  const uint32_t drive_checksum = compute_drive_checksum(drive_.get_uuid());
  for (Holder& holder : holders_) {
    if (holder.level_ > level) holder.connection_.send_window_notice(drive_checksum, holder.grant_window());
  }
}

}  // namespace twinblock
