#include "store/mutation_writer.h"

namespace twinblock::store {

void MutationWriter::append_batch(std::span<Mutation> batch) {
  const TimePoint time = state_.environment.get_time();
  for (Mutation& mutation : batch) {
    Segment* segment =
        is_write(mutation.kind) ? &state_.map.get_or_create_segment(mutation.segment) : nullptr;
    if (segment != nullptr && mutation.extent.has_data()) {
      // The copy of the block hides these cache misses.
      segment->active.extents.prefetch(mutation.extent.get_first_block());
      segment->unsettled.prefetch(mutation.extent.get_first_block());
      ++state_.counters.written_block_count;
    }
    state_.log.append(mutation);
    apply_mutation(state_.map, mutation, time);
    if (segment != nullptr) {
      segment->last_record_sequence = state_.log.get_appended_sequence();
      if (state_.map.get_torn_blocks().has_hidden_blocks()) [[unlikely]]
        roll_back_hidden_torn_blocks(mutation);
    } else if (!is_record_change(mutation.kind) && mutation.kind != EntryKind::kClearReceivedVersions) {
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
