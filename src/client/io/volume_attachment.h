#pragma once

#include "client/control/attachment_control.h"
#include "client/io/io_queue.h"

namespace twinblock {

// The control of an attachment, and its IO path, on the thread of the node or of one queue.
class VolumeAttachment final : public Attachment {
 public:
  VolumeAttachment(NodeServices& node, const AttachOptions& options, const pb::AttachReply& reply)
      : control_(node, options, AttachmentId{reply.attachment_id()},
                 [this] { queue_.admit_waiting_requests(); }),
        queue_(node, control_, options.io_timeout),
        io_timeout_(options.io_timeout) {
    control_.set_initial_state(reply.volume());
  }
  VolumeAttachment(NodeServices& queue, const std::shared_ptr<SharedAttachment>& shared)
      : control_(queue, shared, [this] { queue_.admit_waiting_requests(); }),
        queue_(queue, control_, shared->options.io_timeout),
        io_timeout_(shared->options.io_timeout) {}

  AttachmentControl& get_control() { return control_; }
  void run_tick(TimePoint now) {
    control_.run_tick(now);
    queue_.run_tick();
  }

  AttachmentId get_id() const override { return control_.get_id(); }
  pb::AttachmentMode get_mode() const override { return control_.get_mode(); }
  const pb::VolumeState& get_volume_state() const override { return control_.get_volume_state(); }
  Duration get_io_timeout() const override { return io_timeout_; }
  bool is_fenced() const override { return control_.is_fenced(); }
  bool is_awaiting_fence() const override { return control_.is_awaiting_fence(); }
  bool has_resumed_group() const override { return control_.has_resumed_group(); }
  void set_change_callback(std::function<void()> callback) override {
    control_.set_change_callback(std::move(callback));
  }
  uint32_t get_access_generation() const override { return control_.get_access().generation; }
  bool is_preempted() const override { return !control_.get_access().can_export_write; }
  bool is_excluded_by_preemption() const override {
    return is_preempted() && !control_.get_access().can_write;
  }
  void abort_io() override { control_.abort_io(); }
  void record_refused_request(const Status& error) override {
    control_.get_load_meter().record_failure(error);
  }
  size_t get_rate_limited_count() const override { return control_.get_rate_limited_count(); }
  TimePoint get_running_time(Environment& environment) const override {
    return control_.get_running_time(environment);
  }
  Duration get_hidden_pause() const override { return control_.get_hidden_pause(); }
  TimePoint get_pause_check_time() const override { return control_.get_pause_check_time(); }
  void probe_next_group() override {
    if (!is_fenced()) control_.send_keepalive();
  }
  Task<> probe_all_groups() override {
    if (!is_fenced()) co_await control_.contact_all_groups(kNoDeadline);
  }
  Task<> wait_for_group(GroupId group_id) override { return control_.wait_for_group(group_id); }
  Task<Status> flush() override { return control_.flush(); }
  Task<Status> check_attachment() override { return control_.check_attachment(); }
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) override {
    if (request.action() == pb::RESERVATION_ACTION_REPORT)
      return control_.change_reservation(std::move(request), {});
    // Its caller abandons it by a cancellation or its timeout.
    return control_.change_reservation(std::move(request), [this] { return flush(); });
  }
  Task<Result<pb::Reservation>> change_approved_reservation(pb::ReservationRequest request,
                                                            ReservationApproval approve) override {
    return control_.change_reservation(std::move(request), std::move(approve));
  }
  void begin_detach() override { control_.begin_detach(); }
  Task<Status> detach() override { return control_.detach(); }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    return queue_.run_request(
        {.kind = IoKind::kRead, .offset_bytes = offset_bytes, .size_bytes = data.size(), .output = data});
  }
  Task<Status> write(uint64_t offset_bytes, ByteSpan data, WriteOptions options = {}) override {
    prefetch_object(this, sizeof(*this));
    return queue_.run_request({IoKind::kWrite, offset_bytes, data.size(), data, {}, {}, options});
  }
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, WriteOptions options = {}) override {
    return queue_.run_request({IoKind::kWriteZeroes, offset_bytes, size_bytes, {}, {}, {}, options});
  }
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                 WriteOptions options = {}) override {
    return compare_and_exchange(offset_bytes, expected, data, {}, options);
  }
  Task<Status> compare_and_exchange(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                    MutableByteSpan current, WriteOptions options = {}) override {
    TWINBLOCK_CHECK(current.empty() || current.size() == data.size());
    return queue_.run_request(
        {IoKind::kCompareAndWrite, offset_bytes, data.size(), data, expected, current, options});
  }
  Task<Result<BlockStatus>> get_block_status(ByteRange range) override {
    return queue_.get_block_status(range);
  }
  Task<Status> fetch_and_add(uint64_t offset_bytes, Addition& addition) override {
    return queue_.run_request({.kind = IoKind::kFetchAndAdd,
                               .offset_bytes = offset_bytes,
                               .size_bytes = sizeof(uint64_t),
                               .addition = &addition});
  }

 private:
  AttachmentControl control_;
  IoQueue queue_;
  Duration io_timeout_;
};

}  // namespace twinblock
