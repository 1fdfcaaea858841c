#pragma once

#include "base/bytes.h"
#include "client/io/addition.h"
#include "client/io/write_options.h"

namespace twinblock {

enum class IoKind : uint8_t { kRead, kBlockStatus, kWrite, kWriteZeroes, kCompareAndWrite, kFetchAndAdd };

// One application request. See Attachment for the limits, and for how long the buffers must stay valid.
struct IoRequest {
  IoKind kind = IoKind::kRead;
  uint64_t offset_bytes = 0;
  uint64_t size_bytes = 0;
  ByteSpan data;           // kWrite and kCompareAndWrite.
  ByteSpan expected;       // kCompareAndWrite.
  MutableByteSpan output;  // kRead. Optional for kCompareAndWrite, which fills it after a miscompare.
  WriteOptions options;
  Addition* addition = nullptr;  // kFetchAndAdd.

  bool is_write() const { return kind != IoKind::kRead && kind != IoKind::kBlockStatus; }
  uint64_t get_transfer_bytes() const {
    return kind == IoKind::kWriteZeroes || kind == IoKind::kBlockStatus ? 0 : size_bytes;
  }
};

}  // namespace twinblock
