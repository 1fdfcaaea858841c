#include "store/log_reader.h"

#include "base/checksum.h"
#include "base/simulation_hooks.h"

namespace twinblock::store {
namespace {

class LogReader {
 public:
  LogReader(Drive& drive, const Superblock& superblock)
      : drive_(drive), superblock_(superblock), geometry_(superblock.geometry) {}

  Task<Result<LogEnd>> replay(std::function<Status(const LogRecord&)> apply) {
    LogPosition end = superblock_.log_start;
    // A record is applied only once it has a successor, which proves that it was completely written.
    std::optional<LogRecord> last;
    while (true) {
      const LogPosition position = last ? get_position_after(*last) : end;
      auto record = co_await read_record(position);
      if (!record.is_ok()) co_return record.get_status();
      if (!record->has_value()) {
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await check_no_later_record(position));
        break;
      }
      if (last) TWINBLOCK_CO_RETURN_IF_ERROR(apply(*last));
      end = position;
      last = std::move(*record);
    }
    if (last && last->is_summary) {
      TWINBLOCK_CO_RETURN_IF_ERROR(apply(*last));
      end = get_position_after(*last);
    } else if (last) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(last->zone));
      if (has_intact_data(*last)) {
        // It may be readable from a cache without being durable. Writing the same bytes cannot tear it.
        TWINBLOCK_CO_RETURN_IF_ERROR(co_await drive_.write_durably(
            geometry_.get_zone_offset(last->zone) + last->offset_bytes,
            ByteSpan(zone_bytes_).subspan(last->offset_bytes, last->size_bytes)));
        TWINBLOCK_CO_RETURN_IF_ERROR(apply(*last));
        end = get_position_after(*last);
      } else {
        mark_coverage("store_torn_record");
      }
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(end.zone));
    if (has_header(end.offset_bytes, end.record_sequence)) co_return LogEnd{end, true};
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(end.next_zone));
    co_return LogEnd{end, has_header(0, end.record_sequence)};
  }

 private:
  static LogPosition get_position_after(const LogRecord& record) {
    return {.record_sequence = record.header.record_sequence + 1,
            .commit_sequence = record.header.commit_sequence,
            .zone = record.zone,
            .offset_bytes = record.offset_bytes + record.size_bytes,
            .next_zone = record.header.next_zone};
  }

  Task<Status> load_zone(uint32_t zone) {
    if (zone == loaded_zone_) co_return Status();
    loaded_zone_ = zone;
    zone_bytes_.resize(geometry_.zone_size_bytes);
    co_return co_await drive_.read(geometry_.get_zone_offset(zone), zone_bytes_);
  }

  std::optional<LogRecord> decode_loaded_record(uint32_t offset_bytes) const {
    auto record = decode_record(geometry_, superblock_.salt, ByteSpan(zone_bytes_).subspan(offset_bytes));
    if (record) {
      record->zone = loaded_zone_;
      record->offset_bytes = offset_bytes;
    }
    return record;
  }

  Task<Result<std::optional<LogRecord>>> read_record(LogPosition position) {
    for (const bool is_next_zone : {false, true}) {
      const uint32_t offset_bytes = is_next_zone ? 0 : position.offset_bytes;
      if (offset_bytes == geometry_.zone_size_bytes) continue;
      if (is_next_zone) {
        if (std::optional<LogRecord> summary = co_await read_summary(position)) co_return std::move(summary);
      }
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(is_next_zone ? position.next_zone : position.zone));
      auto record = decode_loaded_record(offset_bytes);
      if (record && record->header.record_sequence == position.record_sequence) co_return std::move(record);
    }
    co_return std::optional<LogRecord>();
  }

  Task<std::optional<LogRecord>> read_summary(LogPosition position) {
    Buffer bytes(geometry_.get_summary_size_bytes());
    const uint64_t offset_bytes = geometry_.get_zone_offset(position.next_zone + 1) - bytes.size();
    if (bytes.empty() || !(co_await drive_.read(offset_bytes, bytes)).is_ok()) co_return std::nullopt;
    std::optional<LogRecord> summary = decode_record(geometry_, get_summary_salt(superblock_.salt), bytes);
    if (!summary || summary->entries.empty() || summary->header.record_sequence < position.record_sequence ||
        summary->entries.front().extent.version.major != position.record_sequence) {
      co_return std::nullopt;
    }
    mark_coverage("store_zone_summary");
    summary->entries.erase(summary->entries.begin());
    summary->zone = position.next_zone;
    summary->size_bytes = geometry_.zone_size_bytes;
    summary->is_summary = true;
    co_return summary;
  }

  Task<Status> check_no_later_record(LogPosition position) {
    for (const uint32_t zone : {position.next_zone, position.zone}) {
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(zone));
      for (uint32_t offset = 0; offset < geometry_.zone_size_bytes; offset += geometry_.write_unit_bytes) {
        const auto record = decode_loaded_record(offset);
        if (!record || record->header.record_sequence <= position.record_sequence) continue;
        mark_coverage("store_log_damaged");
        co_return make_error(ErrorCode::kDataLoss,
                             "drive {}: log record {} is damaged, and record {} follows it",
                             drive_.get_path(), position.record_sequence, record->header.record_sequence);
      }
    }
    co_return Status();
  }

  bool has_intact_data(const LogRecord& record) const {
    const ByteSpan data = ByteSpan(zone_bytes_)
                              .subspan(record.offset_bytes + record.header.head_size_bytes,
                                       record.header.data_block_count * kBlockSize);
    size_t offset = 0;
    for (size_t index = 0; index < record.entries.size(); index += get_entry_length(record.entries[index])) {
      const LogEntry& entry = record.entries[index];
      if (entry.get_kind() != EntryKind::kWrite || !entry.extent.has_data()) continue;
      if (offset == data.size()) return false;
      if (compute_crc32c(data.subspan(offset, kBlockSize)) != entry.extent.checksum) return false;
      offset += kBlockSize;
    }
    return true;
  }

  // Whether the loaded zone may have that record at `offset_bytes`. Corruption can change any of its fields,
  // so every header with nearly the right salt counts, except that of an intact older record.
  bool has_header(uint32_t offset_bytes, uint64_t record_sequence) const {
    constexpr int kMaxFlippedBitCount = 12;
    if (offset_bytes == geometry_.zone_size_bytes) return false;
    const auto header = load_object<RecordHeader>(ByteSpan(zone_bytes_).subspan(offset_bytes));
    return std::popcount(header.salt ^ superblock_.salt) <= kMaxFlippedBitCount &&
           (header.record_sequence == record_sequence || !decode_loaded_record(offset_bytes));
  }

  Drive& drive_;
  const Superblock& superblock_;
  const Geometry geometry_;
  uint32_t loaded_zone_ = 0;
  Buffer zone_bytes_;
};

}  // namespace

