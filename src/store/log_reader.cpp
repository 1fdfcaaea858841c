#include "store/log_reader.h"

#include "base/simulation_hooks.h"
#include "store/log_watermark.h"
#include "store/partial_read.h"
#include "store/record_data.h"

namespace twinblock::store {
namespace {

// `bytes` start with the record, and the copy of its header and entries that is decoded is at
// `header_offset`.
std::optional<LogRecord> decode_metadata(const Geometry& geometry, uint64_t salt, ByteSpan bytes,
                                         size_t header_offset) {
  if (bytes.size() < header_offset + geometry.write_unit_bytes) return std::nullopt;
  const bool is_copy = header_offset != 0;
  const auto header = load_object<RecordHeader>(bytes.subspan(header_offset));
  const uint64_t size_bytes = get_record_size(geometry, header);
  if (header.salt != (is_copy ? get_copy_salt(salt) : salt) || size_bytes > bytes.size() ||
      header.head_size_bytes == 0 || header.head_size_bytes % geometry.write_unit_bytes != 0 ||
      !geometry.is_valid_zone(header.next_zone) ||
      (is_copy && (header.has_copy == 0 || get_copy_offset(geometry, header) != header_offset))) {
    return std::nullopt;
  }
  LogRecord record{.header = header, .size_bytes = static_cast<uint32_t>(size_bytes)};
  record.entries.resize(header.entry_count);
  const MutableByteSpan entry_bytes = std::as_writable_bytes(std::span(record.entries));
  const size_t head_size =
      is_copy ? entry_bytes.size() : std::min(entry_bytes.size(), header.head_size_bytes - sizeof(header));
  std::copy_n(bytes.begin() + header_offset + sizeof(header), head_size, entry_bytes.begin());
  std::copy_n(bytes.begin() + header.head_size_bytes + header.data_block_count * kBlockSize,
              entry_bytes.size() - head_size, entry_bytes.begin() + head_size);
  if (header.checksum != compute_record_checksum(header, record.entries)) return std::nullopt;
  record.header.salt = salt;
  return record;
}

class LogReader {
 public:
  LogReader(Drive& drive, const Superblock& superblock)
      : drive_(drive), superblock_(superblock), geometry_(superblock.geometry) {}

  Task<Result<LogEnd>> replay(std::function<Status(const LogRecord&)> apply) {
    LogEnd end{.position = superblock_.log_start};
    // A successor proves that a record was completely written, so only the data of the last is verified.
    std::optional<LogRecord> last;
    LogPosition last_position;
    if (is_rule_enabled(ProtocolRule::kR7Watermark))
      watermark_ = co_await read_watermark(drive_, superblock_);
    if (watermark_) end.watermark_sequence = watermark_->record_sequence;
    for (uint32_t reread_count = 0;;) {
      auto record = co_await read_record(end.position);
      if (!record.is_ok()) co_return record.get_status();
      if (!record->has_value()) {
        const Result<bool> has_unknown_tail = co_await inspect_log_end(end);
        if (has_unknown_tail.is_ok() && !*has_unknown_tail) break;
        TWINBLOCK_CO_RETURN_IF_ERROR(large_area_error_);
        // Opening erases an unknown tail, so one bad read must not decide that.
        if (reread_count++ < kMaxRereadCount) {
          loaded_zone_ = 0;
          continue;
        }
        if (!has_unknown_tail.is_ok()) co_return has_unknown_tail.get_status();
        end.has_unknown_tail = true;
        break;
      }
      if (last) TWINBLOCK_CO_RETURN_IF_ERROR(apply(*last));
      last = std::move(*record);
      reread_count = 0;
      end.has_degraded_record |= last->is_degraded || (last->header.has_copy == 0 && !last->is_summary);
      end.stale_copy_offsets.clear();
      last_position = std::exchange(end.position, get_position_after(*last));
      if (const TornRecord* torn = find_torn_record(last->header.record_sequence))
        last->torn_blocks = torn->torn_blocks;
    }
    if (!last) co_return end;
    if (!last->is_summary && find_torn_record(last->header.record_sequence) == nullptr) {
      const RecordData data = co_await read_record_data(drive_, geometry_, last->entries);
      if (data.damaged_blocks != SlotBitmap{}) TWINBLOCK_CO_RETURN_IF_ERROR(large_area_error_);
      if (is_above_watermark(last->header.record_sequence) && data.damaged_blocks != SlotBitmap{}) {
        mark_coverage("store_interrupted_record");
        end.position = last_position;
        if (last->header.has_copy != 0)
          end.stale_copy_offsets = {get_offset(*last) + get_copy_offset(geometry_, last->header)};
        co_return end;
      }
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rewrite_intact_blocks(drive_, data));
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await rewrite_entries(*last));
      // Without an unused element, the blocks replace their previous content and count as damaged (R4).
      if (find_torn_record(0) != nullptr) last->torn_blocks = data.damaged_blocks;
      if (last->torn_blocks != SlotBitmap{})
        end.torn_record = {last->header.record_sequence, last->torn_blocks};
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(apply(*last));
    co_return end;
  }

