#include "tools/backup/stream_reader.h"

#include <zstd.h>

namespace twinblock::backup {
namespace {

bool has_valid_sizes(const RecordHeader& record) {
  switch (record.kind) {
    case RecordKind::kZeros:
    case RecordKind::kTrailer:
      return record.payload_bytes == 0;
    case RecordKind::kRawData:
      return record.size_bytes <= kMaxRecordDataBytes && record.payload_bytes == record.size_bytes;
    case RecordKind::kCompressedData:
      return record.size_bytes <= kMaxRecordDataBytes && record.payload_bytes < record.size_bytes;
  }
  return false;
}

Status make_header_error(std::string_view cause) {
  return make_error(ErrorCode::kDataLoss, "the header of the backup stream is corrupt: {}", cause);
}

}  // namespace

StreamReader::StreamReader(ByteSource source)
    : source_(std::move(source)), decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {}

Result<StreamReader> StreamReader::open(ByteSource source) {
  StreamReader reader(std::move(source));
  if (reader.decompressor_ == nullptr) return make_system_error(ENOMEM, "cannot create a zstd decompressor");
  TWINBLOCK_RETURN_IF_ERROR(reader.read_header());
  return reader;
}

Result<size_t> StreamReader::read_available(MutableByteSpan buffer) {
  size_t filled_bytes = 0;
  while (filled_bytes < buffer.size()) {
    Result<size_t> size_bytes = source_(buffer.subspan(filled_bytes));
    if (!size_bytes.is_ok()) return size_bytes;
    if (*size_bytes == 0) break;
    filled_bytes += *size_bytes;
  }
  position_bytes_ += filled_bytes;
  return filled_bytes;
}

Status StreamReader::read_exactly(MutableByteSpan buffer, std::string_view part_name) {
  const Result<size_t> size_bytes = read_available(buffer);
  if (!size_bytes.is_ok() || *size_bytes == buffer.size()) return size_bytes.get_status();
  return make_error(ErrorCode::kDataLoss,
                    "the backup stream is truncated: it ends after {} bytes and {} records, without {}",
                    position_bytes_, record_count_, part_name);
}

Status StreamReader::read_header() {
  std::array<std::byte, sizeof(Preamble)> bytes{};
  const Result<size_t> magic_bytes = read_available(std::span(bytes).first(sizeof(Preamble::magic)));
  if (!magic_bytes.is_ok()) return magic_bytes.get_status();
  if (!std::ranges::equal(std::span(bytes).first(*magic_bytes),
                          get_object_bytes(Preamble::kMagic).first(*magic_bytes)))
    return {ErrorCode::kInvalidArgument, "the input is not a Twinblock backup stream"};
  TWINBLOCK_RETURN_IF_ERROR(read_exactly(std::span(bytes).subspan(*magic_bytes), "a complete header"));
  const auto preamble = load_object<Preamble>(bytes);
  // Every version has this preamble, so a flipped bit is not reported as a later version.
  if (preamble.checksum != compute_preamble_checksum(preamble))
    return make_header_error("its preamble does not match its checksum");
  if (preamble.version != kStreamVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "backup stream version {} is not supported (expected {})", preamble.version,
                      kStreamVersion);
  }
  if (preamble.header_bytes > kMaxHeaderBytes)
    return make_header_error(
        fmt::format("it has {} bytes; the maximum is {}", preamble.header_bytes, kMaxHeaderBytes));
  Buffer encoded_header(preamble.header_bytes);
  TWINBLOCK_RETURN_IF_ERROR(read_exactly(encoded_header, "a complete header"));
  if (preamble.header_checksum != compute_payload_checksum(encoded_header))
    return make_header_error("it does not match its checksum");
  if (!header_.ParseFromArray(encoded_header.data(), static_cast<int>(encoded_header.size())))
    return make_header_error("it is not a BackupHeader");
  if (const Status status = validate_header(header_); !status.is_ok())
    return make_header_error(status.get_message());
  previous_checksum_ = preamble.checksum;
  return {};
}