std::optional<LogRecord> decode_record(const Geometry& geometry, uint64_t salt, ByteSpan bytes) {
  if (bytes.size() < geometry.write_unit_bytes) return std::nullopt;
  const auto header = load_object<RecordHeader>(bytes);
  const uint64_t size_bytes =
      get_record_size(geometry, header.head_size_bytes, header.entry_count, header.data_block_count);
  if (header.salt != salt || size_bytes > bytes.size() || header.head_size_bytes == 0 ||
      header.head_size_bytes % geometry.write_unit_bytes != 0 || !geometry.is_valid_zone(header.next_zone)) {
    return std::nullopt;
  }
  LogRecord record{.header = header, .size_bytes = static_cast<uint32_t>(size_bytes)};
  record.entries.resize(header.entry_count);
  const MutableByteSpan entry_bytes = std::as_writable_bytes(std::span(record.entries));
  const size_t head_size = std::min(entry_bytes.size(), header.head_size_bytes - sizeof(header));
  std::copy_n(bytes.begin() + sizeof(header), head_size, entry_bytes.begin());
  std::copy_n(bytes.begin() + header.head_size_bytes + header.data_block_count * kBlockSize,
              entry_bytes.size() - head_size, entry_bytes.begin() + head_size);
  if (header.checksum != compute_record_checksum(header, record.entries)) return std::nullopt;
  return record;
}

Task<Result<LogEnd>> replay_log(Drive& drive, const Superblock& superblock,
                                std::function<Status(const LogRecord&)> apply) {
  LogReader reader(drive, superblock);
  co_return co_await reader.replay(std::move(apply));
}

Task<Status> truncate_log(Drive& drive, const Geometry& geometry, LogPosition end) {
  Buffer zeros(kBlockSize);
  std::ranges::fill(zeros, std::byte{});
  const ByteSpan header = ByteSpan(zeros).first(geometry.write_unit_bytes);
  if (end.offset_bytes < geometry.zone_size_bytes) {
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await drive.write_durably(geometry.get_zone_offset(end.zone) + end.offset_bytes, header));
  }
  co_return co_await drive.write_durably(geometry.get_zone_offset(end.next_zone), header);
}

}  // namespace twinblock::store
