// The structures of a backup stream, little-endian. docs/internals/backup-format.md describes them.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/status.h"
#include "tools/backup/stream_header.pb.h"

namespace twinblock::backup {

constexpr uint32_t kStreamVersion = 1;
constexpr uint32_t kMaxHeaderBytes = 1 << 20;
constexpr uint32_t kMaxRecordDataBytes = 1 << 20;

struct Preamble {
  static constexpr std::array<char, 16> kMagic{"twinblock image"};

  std::array<char, 16> magic = kMagic;
  uint32_t version = kStreamVersion;
  uint32_t header_bytes = 0;
  uint64_t header_checksum = 0;
  uint64_t checksum = 0;
};
static_assert(sizeof(Preamble) == 40);

enum class RecordKind : uint32_t { kZeros = 1, kRawData, kCompressedData, kTrailer };

struct RecordHeader {
  RecordKind kind{};
  uint32_t payload_bytes = 0;
  uint64_t offset_bytes = 0;  // In the trailer: the number of records before it.
  uint64_t size_bytes = 0;    // In the trailer: the sum of their sizes.
  uint64_t payload_checksum = 0;
  uint64_t checksum = 0;
};
static_assert(sizeof(RecordHeader) == 40);

uint64_t compute_payload_checksum(ByteSpan payload);
uint64_t compute_preamble_checksum(const Preamble& preamble);
// It covers the checksum of the previous record, or of the preamble, so a record is valid only at its own
// index in its own stream.
uint64_t compute_record_checksum(const RecordHeader& record, uint64_t record_index,
                                 uint64_t previous_checksum);

// Fails with kInvalidArgument. The manager checks the settings when an import creates the volume.
Status validate_header(const pb::BackupHeader& header);
// A range has whole blocks, starts at or after `previous_end_bytes`, and ends inside the volume.
Status validate_range(uint64_t offset_bytes, uint64_t size_bytes, uint64_t previous_end_bytes,
                      uint64_t volume_bytes);

}  // namespace twinblock::backup
