#include "tools/history/history_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "base/bytes.h"
#include "base/quoted_text.h"

namespace twinblock::history {
namespace {

constexpr std::array<char, 8> kMagic = {'T', 'W', 'B', 'H', 'I', 'S', 'T', '\n'};
constexpr uint32_t kFormatVersion = 2;
constexpr size_t kMaxHostCount = 1 << 16;
constexpr size_t kChunkSizeBytes = 4 << 20;

enum class RecordType : uint64_t { kUnused, kHeader, kOperation, kAttach, kFence };

struct FileHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t format_version = kFormatVersion;
  ClockKind clock = ClockKind::kMonotonic;
  std::array<char, 40> boot_id{};  // In version 1, empty for the real-time clock.
};

struct AttachmentRecord {
  uint64_t volume_id = 0;
  uint64_t attachment_id = 0;
  int64_t invoke_ns = 0;
  int64_t response_ns = 0;
  AccessMode mode = AccessMode::kShared;
  std::array<char, 87> node{};
};

struct Record {
  RecordType type = RecordType::kUnused;
  alignas(8) std::array<std::byte, 120> payload{};
};
static_assert(sizeof(Record) == 128);

template <typename Event>
AttachmentRecord encode_event(const Event& event, AccessMode mode) {
  AttachmentRecord record{event.volume_id, event.attachment_id, event.invoke_ns, event.response_ns, mode};
  event.node.copy(record.node.data(), record.node.size());
  return record;
}

class FileRecorder final : public Recorder {
 public:
  FileRecorder(std::string path, int file_descriptor, ClockKind clock)
      : path_(std::move(path)), file_descriptor_(file_descriptor), clock_(clock) {
    FileHeader header{.clock = clock};
    std::ifstream("/proc/sys/kernel/random/boot_id").getline(header.boot_id.data(), header.boot_id.size());
    append_record(RecordType::kHeader, header);
  }

  ~FileRecorder() override {
    for (Record* chunk : chunks_) munmap(chunk, kChunkSizeBytes);
    // A failure only leaves unused records at the end.
    std::ignore = ftruncate(file_descriptor_, static_cast<off_t>(record_count_ * sizeof(Record)));
    close(file_descriptor_);
  }

  int64_t get_time_ns() override {
    return clock_ == ClockKind::kMonotonic ? std::chrono::steady_clock::now().time_since_epoch().count()
                                           : std::chrono::system_clock::now().time_since_epoch().count();
  }
  Operation& add_operation(const Operation& operation) override {
    return append_record(RecordType::kOperation, operation);
  }
  void add_attach(const AttachEvent& event) override {
    append_record(RecordType::kAttach, encode_event(event, event.mode));
  }
  void add_fence(const FenceEvent& event) override {
    TWINBLOCK_CHECK(event.end_ns == kNever);
    append_record(RecordType::kFence, encode_event(event, {}));
  }

 private:
  static constexpr size_t kChunkRecordCount = kChunkSizeBytes / sizeof(Record);

  template <typename Payload>
  Payload& append_record(RecordType type, const Payload& payload) {
    static_assert(sizeof(Payload) <= sizeof(Record::payload));
    if (record_count_ % kChunkRecordCount == 0) map_next_chunk();
    Record& record = chunks_.back()[record_count_++ % kChunkRecordCount];
    auto* stored = new (record.payload.data()) Payload(payload);
    std::atomic_signal_fence(std::memory_order_release);
    record.type = type;
    return *stored;
  }

  void map_next_chunk() {
    const auto offset_bytes = static_cast<off_t>(chunks_.size() * kChunkSizeBytes);
    int error_number = posix_fallocate(file_descriptor_, offset_bytes, kChunkSizeBytes);
    void* chunk =
        mmap(nullptr, kChunkSizeBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_descriptor_, offset_bytes);
    if (chunk == MAP_FAILED) error_number = errno;
    if (error_number != 0) {
      spdlog::critical("{}", make_system_error(error_number, "extend history file " + path_));
      std::abort();
    }
    chunks_.push_back(static_cast<Record*>(chunk));
  }

