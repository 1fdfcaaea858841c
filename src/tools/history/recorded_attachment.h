#pragma once

#include <map>
#include <memory>

#include "base/latency_histogram.h"
#include "client/control/client_node.h"
#include "tools/history/recorder.h"

namespace twinblock::history {

struct RecordingStatistics {
  uint64_t read_count = 0;  // Successful requests.
  uint64_t write_count = 0;
  uint64_t miscompare_count = 0;
  uint64_t corrupt_sector_count = 0;
  uint64_t attach_count = 0;
  std::map<ErrorCode, uint64_t> error_counts;  // Of IO requests.
  std::map<ErrorCode, uint64_t> attach_error_counts;
  LatencyHistogram latencies;  // Failed requests included.
  Status last_error;
};

// Shared by all the attachments that write to one recorder.
struct Recording {
  Recorder& recorder;
  uint64_t last_write_id = 0;  // Must start far from that of any other recording of the same volumes.
  RecordingStatistics statistics;
  std::function<void(const Operation&)> completion_observer;  // Optional.
};

struct SectorRange {
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;
};

AccessMode convert_mode(pb::AttachmentMode mode);

// An attachment that writes identifiable content, and records each request as one operation per block.
class RecordedAttachment {
 public:
  static Task<Result<std::unique_ptr<RecordedAttachment>>> attach(ClientNode& node, std::string node_name,
                                                                  AttachOptions options,
                                                                  Recording& recording);

  RecordedAttachment(std::unique_ptr<Attachment> attachment, Recording& recording)
      : attachment_(std::move(attachment)), recording_(recording) {}

  Attachment& get_attachment() const { return *attachment_; }
  uint64_t get_block_count() const {
    return attachment_->get_volume_state().volume().size_bytes() / kBlockSize;
  }

  // For a compare-and-write, `value` is the expected content; for a read it receives that of the first block.
  Task<Status> execute_request(OperationKind kind, SectorRange range, BlockValue* value = nullptr);
  Task<Status> detach();
  // In the simulator, some reads then check the block status.
  void enable_sparse_reads(Environment& environment) { sparse_read_environment_ = &environment; }
  uint64_t get_volume_id() const { return attachment_->get_volume_state().volume().volume_id(); }

 private:
  Buffer make_content(SectorRange range, const BlockValue& write_ids) const;
  Task<Status> submit_request(const Operation& request, SectorRange range, Buffer& data);
  void update_statistics(OperationKind kind, const Status& status, Duration latency);

  std::unique_ptr<Attachment> attachment_;
  Recording& recording_;
  Environment* sparse_read_environment_ = nullptr;
  bool is_fenced_status_final_ =
      false;  // C4 holds for an attachment of a ClientNode, not behind a front end.
};

}  // namespace twinblock::history
