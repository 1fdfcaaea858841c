#pragma once

#include <memory>

#include "frontend/export_request.h"
#include "frontend/ublk/ublk_ring.h"
#include "io/task_scope.h"

namespace twinblock {

// Serves the single hardware queue of a ublk device. It has a ring of its own, which the event loop polls, so
// a request reaches the client library without leaving the thread.
class UblkQueue final : private ExportSession::Transport {
 public:
  static constexpr uint16_t kDepth = 128;
  static constexpr uint32_t kMaxRequestBytes = 512 << 10;

  UblkQueue(UringEnvironment& environment, std::shared_ptr<Export> exported);
  // Unless the device has been deleted, the ring and the buffers remain until exec or exit, because the
  // driver keeps delivering requests to them for as long as this thread exists.
  ~UblkQueue() override;

  // Opens /dev/ublkc<device_index> and fetches a request for each tag.
  Status start(uint32_t device_index);
  // Completes the started requests, except those that wait for the volume's limit. The kernel reissues the
  // others to the next process.
  Task<> drain();
  // Meanwhile, each write that arrives fails with a reservation conflict.
  void set_aborting_writes(bool is_aborting) { is_aborting_writes_ = is_aborting; }
  void mark_device_deleted() { is_device_deleted_ = true; }

 private:
  bool has_delivered_replies() const override { return !ring_.has_unsubmitted_commands(); }
  void check_access() override;
  Task<> poll_requests();
  void start_requests();
  Task<> execute_request(uint16_t tag, ExportRequest bound_request);
  void queue_command(uint32_t opcode, uint16_t tag, int32_t result);
  void submit_commands();
  std::byte* get_buffer(uint16_t tag) const { return buffers_.data() + size_t{tag} * kMaxRequestBytes; }

  UringEnvironment& environment_;
  ExportSession session_;
  UblkRing ring_;
  bool is_device_deleted_ = false;
  bool is_aborting_writes_ = false;
  size_t request_count_ = 0;
  FileDescriptor character_device_;
  MutableByteSpan descriptors_;
  MutableByteSpan buffers_;
  Callback submission_{[this] { submit_commands(); }};
  Timer retry_timer_{submission_};
  TaskScope requests_;
  TaskScope poller_;
};

}  // namespace twinblock
