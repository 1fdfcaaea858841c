// T3, R7: a record is written after its predecessor is durable with its data. So a power loss can only leave
// some sectors of the last commit unwritten, and everything else is damage.
#include "base/simulation_hooks.h"
#include "store/log_sector.h"
#include "store/record_reader.h"

namespace twinblock::store {
namespace {

class SectorRecordReader final : public RecordReader {
 public:
  using RecordReader::RecordReader;

  Task<Result<std::optional<LogRecord>>> read_record(LogPosition position) override {
    const auto [zone, offset_bytes] = locate_record(position);
    if (zone != position.zone) {
      if (std::optional<LogRecord> summary = co_await read_summary(position)) co_return std::move(summary);
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(zone));
    std::optional<LogRecord> record = decode_loaded_record(offset_bytes, position.record_sequence);
    if (!record && geometry_.has_single_unit_records != 0) record = decode_repetition(offset_bytes, position);
    if (record && record->is_degraded) mark_coverage("store_record_copy");
    co_return std::move(record);
  }

  Task<Result<bool>> inspect_log_end(LogPosition position) override {
    const auto [zone, offset_bytes] = locate_record(position);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(zone));
    TWINBLOCK_CO_RETURN_IF_ERROR(check_no_later_sector(position.record_sequence));
    const std::optional<LogSectorHeader> header = find_header(offset_bytes, position.record_sequence);
    has_found_partial_record_ = header.has_value();
    // A stamp proves nothing beyond the smallest record.
    const LogSectorHeader smallest{.is_single_unit = geometry_.has_single_unit_records != 0, .has_copy = 1};
    const uint64_t size_bytes = get_record_size(geometry_, header.value_or(smallest));
    const bool is_unwritten = has_older_sector(offset_bytes, size_bytes, position.record_sequence);
    if (header && is_unwritten) mark_coverage("store_interrupted_record");
    // Even a damaged sector may name the zone of the successors.
    const uint32_t next_zone = zone == position.zone
                                   ? position.next_zone
                                   : header.value_or(load_object<LogSectorHeader>(zone_bytes_)).next_zone;
    if (geometry_.is_valid_zone(next_zone)) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(next_zone));
      TWINBLOCK_CO_RETURN_IF_ERROR(check_no_later_sector(position.record_sequence));
    }
    co_return !is_unwritten || (header && !is_rule_enabled(ProtocolRule::kR7Watermark));
  }

  bool has_found_partial_record() const override { return has_found_partial_record_; }

  Task<Status> rewrite_entries(const LogRecord& record) override {
    const uint64_t offset_bytes = geometry_.get_zone_offset(record.zone) + record.offset_bytes;
    std::vector<LogEntry> entries = record.entries;
    std::ranges::copy(record.repeated_entries, std::back_inserter(entries));
    Buffer bytes;
    codec_.encode_record(offset_bytes,
                         {.next_zone = record.header.next_zone,
                          .salt = superblock_.salt,
                          .record_sequence = record.header.record_sequence,
                          .commit_sequence = record.header.commit_sequence,
                          .repeated_entry_count = static_cast<uint8_t>(record.repeated_entries.size()),
                          .is_single_unit = record.is_single_unit,
                          .has_copy = record.header.has_copy != 0,
                          .ends_zone = record.offset_bytes + record.size_bytes == geometry_.zone_size_bytes},
                         entries, bytes);
    co_return co_await drive_.write_durably(offset_bytes, bytes);
  }

 private:
  // The zone, and the offset in it.
  std::pair<uint32_t, uint32_t> locate_record(const LogPosition& position) const {
    const uint64_t offset_bytes = get_record_offset(geometry_, position);
    return {offset_bytes / geometry_.zone_size_bytes, offset_bytes % geometry_.zone_size_bytes};
  }

  std::optional<LogSectorHeader> decode_loaded_header(uint64_t offset_bytes) const {
    return codec_.decode_header(geometry_.get_zone_offset(loaded_zone_) + offset_bytes,
                                ByteSpan(zone_bytes_).subspan(offset_bytes));
  }

  std::optional<LogSectorHeader> find_header(uint32_t offset_bytes, uint64_t record_sequence) const {
    for (; offset_bytes < geometry_.zone_size_bytes; offset_bytes += kSectorSize) {
      const std::optional<LogSectorHeader> header = decode_loaded_header(offset_bytes);
      if (header && header->record_sequence == record_sequence &&
          header->salt != get_summary_salt(superblock_.salt))
        return header;
    }
    return std::nullopt;
  }

  std::optional<LogRecord> decode_loaded_record(uint32_t offset_bytes, uint64_t record_sequence) const {
    const std::optional<LogSectorHeader> header = find_header(offset_bytes, record_sequence);
    if (!header) return std::nullopt;
    return decode_record(*header, superblock_.salt, geometry_.get_zone_offset(loaded_zone_) + offset_bytes,
                         ByteSpan(zone_bytes_).subspan(offset_bytes));
  }

  // Takes the single-unit record at `position` from its successor. Such a record always counts as a commit.
  std::optional<LogRecord> decode_repetition(uint32_t offset_bytes, const LogPosition& position) const {
    std::optional<LogRecord> successor =
        decode_loaded_record(offset_bytes + kBlockSize, position.record_sequence + 1);
    if (!successor || successor->repeated_entries.empty()) return std::nullopt;
    return LogRecord{.header = {.next_zone = successor->header.next_zone,
                                .record_sequence = position.record_sequence,
                                .commit_sequence = position.commit_sequence + 1,
                                .has_copy = 1},
                     .zone = loaded_zone_,
                     .offset_bytes = offset_bytes,
                     .size_bytes = kBlockSize,
                     .is_degraded = true,
                     .is_single_unit = true,
                     .is_from_successor = true,
                     .entries = std::move(successor->repeated_entries)};
  }

  bool has_older_sector(uint64_t offset_bytes, uint64_t size_bytes, uint64_t record_sequence) const {
    const uint64_t end_bytes = std::min<uint64_t>(offset_bytes + size_bytes, geometry_.zone_size_bytes);
    for (; offset_bytes < end_bytes; offset_bytes += kSectorSize) {
      const std::optional<LogSectorHeader> header = decode_loaded_header(offset_bytes);
      if (header && header->record_sequence < record_sequence) return true;
    }
    return false;
  }

  Status check_no_later_sector(uint64_t record_sequence) const {
    for (uint32_t offset_bytes = 0; offset_bytes < geometry_.zone_size_bytes; offset_bytes += kSectorSize) {
      const std::optional<LogSectorHeader> header = decode_loaded_header(offset_bytes);
      if (header && header->record_sequence > record_sequence)
        return make_gap_error(record_sequence, header->record_sequence);
    }
    return {};
  }

  // `bytes` start with the record, at `offset_bytes` of the drive, and end with its zone.
  std::optional<LogRecord> decode_record(const LogSectorHeader& header, uint64_t salt, uint64_t offset_bytes,
                                         ByteSpan bytes) const {
    const uint64_t size_bytes = get_record_size(geometry_, header);
    if (size_bytes > bytes.size() || !geometry_.is_valid_zone(header.next_zone) ||
        header.repeated_entry_count > header.entry_count ||
        (header.is_single_unit != 0 &&
         (geometry_.has_single_unit_records == 0 || header.entry_count > kMaxSingleUnitEntryCount)))
      return std::nullopt;
    LogRecord record{.header = {.next_zone = header.next_zone,
                                .record_sequence = header.record_sequence,
                                .commit_sequence = header.commit_sequence,
                                .has_copy = header.has_copy != 0},
                     .zone = geometry_.get_zone(get_sector_at(offset_bytes)),
                     .offset_bytes = static_cast<uint32_t>(offset_bytes % geometry_.zone_size_bytes),
                     .size_bytes = static_cast<uint32_t>(header.ends_zone != 0 ? bytes.size() : size_bytes),
                     .is_single_unit = header.is_single_unit != 0};
    record.entries.resize(header.entry_count);
    const auto is_intact = [&](uint64_t start, uint64_t expected_salt) {
      const std::optional<LogSectorHeader> sector =
          codec_.decode_header(offset_bytes + start, bytes.subspan(start));
      return sector && sector->record_sequence == header.record_sequence && sector->salt == expected_salt;
    };
    MutableByteSpan payload = std::as_writable_bytes(std::span(record.entries));
    for (uint64_t index = 0; index < count_payload_sectors(header.entry_count); ++index) {
      const uint64_t first_start = index * kSectorSize;
      const uint64_t second_start = first_start + size_bytes / 2;
      const bool has_first = is_intact(first_start, salt);
      const bool has_second = header.has_copy != 0 && is_intact(second_start, get_copy_salt(salt));
      if (!has_first && !has_second) return std::nullopt;
      record.is_degraded |= header.has_copy != 0 && has_first != has_second;
      const size_t part_size = std::min<size_t>(payload.size(), kLogSectorPayloadSize);
      std::ranges::copy(bytes.subspan((has_first ? first_start : second_start) + sizeof(header), part_size),
                        payload.begin());
      payload = payload.subspan(part_size);
    }
    record.repeated_entries.assign(record.entries.end() - header.repeated_entry_count, record.entries.end());
    record.entries.resize(header.entry_count - header.repeated_entry_count);
    return record;
  }

  std::optional<LogRecord> decode_summary(uint64_t offset_bytes, ByteSpan bytes) const override {
    const std::optional<LogSectorHeader> header = codec_.decode_header(offset_bytes, bytes);
    return header ? decode_record(*header, get_summary_salt(superblock_.salt), offset_bytes, bytes)
                  : std::nullopt;
  }

  const LogSectorCodec codec_{superblock_};
  bool has_found_partial_record_ = false;
};

}  // namespace

std::unique_ptr<RecordReader> create_sector_record_reader(Drive& drive, const Superblock& superblock) {
  return std::make_unique<SectorRecordReader>(drive, superblock);
}

}  // namespace twinblock::store
