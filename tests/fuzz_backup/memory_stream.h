// Backup streams in memory, for the unit tests and the fuzzer.
#pragma once

#include "base/check.h"
#include "tools/backup/stream_reader.h"
#include "tools/backup/stream_writer.h"

namespace twinblock::backup {

inline pb::BackupHeader make_test_header(uint64_t size_bytes) {
  pb::BackupHeader header;
  header.set_volume_name("data");
  header.set_volume_uuid(std::string(16, 'v'));
  header.set_size_bytes(size_bytes);
  return header;
}

inline ByteSink make_string_sink(std::string& stream) {
  return [&stream](ByteSpan bytes) {
    stream += to_text(bytes);
    return Status();
  };
}

inline ByteSource make_string_source(std::string_view stream, size_t max_read_bytes = SIZE_MAX) {
  return [stream, max_read_bytes](MutableByteSpan buffer) mutable -> Result<size_t> {
    const size_t size_bytes = std::min({buffer.size(), stream.size(), max_read_bytes});
    std::ranges::copy(to_bytes(stream.substr(0, size_bytes)), buffer.begin());
    stream.remove_prefix(size_bytes);
    return size_bytes;
  };
}

// Gives an edited stream valid checksums, so that the edit reaches the checks behind them.
inline void correct_checksums(std::string& stream) {
  if (stream.size() < sizeof(Preamble)) return;
  const auto store_object = [&](size_t position, const auto& object) {
    stream.replace(position, sizeof(object), to_text(get_object_bytes(object)));
  };
  const auto get_bytes = [&](size_t position, size_t size_bytes) {
    return to_bytes(std::string_view(stream).substr(position, size_bytes));
  };
  auto preamble = load_object<Preamble>(to_bytes(stream));
  preamble.header_checksum = compute_payload_checksum(get_bytes(sizeof(preamble), preamble.header_bytes));
  uint64_t checksum = preamble.checksum = compute_preamble_checksum(preamble);
  store_object(0, preamble);
  size_t position = sizeof(preamble) + preamble.header_bytes;
  for (uint64_t index = 0; position + sizeof(RecordHeader) <= stream.size(); ++index) {
    auto record = load_object<RecordHeader>(get_bytes(position, sizeof(RecordHeader)));
    record.payload_checksum =
        compute_payload_checksum(get_bytes(position + sizeof(record), record.payload_bytes));
    checksum = record.checksum = compute_record_checksum(record, index, checksum);
    store_object(position, record);
    position += sizeof(record) + record.payload_bytes;
  }
}

// Applies the stream to `volume`, which has the size of the header.
inline Status apply_stream(ByteSource source, std::string& volume) {
  Result<StreamReader> reader = StreamReader::open(std::move(source));
  if (!reader.is_ok()) return reader.get_status();
  if (reader->get_header().size_bytes() != volume.size()) return {ErrorCode::kOutOfRange, "the size differs"};
  for (;;) {
    const Result<std::optional<StreamRange>> result = reader->read_range();
    if (!result.is_ok()) return result.get_status();
    const std::optional<StreamRange>& range = *result;
    if (!range) return {};
    TWINBLOCK_CHECK(range->offset_bytes < volume.size() &&
                    range->size_bytes <= volume.size() - range->offset_bytes);
    TWINBLOCK_CHECK(range->data.empty() || range->data.size() == range->size_bytes);
    std::fill_n(&volume[range->offset_bytes], range->size_bytes, '\0');
    std::ranges::copy(to_text(range->data), &volume[range->offset_bytes]);
  }
}

}  // namespace twinblock::backup
