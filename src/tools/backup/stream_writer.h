// Encodes the ranges of one volume as a backup stream. It never seeks, and its memory does not grow with the
// volume: two buffers of one record, and the compressor.
#pragma once

#include <functional>
#include <memory>

#include "tools/backup/stream_format.h"

struct ZSTD_CCtx_s;

namespace twinblock::backup {

// Consumes all of `bytes`, or fails.
using ByteSink = std::function<Status(ByteSpan bytes)>;

// Ranges follow validate_range(). After any error every later call fails too, so a stream that lacks a range
// never gets its trailer.
class StreamWriter {
 public:
  // Writes the preamble and `header`.
  static Result<StreamWriter> create(ByteSink sink, const pb::BackupHeader& header);

  // `data` may have any number of blocks. Those that are zero take no space.
  Status write_data(uint64_t offset_bytes, ByteSpan data);
  Status write_zeros(uint64_t offset_bytes, uint64_t size_bytes);
  // Writes the trailer, without which a reader refuses the stream.
  Status finish();

 private:
  using Compressor = std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)>;

  StreamWriter(ByteSink sink, Compressor compressor, uint64_t volume_bytes, uint64_t preamble_checksum);

  void check_range(uint64_t offset_bytes, uint64_t size_bytes);
  // `data` is empty for zeros, and otherwise one block.
  void append_range(uint64_t offset_bytes, uint64_t size_bytes, ByteSpan data);
  void flush_pending_range();
  void write_record(RecordHeader record, ByteSpan payload);

  ByteSink sink_;
  Compressor compressor_;
  uint64_t volume_bytes_;
  uint64_t previous_checksum_;
  uint64_t record_count_ = 0;
  uint64_t total_size_bytes_ = 0;
  // The range that the next one may extend. It is zeros if pending_data_ is empty.
  uint64_t pending_start_bytes_ = 0;
  uint64_t pending_end_bytes_ = 0;
  Buffer pending_data_;
  Buffer compressed_data_;
  Status failure_;
};

}  // namespace twinblock::backup
