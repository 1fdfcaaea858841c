#include "store/mutation_writer.h"

namespace twinblock::store {

void MutationWriter::append_batch(std::span<Mutation> batch) {
  const TimePoint time = state_.environment.get_time();
  while (!batch.empty()) {
    const std::span<Mutation> chain = take_chain(batch);
    const Mutation& first = chain.front();
    Segment* segment = is_write(first.kind) ? &state_.map.get_or_create_segment(first.segment) : nullptr;
    if (segment != nullptr) {
      // The copy of the block hides these cache misses.
      segment->active.extents.prefetch(first.extent.get_first_block());
      segment->unsettled.prefetch(first.extent.get_first_block());
    }
    state_.log.append(chain);
    for (const Mutation& mutation : chain) {
      apply_mutation(state_.map, mutation, time);
      state_.counters.written_block_count += mutation.data.size() / kBlockSize;
    }
    if (segment != nullptr) {
      segment->last_record_sequence = state_.log.get_appended_sequence();
      if (state_.map.get_torn_blocks().has_hidden_blocks()) [[unlikely]] {
        for (const Mutation& write : chain) roll_back_hidden_torn_blocks(write);
      }
    } else if (!is_record_change(first.kind) && first.kind != EntryKind::kClearReceivedVersions) {
      state_.read_barrier_sequence = state_.log.get_appended_sequence();
    }
  }
  space_.notify_append();
}

// E5: a write ends the hiding of its blocks, which must not reveal their higher torn versions.
void MutationWriter::roll_back_hidden_torn_blocks(const Mutation& write) {
  const BlockRun run = write.extent.to_run();
  for (const TornBlock& block :
       state_.map.get_torn_blocks().list_hidden_blocks({write.segment, run.first_block, run.block_count}))
    append_mutation(Mutation::from_run(EntryKind::kRollBackTornBlock, block.segment, block.run));
}

bool MutationWriter::try_append_settle(const Mutation& settle) {
  TWINBLOCK_CHECK(settle.kind == EntryKind::kSettle);
  if (!apply_mutation(state_.map, settle, {})) return true;
  space_.notify_settle();
  if (!settle.extent.is_valid(state_.geometry)) return true;
  if (!state_.log.does_entry_fit_in_zone() && !space_.has_free_space({SpaceClass::kWithoutData, 1}))
    return false;
  state_.log.append_lazily(settle);
  space_.notify_append();
  return true;
}

}  // namespace twinblock::store