  std::string path_;
  int file_descriptor_;
  ClockKind clock_;
  std::vector<Record*> chunks_;
  size_t record_count_ = 0;
};

bool is_valid_operation(const Operation& operation) {
  return operation.kind <= OperationKind::kCompareAndWrite && operation.outcome <= Outcome::kFenced &&
         operation.sector_mask != 0 && operation.invoke_ns >= 0 && operation.response_ns >= 0 &&
         (operation.outcome != Outcome::kMiscompare || operation.kind == OperationKind::kCompareAndWrite);
}

bool decode_record(const Record& record, History& history) {
  if (record.type == RecordType::kOperation) {
    return is_valid_operation(history.operations.emplace_back(load_object<Operation>(record.payload)));
  }
  const auto event = load_object<AttachmentRecord>(record.payload);
  const std::string node(event.node.data(), strnlen(event.node.data(), event.node.size()));
  if (record.type == RecordType::kAttach) {
    history.attaches.push_back(
        {event.volume_id, event.attachment_id, node, event.mode, event.invoke_ns, event.response_ns});
  } else if (record.type == RecordType::kFence) {
    history.fences.push_back(
        {event.volume_id, event.attachment_id, node, event.invoke_ns, event.response_ns});
  }
  return record.type == RecordType::kAttach || record.type == RecordType::kFence ||
         record.type == RecordType::kUnused;
}

Result<FileHeader> read_history_file(const std::string& path, History& history) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return make_system_error(errno, "open " + path);
  Record record;
  const auto read_record = [&] {
    return !file.read(reinterpret_cast<char*>(&record), sizeof(record)).fail();
  };
  if (!read_record() || load_object<FileHeader>(record.payload).magic != kMagic) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a history file", path);
  }
  const auto header = load_object<FileHeader>(record.payload);
  if (header.format_version == 0 || header.format_version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has format version {}; expected 1 to {}", path,
                      header.format_version, kFormatVersion);
  }
  for (size_t index = 1; read_record(); ++index) {
    if (!decode_record(record, history)) {
      return make_error(ErrorCode::kDataLoss, "record {} of {} is invalid", index, path);
    }
  }
  if (file.gcount() != 0 || file.bad()) return make_error(ErrorCode::kDataLoss, "{} is truncated", path);
  return header;
}

template <typename Event>
void assign_host(std::vector<Event>& events, size_t first_index, HostIndex host) {
  for (Event& event : std::span(events).subspan(first_index)) event.host = host;
}

template <typename Event>
void subtract_offsets(std::vector<Event>& events, const std::map<HostIndex, int64_t>& offsets_ns) {
  for (Event& event : events) {
    const auto offset = offsets_ns.find(event.host);
    if (offset == offsets_ns.end()) continue;
    event.invoke_ns -= offset->second;
    if (event.response_ns != kNever) event.response_ns -= offset->second;
  }
}

}  // namespace

Result<std::unique_ptr<Recorder>> create_history_file(const std::string& path, ClockKind clock) {
  const int file_descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  if (file_descriptor < 0) return make_system_error(errno, "create " + path);
  return std::make_unique<FileRecorder>(path, file_descriptor, clock);
}

Result<History> read_history_files(std::span<const std::string> paths,
                                   const std::map<std::string, int64_t>& clock_offsets_ns) {
  for (const auto& [path, offset_ns] : clock_offsets_ns) {
    if (std::ranges::count(paths, path) == 0)
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has a clock offset, but is not among the history files", quote_text(path));
  }
  History history;
  std::optional<FileHeader> first_header;
  std::map<std::string, HostIndex> hosts;
  std::map<HostIndex, int64_t> host_offsets_ns;
  for (const std::string& path : paths) {
    const std::array first_indexes = {history.operations.size(), history.attaches.size(),
                                      history.fences.size()};
    const Result<FileHeader> header = read_history_file(path, history);
    if (!header.is_ok()) return header.get_status();
    if (!first_header) first_header = *header;
    if (header->clock != first_header->clock ||
        (header->clock == ClockKind::kMonotonic && header->boot_id != first_header->boot_id)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} and {} were recorded on different clocks; use --clock realtime on every machine",
                        paths.front(), path);
    }
    const std::string host_key =
        header->boot_id.front() == 0 ? path : std::string(header->boot_id.begin(), header->boot_id.end());
    const HostIndex host = hosts.emplace(host_key, static_cast<HostIndex>(hosts.size())).first->second;
    if (hosts.size() > kMaxHostCount)
      return make_error(ErrorCode::kInvalidArgument, "the files are from more than {} hosts", kMaxHostCount);
    assign_host(history.operations, first_indexes[0], host);
    assign_host(history.attaches, first_indexes[1], host);
    assign_host(history.fences, first_indexes[2], host);
    const auto offset = clock_offsets_ns.find(path);
    if (offset != clock_offsets_ns.end() &&
        host_offsets_ns.emplace(host, offset->second).first->second != offset->second)
      return make_error(ErrorCode::kInvalidArgument, "the host of {} has two different clock offsets", path);
  }
  subtract_offsets(history.operations, host_offsets_ns);
  subtract_offsets(history.attaches, host_offsets_ns);
  subtract_offsets(history.fences, host_offsets_ns);
  return history;
}

}  // namespace twinblock::history
