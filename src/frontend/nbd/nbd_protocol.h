// The NBD wire format: fixed newstyle negotiation, and simple and structured replies. Integers are
// big-endian.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstdint>

namespace twinblock::nbd {

using boost::endian::big_uint16_t;
using boost::endian::big_uint32_t;
using boost::endian::big_uint64_t;

constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
constexpr uint64_t kOptionMagic = 0x49484156454f5054;
constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kReplyMagic = 0x67446698;
constexpr uint32_t kChunkMagic = 0x668e33ef;

enum HandshakeFlag : uint16_t { kFixedNewstyle = 1, kNoZeroes = 2 };

enum Option : uint32_t {
  kOptionExportName = 1,
  kOptionAbort = 2,
  kOptionList = 3,
  kOptionInfo = 6,
  kOptionGo = 7,
  kOptionStructuredReply = 8,
  kOptionListMetaContext = 9,
  kOptionSetMetaContext = 10,
};

enum OptionReplyType : uint32_t {
  kReplyAck = 1,
  kReplyServer = 2,
  kReplyInfo = 3,
  kReplyMetaContext = 4,
  kReplyUnsupported = 0x80000001,
  kReplyInvalid = 0x80000003,
  kReplyUnknownExport = 0x80000006,
};

enum InfoType : uint16_t { kInfoExport = 0, kInfoBlockSize = 3 };

enum TransmissionFlag : uint16_t {
  kHasFlags = 1 << 0,
  kReadOnly = 1 << 1,
  kSendFlush = 1 << 2,
  kSendFua = 1 << 3,
  kSendTrim = 1 << 5,
  kSendWriteZeroes = 1 << 6,
  kCanMultiConnect = 1 << 8,
  kSendFastZero = 1 << 11,
};

enum Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7
};

enum CommandFlag : uint16_t {
  kFlagFua = 1 << 0,
  kFlagNoHole = 1 << 1,
  kFlagOneExtent = 1 << 3,
  kFlagFastZero = 1 << 4
};

enum Error : uint32_t {
  kSuccess = 0,
  kNotPermitted = 1,
  kIoError = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kNotSupported = 95
};

struct Greeting {
  big_uint64_t magic = kGreetingMagic;
  big_uint64_t option_magic = kOptionMagic;
  big_uint16_t flags = kFixedNewstyle | kNoZeroes;
};

struct OptionHeader {
  big_uint64_t magic = kOptionMagic;
  big_uint32_t option;
  big_uint32_t size_bytes;
};

struct OptionReplyHeader {
  big_uint64_t magic = kOptionReplyMagic;
  big_uint32_t option;
  big_uint32_t type;
  big_uint32_t size_bytes;
};

struct ExportDetails {
  big_uint64_t size_bytes;
  big_uint16_t flags;
};
// Follows ExportDetails in the reply to kOptionExportName, unless the client set kNoZeroes.
constexpr size_t kExportNamePaddingBytes = 124;

struct ExportInfo {
  big_uint16_t type = kInfoExport;
  ExportDetails details;
};

struct BlockSizeInfo {
  big_uint16_t type = kInfoBlockSize;
  big_uint32_t minimum_bytes;
  big_uint32_t preferred_bytes;
  big_uint32_t maximum_bytes;
};

struct Request {
  big_uint32_t magic = kRequestMagic;
  big_uint16_t flags;
  big_uint16_t command;
  big_uint64_t cookie;
  big_uint64_t offset_bytes;
  big_uint32_t size_bytes;
};
static_assert(sizeof(Request) == 28);

struct Reply {
  big_uint32_t magic = kReplyMagic;
  big_uint32_t error;
  big_uint64_t cookie;
};
static_assert(sizeof(Reply) == 16);

enum ChunkType : uint16_t { kChunkNone = 0, kChunkData = 1, kChunkBlockStatus = 5, kChunkError = 0x8001 };

struct ChunkHeader {
  big_uint32_t magic = kChunkMagic;
  big_uint16_t flags = 1;  // The last chunk of its reply.
  big_uint16_t type;
  big_uint64_t cookie;
  big_uint32_t size_bytes;
};
static_assert(sizeof(ChunkHeader) == 20);

struct ChunkError {
  big_uint32_t error;
  big_uint16_t message_length = 0;
};

// This server's id for "base:allocation", its only metadata context.
constexpr uint32_t kAllocationContextId = 0;

enum ExtentState : uint32_t { kExtentData = 0, kExtentZeroHole = 3 };

struct Extent {
  big_uint32_t size_bytes;
  big_uint32_t state;
};

}  // namespace twinblock::nbd