  Task<bool> has_records(uint64_t last_sequence, const ReadPacer& pace_read) {
    for (LogPosition position = superblock_.log_start; position.record_sequence <= last_sequence;) {
      const auto record = co_await read_record(position);
      if (!record.is_ok() || !record->has_value() || (*record)->is_degraded) co_return false;
      const uint32_t previous_zone = position.zone;
      position = get_position_after(**record);
      if (position.zone != previous_zone) co_await pace_read(geometry_.zone_size_bytes);
    }
    co_return true;
  }

  Task<Result<std::optional<LogRecord>>> read_record(LogPosition position) {
    auto record = co_await read_record(position, false);
    if (record.is_ok() && !record->has_value()) record = co_await read_record(position, true);
    co_return record;
  }

 private:
  bool is_above_watermark(uint64_t record_sequence) const {
    return watermark_ && record_sequence > watermark_->record_sequence;
  }

  const TornRecord* find_torn_record(uint64_t record_sequence) const {
    const auto* found =
        std::ranges::find(superblock_.torn_records, record_sequence, &TornRecord::record_sequence);
    return found == superblock_.torn_records.end() ? nullptr : found;
  }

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
    auto offsets = co_await read_intact_sectors(drive_, geometry_.get_zone_offset(zone), zone_bytes_);
    if (offsets.is_ok()) unreadable_offsets_ = std::move(*offsets);
    if (const size_t size_bytes = unreadable_offsets_.size() * drive_.get_alignment_bytes();
        size_bytes > kMaxUnreadableBytes) {
      large_area_error_ = make_error(ErrorCode::kIoError, "drive {}: {} bytes of log zone {} are unreadable",
                                     drive_.get_path(), size_bytes, zone);
    }
    co_return offsets.get_status();
  }

  std::optional<LogRecord> decode_loaded_record(uint32_t offset_bytes, size_t header_offset = 0) const {
    return decode_metadata(geometry_, superblock_.salt, ByteSpan(zone_bytes_).subspan(offset_bytes),
                           header_offset);
  }

  // The offsets in the loaded zone, from `offset_bytes` on, that start like the header copy of that record.
  std::vector<uint32_t> list_header_copies(uint32_t offset_bytes, uint64_t record_sequence) const {
    std::vector<uint32_t> offsets;
    for (; offset_bytes < geometry_.zone_size_bytes; offset_bytes += geometry_.write_unit_bytes) {
      const auto header = load_object<RecordHeader>(ByteSpan(zone_bytes_).subspan(offset_bytes));
      if (header.salt == get_copy_salt(superblock_.salt) && header.record_sequence == record_sequence)
        offsets.push_back(offset_bytes);
    }
    return offsets;
  }

  std::optional<LogRecord> find_loaded_record(uint32_t offset_bytes, uint64_t record_sequence,
                                              bool is_copy) const {
    if (is_copy) {
      for (const uint32_t copy_offset : list_header_copies(offset_bytes, record_sequence)) {
        if (auto record = decode_loaded_record(offset_bytes, copy_offset - offset_bytes)) return record;
      }
      return std::nullopt;
    }
    auto record = decode_loaded_record(offset_bytes);
    if (record && record->header.record_sequence != record_sequence) record.reset();
    return record;
  }

