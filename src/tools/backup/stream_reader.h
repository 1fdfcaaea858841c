// Decodes a backup stream from an untrusted source. It returns only ranges that it has checked, never seeks,
// and its memory does not depend on the input: two buffers of one record, the header and the decompressor.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "tools/backup/stream_format.h"

struct ZSTD_DCtx_s;

namespace twinblock::backup {

// Fills a prefix of `buffer`, as read() does, and returns its size. That is 0 only at the end of the input.
using ByteSource = std::function<Result<size_t>(MutableByteSpan buffer)>;

struct StreamRange {
  uint64_t offset_bytes = 0;
  uint64_t size_bytes = 0;
  ByteSpan data;  // Empty for zeros. Valid until the next call of the reader.
};

// A truncated or corrupt stream fails with kDataLoss, and every later call repeats the error.
class StreamReader {
 public:
  // Reads the header. Fails with kInvalidArgument if the input is no backup stream, or kUnsupportedVersion.
  static Result<StreamReader> open(ByteSource source);

  const pb::BackupHeader& get_header() const { return header_; }
  // Returns the ranges in ascending order, and then nothing. Only that proves that the stream is complete.
  Result<std::optional<StreamRange>> read_range();

 private:
  explicit StreamReader(ByteSource source);

  // Returns less than buffer.size() only at the end of the input.
  Result<size_t> read_available(MutableByteSpan buffer);
  Status read_exactly(MutableByteSpan buffer, std::string_view part_name);
  Status read_header();
  Result<std::optional<StreamRange>> read_record();
  Result<ByteSpan> read_payload(const RecordHeader& record);
  Status check_trailer(const RecordHeader& trailer);
  Status make_corruption_error(std::string_view cause) const;

  ByteSource source_;
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> decompressor_;
  pb::BackupHeader header_;
  uint64_t position_bytes_ = 0;  // In the stream, as is the next one.
  uint64_t record_position_bytes_ = 0;
  uint64_t previous_checksum_ = 0;
  uint64_t previous_end_bytes_ = 0;
  uint64_t record_count_ = 0;
  uint64_t total_size_bytes_ = 0;
  bool is_complete_ = false;
  Buffer payload_{kMaxRecordDataBytes};
  Buffer decompressed_data_{kMaxRecordDataBytes};
  Status failure_;
};

}  // namespace twinblock::backup
