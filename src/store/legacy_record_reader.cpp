// The log records of versions 1 and 2, which hold their data, and the watermark of version 2.
#include "base/checksum.h"
#include "store/record_reader.h"

namespace twinblock::store {
namespace {

constexpr uint64_t kWatermarkOffset = 4 * kBlockSize;

// Names the last record on which a reply may have depended.
struct LogWatermark {
  uint64_t record_sequence = 0;
  uint64_t commit_sequence = 0;
};

constexpr uint64_t get_metadata_size(const Geometry& geometry, uint64_t entry_count) {
  return round_up(sizeof(RecordHeader) + entry_count * sizeof(LogEntry), geometry.write_unit_bytes);
}

// Also the size of a record without a copy.
constexpr uint64_t get_copy_offset(const Geometry& geometry, const RecordHeader& header) {
  return std::max<uint64_t>(header.head_size_bytes, get_metadata_size(geometry, header.entry_count)) +
         uint64_t{header.data_block_count} * kBlockSize;
}

constexpr uint64_t get_legacy_record_size(const Geometry& geometry, const RecordHeader& header) {
  return get_copy_offset(geometry, header) +
         header.has_copy * get_metadata_size(geometry, header.entry_count);
}

uint32_t compute_record_checksum(const RecordHeader& header, std::span<const LogEntry> entries) {
  return compute_crc32c(std::as_bytes(entries),
                        compute_crc32c(get_object_bytes(header).subspan(sizeof(header.checksum))));
}

// Writes the header and the entries around the data blocks that `record` holds after its head.
void encode_record(const Geometry& geometry, RecordHeader header, std::span<const LogEntry> entries,
                   Buffer& record) {
  const size_t data_end = record.size();
  header.entry_count = entries.size();
  header.data_block_count = (data_end - header.head_size_bytes) / kBlockSize;
  const ByteSpan entry_bytes = std::as_bytes(entries);
  header.checksum = compute_record_checksum(header, entries);

  record.resize(get_legacy_record_size(geometry, header));
  const size_t head_size = std::min(entry_bytes.size(), header.head_size_bytes - sizeof(header));
  std::byte* end = std::ranges::copy(get_object_bytes(header), record.data()).out;
  end = std::ranges::copy(entry_bytes.first(head_size), end).out;
  std::fill(end, record.data() + header.head_size_bytes, std::byte{});
  end = std::ranges::copy(entry_bytes.subspan(head_size), record.data() + data_end).out;
  std::fill(end, record.end(), std::byte{});
  if (header.has_copy == 0) return;
  header.salt = get_copy_salt(header.salt);
  header.checksum = compute_record_checksum(header, entries);
  end = std::ranges::copy(get_object_bytes(header), record.data() + get_copy_offset(geometry, header)).out;
  std::ranges::copy(entry_bytes, end);
}

// `bytes` start with the record, and the copy of its header and entries that is decoded is at
// `header_offset`.
std::optional<LogRecord> decode_metadata(const Geometry& geometry, uint64_t salt, ByteSpan bytes,
                                         size_t header_offset) {
  if (bytes.size() < header_offset + geometry.write_unit_bytes) return std::nullopt;
  const bool is_copy = header_offset != 0;
  const auto header = load_object<RecordHeader>(bytes.subspan(header_offset));
  const uint64_t size_bytes = get_legacy_record_size(geometry, header);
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

std::optional<uint64_t> find_later_record(const Superblock& superblock, ByteSpan zone_bytes,
                                          uint64_t record_sequence) {
  const Geometry& geometry = superblock.geometry;
  for (size_t offset = 0; offset < zone_bytes.size(); offset += geometry.write_unit_bytes) {
    for (const uint64_t salt : {superblock.salt, get_summary_salt(superblock.salt)}) {
      const auto record = decode_metadata(geometry, salt, zone_bytes.subspan(offset), 0);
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

class LegacyRecordReader final : public RecordReader {
 public:
  using RecordReader::RecordReader;

  Task<Result<std::optional<LogRecord>>> read_record(LogPosition position) override {
    auto record = co_await read_copy(position, false);
    if (record.is_ok() && !record->has_value()) record = co_await read_copy(position, true);
    co_return record;
  }

  Task<Result<bool>> inspect_log_end(LogPosition position) override {
    watermark_ = co_await read_watermark();
    bool may_have_record = false;
    std::vector<uint32_t> zones{position.next_zone, position.zone};
    for (size_t index = 0; index < zones.size(); ++index) {
      const uint32_t zone = zones[index];
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(zone));
      if (index < 2)
        may_have_record |=
            !list_header_copies(index * position.offset_bytes, position.record_sequence).empty();
      if (zone == position.zone)
        may_have_record |= has_header(position.offset_bytes, position.record_sequence);
      if (index == 0 && has_header(0, position.record_sequence)) {
        may_have_record = true;
        // The successor of a record that fills its zone is in the zone that its header names.
        const uint32_t named_zone = load_object<RecordHeader>(zone_bytes_).next_zone;
        if (geometry_.is_valid_zone(named_zone)) zones.push_back(named_zone);
      }
      if (const auto successor = find_later_record(superblock_, zone_bytes_, position.record_sequence)) {
        co_return make_gap_error(position.record_sequence, *successor);
      }
    }
    may_have_record |= watermark_ && watermark_->commit_sequence > position.commit_sequence;
    co_return may_have_record && !is_commit_incomplete(position.record_sequence);
  }

  // A power loss cannot damage the watermark, so its absence does not make a damaged commit an interrupted
  // one.
  bool detects_interrupted_commits() const override {
    return superblock_.format_version == kWatermarkFormatVersion;
  }

  bool is_commit_incomplete(uint64_t record_sequence) const override {
    return watermark_ && record_sequence > watermark_->record_sequence;
  }

  Task<Status> rewrite_entries(const LogRecord& last) override {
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

 private:
  Task<std::optional<LogWatermark>> read_watermark() {
    Buffer block(kBlockSize);
    const MutableByteSpan bytes = MutableByteSpan(block).first(geometry_.write_unit_bytes);
    if (superblock_.format_version != kWatermarkFormatVersion ||
        !(co_await drive_.read_uncached(kWatermarkOffset, bytes)).is_ok())
      co_return std::nullopt;
    const uint32_t checksum =
        compute_crc32c(bytes.first(sizeof(LogWatermark)), compute_crc32c(get_object_bytes(superblock_.salt)));
    if (load_object<uint32_t>(bytes.subspan(sizeof(LogWatermark))) != (checksum | 1)) co_return std::nullopt;
    co_return load_object<LogWatermark>(bytes);
  }

  std::optional<LogRecord> decode_summary(uint64_t /*offset_bytes*/, ByteSpan bytes) const override {
    return decode_metadata(geometry_, get_summary_salt(superblock_.salt), bytes, 0);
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

  Task<Result<std::optional<LogRecord>>> read_copy(LogPosition position, bool is_copy) {
    for (const bool is_next_zone : {false, true}) {
      const uint32_t offset_bytes = is_next_zone ? 0 : position.offset_bytes;
      if (offset_bytes == geometry_.zone_size_bytes) continue;
      if (is_next_zone && !is_copy) {
        if (std::optional<LogRecord> summary = co_await read_summary(position)) co_return std::move(summary);
      }
      TWINBLOCK_CO_RETURN_IF_ERROR(co_await load_zone(is_next_zone ? position.next_zone : position.zone));
      auto record = find_loaded_record(offset_bytes, position.record_sequence, is_copy);
      if (!record) continue;
      record->zone = loaded_zone_;
      record->offset_bytes = offset_bytes;
      record->is_degraded =
          is_copy || (record->header.has_copy != 0 &&
                      !decode_loaded_record(offset_bytes, get_copy_offset(geometry_, record->header)));
      co_return std::move(record);
    }
    co_return std::optional<LogRecord>();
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

  std::optional<LogWatermark> watermark_;
};

}  // namespace

std::unique_ptr<RecordReader> create_legacy_record_reader(Drive& drive, const Superblock& superblock) {
  return std::make_unique<LegacyRecordReader>(drive, superblock);
}

}  // namespace twinblock::store