  Task<Result<std::optional<LogRecord>>> read_record(LogPosition position, bool is_copy) {
    for (const bool is_next_zone : {false, true}) {
      const uint32_t offset_bytes = is_next_zone ? 0 : position.offset_bytes;
      if (offset_bytes == geometry_.zone_size_bytes) continue;
      if (is_next_zone && !is_copy) {
        if (std::optional<LogRecord> summary = co_await read_summary(position)) co_return std::move(summary);
      }
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(is_next_zone ? position.next_zone : position.zone));
      auto record = find_loaded_record(offset_bytes, position.record_sequence, is_copy);
      if (!record) continue;
      if (is_copy) mark_coverage("store_record_copy");
      record->zone = loaded_zone_;
      record->offset_bytes = offset_bytes;
      record->is_degraded =
          is_copy || (record->header.has_copy != 0 &&
                      !decode_loaded_record(offset_bytes, get_copy_offset(geometry_, record->header)));
      co_return std::move(record);
    }
    co_return std::optional<LogRecord>();
  }

  Task<std::optional<LogRecord>> read_summary(LogPosition position) {
    Buffer bytes(geometry_.get_summary_size_bytes());
    const uint64_t offset_bytes = geometry_.get_zone_offset(position.next_zone + 1) - bytes.size();
    if (bytes.empty() || !(co_await drive_.read_uncached(offset_bytes, bytes)).is_ok())
      co_return std::nullopt;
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

  // Returns whether a record may have become durable at `end.position`. Fails if a later one is intact.
  Task<Result<bool>> inspect_log_end(LogEnd& end) {
    const LogPosition position = end.position;
    bool may_have_record = false;
    std::vector<uint32_t> zones{position.next_zone, position.zone};
    for (size_t index = 0; index < zones.size(); ++index) {
      const uint32_t zone = zones[index];
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(zone));
      if (index < 2) {
        for (const uint32_t offset_bytes :
             list_header_copies(index * position.offset_bytes, position.record_sequence)) {
          may_have_record = true;
          end.stale_copy_offsets.insert(geometry_.get_zone_offset(zone) + offset_bytes);
        }
      }
      if (zone == position.zone)
        may_have_record |= has_header(position.offset_bytes, position.record_sequence);
      if (index == 0 && has_header(0, position.record_sequence)) {
        may_have_record = true;
        // The successor of a record that fills its zone is in the zone that its header names.
        const uint32_t named_zone = load_object<RecordHeader>(zone_bytes_).next_zone;
        if (geometry_.is_valid_zone(named_zone)) zones.push_back(named_zone);
      }
      if (const auto successor = find_later_record(superblock_, zone_bytes_, position.record_sequence)) {
        mark_coverage("store_log_damaged");
        co_return make_error(ErrorCode::kDataLoss,
                             "drive {}: log record {} is damaged, and record {} follows it",
                             drive_.get_path(), position.record_sequence, *successor);
      }
    }
    may_have_record |= watermark_ && watermark_->commit_sequence > position.commit_sequence;
    co_return may_have_record && !is_above_watermark(position.record_sequence);
  }

  // They may be readable from a cache without being durable. Writing the same bytes cannot tear them.
  Task<Status> rewrite_entries(const LogRecord& last) {
    const RecordHeader& header = last.header;
    const size_t data_end = header.head_size_bytes + header.data_block_count * kBlockSize;
    Buffer bytes(last.size_bytes + kBlockSize);  // A smaller Buffer is not aligned.
    bytes.resize(data_end);
    encode_record(geometry_, header, last.entries, bytes);
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await drive_.write_durably(get_offset(last), ByteSpan(bytes).first(header.head_size_bytes)));
    if (data_end == bytes.size()) co_return Status();
    co_return co_await drive_.write_durably(get_offset(last) + data_end, ByteSpan(bytes).subspan(data_end));
  }

  uint64_t get_offset(const LogRecord& record) const {
    return geometry_.get_zone_offset(record.zone) + record.offset_bytes;
  }

  // Whether the loaded zone may have that record at `offset_bytes`. Corruption can change any of its fields,
  // so every header with nearly the right salt counts, except that of an intact older record.
  bool has_header(uint32_t offset_bytes, uint64_t record_sequence) const {
    constexpr int kMaxFlippedBitCount = 12;
    if (offset_bytes == geometry_.zone_size_bytes) return false;
    if (std::ranges::count(unreadable_offsets_, offset_bytes) > 0) return true;
    const auto header = load_object<RecordHeader>(ByteSpan(zone_bytes_).subspan(offset_bytes));
    return std::popcount(header.salt ^ superblock_.salt) <= kMaxFlippedBitCount &&
           (header.record_sequence == record_sequence || !decode_loaded_record(offset_bytes));
  }

  Drive& drive_;
  const Superblock& superblock_;
  const Geometry geometry_;
  std::optional<LogWatermark> watermark_;
  uint32_t loaded_zone_ = 0;
  Buffer zone_bytes_;
  std::vector<size_t> unreadable_offsets_;
  // Such an area can hide several records, so the end of the log must be intact.
  Status large_area_error_;
};

}  // namespace