Result<std::optional<StreamRange>> StreamReader::read_range() {
  if (!failure_.is_ok()) return failure_;
  if (is_complete_) return std::optional<StreamRange>();
  Result<std::optional<StreamRange>> range = read_record();
  failure_ = range.get_status();
  return range;
}

Result<std::optional<StreamRange>> StreamReader::read_record() {
  record_position_bytes_ = position_bytes_;
  std::array<std::byte, sizeof(RecordHeader)> bytes{};
  TWINBLOCK_RETURN_IF_ERROR(read_exactly(bytes, "its trailer"));
  const auto record = load_object<RecordHeader>(bytes);
  if (record.checksum != compute_record_checksum(record, record_count_, previous_checksum_))
    return make_corruption_error("its header is damaged, or belongs to another position or stream");
  if (!has_valid_sizes(record)) {
    return make_corruption_error(fmt::format("kind {} is invalid with size_bytes {} and payload_bytes {}",
                                             static_cast<uint32_t>(record.kind), record.size_bytes,
                                             record.payload_bytes));
  }
  if (record.kind == RecordKind::kTrailer) {
    TWINBLOCK_RETURN_IF_ERROR(check_trailer(record));
    is_complete_ = true;
    return std::optional<StreamRange>();
  }
  const Status status =
      validate_range(record.offset_bytes, record.size_bytes, previous_end_bytes_, header_.size_bytes());
  if (!status.is_ok()) return make_corruption_error(status.get_message());
  const Result<ByteSpan> data = read_payload(record);
  if (!data.is_ok()) return data.get_status();
  previous_checksum_ = record.checksum;
  previous_end_bytes_ = record.offset_bytes + record.size_bytes;
  total_size_bytes_ += record.size_bytes;
  ++record_count_;
  return std::optional(StreamRange{record.offset_bytes, record.size_bytes, *data});
}

Result<ByteSpan> StreamReader::read_payload(const RecordHeader& record) {
  const MutableByteSpan payload = MutableByteSpan(payload_).first(record.payload_bytes);
  TWINBLOCK_RETURN_IF_ERROR(read_exactly(payload, "all data of the next one"));
  const auto make_data_error = [&](std::string_view predicate) {
    return make_corruption_error(
        fmt::format("its data for volume offset {} {}", record.offset_bytes, predicate));
  };
  if (record.payload_checksum != compute_payload_checksum(payload))
    return make_data_error("does not match its checksum");
  if (record.kind != RecordKind::kCompressedData) return ByteSpan(payload);
  // This call allocates no window, whatever size the frame declares.
  const size_t result = ZSTD_decompressDCtx(decompressor_.get(), decompressed_data_.data(), record.size_bytes,
                                            payload.data(), payload.size());
  if (ZSTD_isError(result) != 0)
    return make_data_error(fmt::format("cannot be decompressed: {}", ZSTD_getErrorName(result)));
  if (result != record.size_bytes)
    return make_data_error(fmt::format("has {} bytes; expected {}", result, record.size_bytes));
  return ByteSpan(decompressed_data_).first(result);
}

Status StreamReader::check_trailer(const RecordHeader& trailer) {
  if (trailer.offset_bytes != record_count_ || trailer.size_bytes != total_size_bytes_) {
    return make_corruption_error(
        fmt::format("the trailer counts {} records with {} bytes; expected {} with {}", trailer.offset_bytes,
                    trailer.size_bytes, record_count_, total_size_bytes_));
  }
  std::array<std::byte, 1> next_byte{};
  const Result<size_t> size_bytes = read_available(next_byte);
  if (!size_bytes.is_ok() || *size_bytes == 0) return size_bytes.get_status();
  return make_corruption_error("the input continues after the trailer");
}

Status StreamReader::make_corruption_error(std::string_view cause) const {
  return make_error(ErrorCode::kDataLoss, "record {} at byte {} of the backup stream is corrupt: {}",
                    record_count_, record_position_bytes_, cause);
}

}  // namespace twinblock::backup
