#include "store/tail_restorer.h"

#include "store/log_reader.h"

namespace twinblock::store {
namespace {

// Checks all entries before it applies the first. Each is idempotent, so a crash between them does no harm.
class TailRestorer {
 public:
  TailRestorer(StoreState& state, TailPolicy get_action)
      : state_(state), get_action_(std::move(get_action)) {}

  // `entries` must outlive the restorer.
  Task<Status> plan_changes(std::span<const LogEntry> entries) {
    const std::optional<std::vector<Mutation>> mutations = decode_mutations(state_.geometry, entries);
    if (!mutations) co_return Status(ErrorCode::kDataLoss, "it has an invalid entry");
    for (const Mutation& mutation : *mutations) {
      if (is_record_change(mutation.kind)) {
        TWINBLOCK_CO_RETURN_IF_ERROR(plan_record_change(mutation.record));
      } else {
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await plan_block_change(mutation));
      }
    }
    co_return Status();
  }

  Task<Status> apply_changes(BlockStore& store) {
    for (const auto& [mutation, data] : block_changes_) {
      const BlockRun run = mutation.extent.to_run();
      if (!is_write(mutation.kind)) {
        store.settle(mutation.segment, {&run, 1});
        continue;
      }
      TWINBLOCK_CO_RETURN_IF_ERROR(
          (co_await store.write(mutation.segment, {&run, 1}, data, WriteClass::kRepair)).get_status());
    }
    for (const auto& [key, value] : record_changes_)
      TWINBLOCK_CO_RETURN_IF_ERROR(
          co_await store.put_record(std::string(key), std::optional<std::string>(value)));
    co_return co_await store.commit_settles();
  }

 private:
  Status plan_record_change(const RecordChange& change) {
    const auto& records = state_.map.get_records();
    const auto stored = records.find(std::string(change.key));
    const bool is_stored = stored == records.end() ? !change.value : change.value == stored->second;
    if (!is_stored &&
        state_.map.get_unknown_tail()->changed_key_hashes.contains(UnknownTail::hash_key(change.key)))
      return {ErrorCode::kRetry, "a record that it changes has changed since"};
    record_changes_.push_back(change);
    return {};
  }

  Task<Status> plan_block_change(Mutation mutation) {
    const TailAction action = get_action_(mutation.segment);
    if (action == TailAction::kOmit) co_return Status();
    if (action == TailAction::kRefuse) {
      co_return make_error(ErrorCode::kRetry, "group {} has changed since",
                           to_integer(mutation.segment.group_id));
    }
    // Only the comparison of versions (T2) makes an entry independent of its position in the log.
    if ((!is_write(mutation.kind) && mutation.kind != EntryKind::kSettle) ||
        (mutation.extent.flags & kRunSuspect) != 0) {
      co_return make_error(ErrorCode::kRetry, "its entry of kind {} cannot be applied late",
                           to_integer(mutation.kind));
    }
    Buffer data;
    if (mutation.writes_data()) {
      data = co_await state_.drive.reread_block(mutation.extent);
      if (data.empty()) co_return Status(ErrorCode::kDataLoss, "its data is damaged");
    }
    block_changes_.emplace_back(mutation, std::move(data));
    co_return Status();
  }

  StoreState& state_;
  const TailPolicy get_action_;
  std::vector<std::pair<Mutation, Buffer>> block_changes_;
  std::vector<RecordChange> record_changes_;
};

}  // namespace

Task<Result<uint64_t>> restore_unknown_tail(StoreState& state, Drive& drive, BlockStore& store,
                                            TailPolicy get_action) {
  std::optional<UnknownTail>& tail = state.map.get_unknown_tail();
  TWINBLOCK_CHECK(tail.has_value());
  const std::optional<LogRecord> record = co_await read_log_record(drive, state.superblock, tail->position);
  if (!record) co_return Status(ErrorCode::kDataLoss, "its entries are damaged");
  TailRestorer restorer(state, std::move(get_action));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await restorer.plan_changes(record->entries));
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await restorer.apply_changes(store));
  co_return record->header.commit_sequence;
}

}  // namespace twinblock::store