std::optional<LogRecord> decode_record(const Geometry& geometry, uint64_t salt, ByteSpan bytes) {
  return decode_metadata(geometry, salt, bytes, 0);
}

Task<Result<LogEnd>> replay_log(Drive& drive, const Superblock& superblock,
                                std::function<Status(const LogRecord&)> apply) {
  LogReader reader(drive, superblock);
  co_return co_await reader.replay(std::move(apply));
}

Task<std::optional<LogRecord>> read_log_record(Drive& drive, const Superblock& superblock,
                                               LogPosition position) {
  LogReader reader(drive, superblock);
  auto record = co_await reader.read_record(position);
  co_return record.is_ok() ? std::move(*record) : std::nullopt;
}

Task<bool> is_log_intact(Drive& drive, const Superblock& superblock, uint64_t last_sequence,
                         const ReadPacer& pace_read) {
  LogReader reader(drive, superblock);
  co_return co_await reader.has_records(last_sequence, pace_read);
}

std::optional<uint64_t> find_later_record(const Superblock& superblock, ByteSpan zone_bytes,
                                          uint64_t record_sequence) {
  const Geometry& geometry = superblock.geometry;
  for (size_t offset = 0; offset < zone_bytes.size(); offset += geometry.write_unit_bytes) {
    for (const uint64_t salt : {superblock.salt, get_summary_salt(superblock.salt)}) {
      const auto record = decode_record(geometry, salt, zone_bytes.subspan(offset));
      if (record && record->header.record_sequence > record_sequence) return record->header.record_sequence;
    }
    const auto header = load_object<RecordHeader>(zone_bytes.subspan(offset));
    const uint64_t copy_offset = get_copy_offset(geometry, header);
    if (header.record_sequence > record_sequence && copy_offset <= offset &&
        decode_metadata(geometry, superblock.salt, zone_bytes.subspan(offset - copy_offset), copy_offset))
      return header.record_sequence;
  }
  return std::nullopt;
}

Task<Status> truncate_log(Drive& drive, const Geometry& geometry, const LogEnd& end) {
  Buffer zeros(kBlockSize);
  std::ranges::fill(zeros, std::byte{});
  const LogPosition& position = end.position;
  std::set<uint64_t> offsets = end.stale_copy_offsets;
  if (position.offset_bytes < geometry.zone_size_bytes)
    offsets.insert(geometry.get_zone_offset(position.zone) + position.offset_bytes);
  offsets.insert(geometry.get_zone_offset(position.next_zone));
  for (const uint64_t offset_bytes : offsets) {
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await drive.write_durably(offset_bytes, ByteSpan(zeros).first(geometry.write_unit_bytes)));
  }
  co_return Status();
}

}  // namespace twinblock::store
