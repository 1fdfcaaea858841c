#include "store/log_reader.h"

#include "base/simulation_hooks.h"
#include "store/record_data.h"

namespace twinblock::store {
namespace {

LogPosition get_position_after(const LogRecord& record) {
  return {.record_sequence = record.header.record_sequence + 1,
          .commit_sequence = record.header.commit_sequence,
          .zone = record.zone,
          .offset_bytes = record.offset_bytes + record.size_bytes,
          .next_zone = record.header.next_zone};
}

class LogReader {
 public:
  LogReader(Drive& drive, const Superblock& superblock)
      : drive_(drive),
        superblock_(superblock),
        sector_reader_(create_sector_record_reader(drive, superblock)),
        legacy_reader_(create_legacy_record_reader(drive, superblock)) {}

  Task<Result<LogEnd>> replay_records(std::function<Status(const LogRecord&)> apply) {
    LogEnd end{.position = superblock_.log_start};
    std::optional<LogRecord> last;
    LogPosition last_position;
    bool is_last_record_required = false;
    const auto apply_last_record = [&] {
      is_last_record_required = last->is_from_successor;
      return apply(*last);
    };
    while (true) {
      auto record = co_await read_next_record(end);
      if (!record.is_ok()) co_return record.get_status();
      if (!record->has_value()) break;
      if (last) TWINBLOCK_CO_RETURN_IF_ERROR(apply_last_record());
      last = std::move(*record);
      end.has_degraded_record |= last->is_degraded || (last->header.has_copy == 0 && !last->is_summary);
      last_position = std::exchange(end.position, get_position_after(*last));
      if (const TornRecord* torn = find_torn_record(last->header.record_sequence))
        last->torn_blocks = torn->torn_blocks;
    }
    end.detects_interrupted_commits = select_reader(end.position).detects_interrupted_commits();
    if (!last) co_return end;
    // Only the last record may lack a reply, so only its damaged blocks keep their previous content.
    if (!last->is_summary && find_torn_record(last->header.record_sequence) == nullptr) {
      RecordReader& reader = select_reader(last_position);
      const RecordData data = co_await read_record_data(drive_, superblock_.geometry, last->entries);
      if (data.damaged_blocks != SlotBitmap{}) {
        TWINBLOCK_CO_RETURN_IF_ERROR(reader.get_large_area_error());
        // A successor starts only after this commit is complete. And dropping a record erases it, with what
        // may be the only copy of its predecessor.
        const bool is_interrupted = data.has_unwritten_sector && !end.has_unknown_tail &&
                                    !reader.has_found_partial_record() && !is_last_record_required;
        if (is_interrupted || reader.is_commit_incomplete(last->header.record_sequence)) {
          end.position = last_position;
          co_return end;
        }
        // Without an unused element, the blocks replace their previous content and count as damaged (R4).
        if (find_torn_record(0) != nullptr) {
          last->torn_blocks = data.damaged_blocks;
          end.torn_record = {last->header.record_sequence, last->torn_blocks};
        }
      }
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rewrite_intact_blocks(drive_, data));
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await reader.rewrite_entries(*last));
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(apply_last_record());
    co_return end;
  }

  Task<bool> has_records(uint64_t last_sequence, const ReadPacer& pace_read) {
    for (LogPosition position = superblock_.log_start; position.record_sequence <= last_sequence;) {
      const auto record = co_await select_reader(position).read_record(position);
      if (!record.is_ok() || !record->has_value() || (*record)->is_degraded) co_return false;
      const uint32_t previous_zone = position.zone;
      position = get_position_after(**record);
      if (position.zone != previous_zone) co_await pace_read(superblock_.geometry.zone_size_bytes);
    }
    co_return true;
  }

 private:
  RecordReader& select_reader(const LogPosition& position) {
    return superblock_.is_legacy_record(position.record_sequence) ? *legacy_reader_ : *sector_reader_;
  }

  // Empty at the end of the log. Sets `end.has_unknown_tail`.
  Task<Result<std::optional<LogRecord>>> read_next_record(LogEnd& end) {
    RecordReader& reader = select_reader(end.position);
    for (uint32_t reread_count = 0;; ++reread_count, reader.unload_zone()) {
      auto record = co_await reader.read_record(end.position);
      if (!record.is_ok() || record->has_value()) co_return record;
      Result<bool> has_unknown_tail = co_await reader.inspect_log_end(end.position);
      if (superblock_.has_sector_log() && &reader == legacy_reader_.get()) {
        has_unknown_tail =
            make_error(ErrorCode::kDataLoss,
                       "drive {}: log record {} is damaged, and precedes the conversion of the format",
                       drive_.get_path(), end.position.record_sequence);
      }
      if (has_unknown_tail.is_ok() && !*has_unknown_tail) co_return record;
      TWINBLOCK_CO_RETURN_IF_ERROR(reader.get_large_area_error());
      if (reread_count < kMaxRereadCount) continue;
      if (!has_unknown_tail.is_ok()) co_return has_unknown_tail.get_status();
      end.has_unknown_tail = true;
      co_return record;
    }
  }

  const TornRecord* find_torn_record(uint64_t record_sequence) const {
    const auto* found =
        std::ranges::find(superblock_.torn_records, record_sequence, &TornRecord::record_sequence);
    return found == superblock_.torn_records.end() ? nullptr : found;
  }

  Drive& drive_;
  const Superblock& superblock_;
  const std::unique_ptr<RecordReader> sector_reader_;
  const std::unique_ptr<RecordReader> legacy_reader_;
};

}  // namespace

Task<Result<LogEnd>> replay_log(Drive& drive, const Superblock& superblock,
                                std::function<Status(const LogRecord&)> apply) {
  LogReader reader(drive, superblock);
  co_return co_await reader.replay_records(std::move(apply));
}

// The record of an unknown tail that the conversion has found can have either format.
Task<std::optional<LogRecord>> read_log_record(Drive& drive, const Superblock& superblock,
                                               LogPosition position) {
  for (const auto create_reader : {create_sector_record_reader, create_legacy_record_reader}) {
    const std::unique_ptr<RecordReader> reader = create_reader(drive, superblock);
    auto record = co_await reader->read_record(position);
    if (record.is_ok() && record->has_value()) co_return std::move(*record);
    if (position.record_sequence > superblock.converted_sequence) break;
  }
  co_return std::nullopt;
}

Task<bool> is_log_intact(Drive& drive, const Superblock& superblock, uint64_t last_sequence,
                         const ReadPacer& pace_read) {
  LogReader reader(drive, superblock);
  co_return co_await reader.has_records(last_sequence, pace_read);
}

}  // namespace twinblock::store
