// R4: the blocks whose data has failed its checksum. The map keeps their addresses, because the fault may
// have been in the read and not on the medium.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "store/disk_format.h"

namespace twinblock::store {

class DamageMarks {
 public:
  // A checkpoint saves the marks as a record with this key, which earlier releases ignore.
  static constexpr std::string_view kRecordKey = "damage-marks/1";

  bool is_empty() const { return marks_.empty(); }
  // Returns `run`, with kRunDamaged if it has data that is marked.
  BlockRun apply_mark(const SegmentId& segment, BlockRun run) const {
    if (!is_empty() && is_marked(segment, run)) [[unlikely]]
      run.flags |= kRunDamaged;
    return run;
  }
  bool is_marked(const SegmentId& segment, const BlockRun& run) const;
  // Beyond a limit this erases another mark, which the next read of its block restores.
  void set_mark(const SegmentId& segment, uint32_t block, Version version, TimePoint reread_time);
  void erase_marks(const BlockRange& range);
  void reset_reread_times(GroupId group_id);
  // Returns the marked blocks of `range` whose reread_time has passed.
  std::vector<uint32_t> list_due_blocks(const BlockRange& range, TimePoint now) const;
  // Returns the marked blocks that follow `previous`.
  std::vector<BlockRange> list_blocks(const BlockRange& previous, size_t max_count) const;

  // A checkpoint omits the marks beyond this size. After a restart, reads find their damage again.
  void set_checkpoint_limit(uint64_t size_bytes);
  uint64_t get_checkpoint_bytes() const;
  std::string encode_marks() const;
  void restore_marks(std::string_view value);

 private:
  struct Mark {
    Version version;
    TimePoint reread_time;
  };

  std::map<std::pair<SegmentId, uint32_t>, Mark> marks_;
  size_t max_saved_count_ = SIZE_MAX;
};

}  // namespace twinblock::store
