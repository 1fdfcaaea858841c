#pragma once

#include <memory>

#include "client/io/attachment.h"
#include "tools/bench/shared_state.h"

namespace twinblock::bench {

// What the attachments of one worker share.
struct WorkerContext {
  const WorkloadPlan& plan;
  SharedState& shared;
  WorkerState& state;
  DataPattern pattern;
  uint64_t next_sequence = 0;
  Buffer write_buffer;

  void record_error(const Status& status);
};

// An attachment whose writes are recorded and whose reads are checked. A block is an index into the
// WorkingSet, and a range lies within one chunk.
class CheckedVolume {
 public:
  CheckedVolume(WorkerContext& context, uint32_t volume_index, std::unique_ptr<Attachment> attachment);

  Attachment& get_attachment() { return *attachment_; }
  BlockHistory& get_history(uint64_t block) { return histories_[block]; }

  Task<Status> prefill(uint64_t first_block, uint64_t block_count);
  Task<Status> write(uint64_t block);
  // Counts wrong blocks in the worker's state, and fails with kDataLoss if there is one.
  Task<Status> read(uint64_t first_block, uint64_t block_count);
  // Discards the volume, and checks that its start reads as zeros.
  Task<Status> discard();

 private:
  bool is_block_valid(uint64_t block, ByteSpan data, uint32_t oldest_period) const;
  uint64_t get_offset_bytes(uint64_t block) const {
    return context_.plan.working_set.get_offset_bytes(block);
  }
  uint64_t get_position(uint64_t block) const { return (first_global_block_ + block) * block_size_bytes_; }

  WorkerContext& context_;
  uint32_t volume_index_;
  uint64_t block_size_bytes_;
  uint64_t first_global_block_;
  std::span<BlockHistory> histories_;
  std::unique_ptr<Attachment> attachment_;
};

}  // namespace twinblock::bench
