#include "tools/backup/stream_writer.h"

#include <zstd.h>
#include <zstd_errors.h>

#include "base/ids.h"
#include "base/zero_bytes.h"

namespace twinblock::backup {
namespace {

constexpr int kCompressionLevel = 1;  // journal/decisions/backup-stream.md

}  // namespace

Result<StreamWriter> StreamWriter::create(ByteSink sink, const pb::BackupHeader& header) {
  TWINBLOCK_RETURN_IF_ERROR(validate_header(header));
  const std::string encoded_header = header.SerializeAsString();
  if (encoded_header.size() > kMaxHeaderBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the header has {} bytes; the maximum is {}",
                      encoded_header.size(), kMaxHeaderBytes);
  }
  Compressor compressor(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (compressor == nullptr) return make_system_error(ENOMEM, "cannot create a zstd compressor");
  ZSTD_CCtx_setParameter(compressor.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  // The checksum of a record covers only its compressed form.
  ZSTD_CCtx_setParameter(compressor.get(), ZSTD_c_checksumFlag, 1);
  Preamble preamble{.header_bytes = static_cast<uint32_t>(encoded_header.size()),
                    .header_checksum = compute_payload_checksum(to_bytes(encoded_header))};
  preamble.checksum = compute_preamble_checksum(preamble);
  TWINBLOCK_RETURN_IF_ERROR(sink(get_object_bytes(preamble)));
  TWINBLOCK_RETURN_IF_ERROR(sink(to_bytes(encoded_header)));
  return StreamWriter(std::move(sink), std::move(compressor), header.size_bytes(), preamble.checksum);
}

StreamWriter::StreamWriter(ByteSink sink, Compressor compressor, uint64_t volume_bytes,
                           uint64_t preamble_checksum)
    : sink_(std::move(sink)),
      compressor_(std::move(compressor)),
      volume_bytes_(volume_bytes),
      previous_checksum_(preamble_checksum),
      compressed_data_(kMaxRecordDataBytes) {
  pending_data_.reserve(kMaxRecordDataBytes);
}

Status StreamWriter::write_data(uint64_t offset_bytes, ByteSpan data) {
  check_range(offset_bytes, data.size());
  for (; failure_.is_ok() && !data.empty(); data = data.subspan(kBlockSize), offset_bytes += kBlockSize) {
    const ByteSpan block = data.first(kBlockSize);
    append_range(offset_bytes, kBlockSize, is_all_zero(block) ? ByteSpan() : block);
  }
  return failure_;
}

Status StreamWriter::write_zeros(uint64_t offset_bytes, uint64_t size_bytes) {
  check_range(offset_bytes, size_bytes);
  if (failure_.is_ok()) append_range(offset_bytes, size_bytes, {});
  return failure_;
}

Status StreamWriter::finish() {
  flush_pending_range();
  write_record({.kind = RecordKind::kTrailer, .offset_bytes = record_count_, .size_bytes = total_size_bytes_},
               {});
  if (!failure_.is_ok()) return failure_;
  failure_ = Status(ErrorCode::kInvalidArgument, "the backup stream is finished");
  return {};
}

void StreamWriter::check_range(uint64_t offset_bytes, uint64_t size_bytes) {
  if (failure_.is_ok())
    failure_ = validate_range(offset_bytes, size_bytes, pending_end_bytes_, volume_bytes_);
}

void StreamWriter::append_range(uint64_t offset_bytes, uint64_t size_bytes, ByteSpan data) {
  if (offset_bytes != pending_end_bytes_ || data.empty() != pending_data_.empty() ||
      pending_data_.size() == kMaxRecordDataBytes) {
    flush_pending_range();
    pending_start_bytes_ = offset_bytes;
  }
  pending_end_bytes_ = offset_bytes + size_bytes;
  pending_data_.append(data);
}

void StreamWriter::flush_pending_range() {
  if (pending_start_bytes_ == pending_end_bytes_ || !failure_.is_ok()) return;
  RecordHeader record{.kind = pending_data_.empty() ? RecordKind::kZeros : RecordKind::kRawData,
                      .offset_bytes = pending_start_bytes_,
                      .size_bytes = pending_end_bytes_ - pending_start_bytes_};
  ByteSpan payload = pending_data_;
  if (!payload.empty()) {
    // The capacity makes it fail if compression gains nothing.
    const size_t result = ZSTD_compress2(compressor_.get(), compressed_data_.data(), payload.size() - 1,
                                         payload.data(), payload.size());
    if (ZSTD_isError(result) == 0) {
      record.kind = RecordKind::kCompressedData;
      payload = ByteSpan(compressed_data_).first(result);
    } else if (ZSTD_getErrorCode(result) != ZSTD_error_dstSize_tooSmall) {
      failure_ = make_error(ErrorCode::kIoError, "cannot compress the data at offset {}: {}",
                            record.offset_bytes, ZSTD_getErrorName(result));
    }
  }
  write_record(record, payload);
  total_size_bytes_ += record.size_bytes;
  pending_start_bytes_ = pending_end_bytes_;
  pending_data_.clear();
}

void StreamWriter::write_record(RecordHeader record, ByteSpan payload) {
  record.payload_bytes = payload.size();
  record.payload_checksum = compute_payload_checksum(payload);
  previous_checksum_ = record.checksum = compute_record_checksum(record, record_count_++, previous_checksum_);
  if (failure_.is_ok()) failure_ = sink_(get_object_bytes(record));
  if (failure_.is_ok() && !payload.empty()) failure_ = sink_(payload);
}

}  // namespace twinblock::backup
