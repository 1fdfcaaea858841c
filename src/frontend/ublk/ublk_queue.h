#pragma once

#include <memory>

#include "frontend/export_request.h"
#include "frontend/ublk/ublk_channel.h"
#include "io/task_scope.h"

namespace twinblock {

// Serves the single hardware queue of a ublk device. It has a ring of its own, which the event loop polls, so
// a request reaches the client library without leaving the thread.
class UblkQueue final : private ExportSession::Transport {
 public:
  UblkQueue(UringEnvironment& environment, std::shared_ptr<Export> exported);
  ~UblkQueue() override;

  Status start(uint32_t device_index);
  // Completes the started requests, except those that wait for the volume's limit. The kernel reissues the
  // others to the next process.
  Task<> drain();
  void mark_device_deleted() { channel_.mark_device_deleted(); }

 private:
  bool has_delivered_replies() const override { return !ring_.has_unsubmitted_commands(); }
  void check_access() override;
  Task<> poll_requests();
  void start_requests();
  void sample_held_requests();
  Task<> execute_request(uint16_t tag, ExportRequest bound_request);
  void submit_commands();

  UringEnvironment& environment_;
  ExportSession session_;
  UblkChannel channel_;
  UblkRing& ring_ = channel_.get_ring();
  size_t request_count_ = 0;
  Callback submission_{[this] { submit_commands(); }};
  Timer retry_timer_{submission_};
  Callback sample_callback_{[this] { sample_held_requests(); }};
  Timer sample_timer_{sample_callback_};
  TaskScope requests_;
  TaskScope poller_;
};

}  // namespace twinblock
