#pragma once

#include "client/io/attachment.h"
#include "io/synchronization.h"
#include "protocol/frontend.pb.h"

namespace twinblock {

// G5 for an export whose attachment no manager has resumed yet. It behaves as an attachment that reaches
// neither a manager nor a target: its operations wait, and time out. After resolve(), it forwards every call.
class PendingAttachment final : public Attachment {
 public:
  PendingAttachment(Environment& environment, const pb::ExportRecord& record);

  // The waiting operations continue on `attachment`.
  void resolve(std::unique_ptr<Attachment> attachment);

  AttachmentId get_id() const override { return resolved_ ? resolved_->get_id() : saved_id_; }
  pb::AttachmentMode get_mode() const override { return mode_; }
  const pb::VolumeState& get_volume_state() const override {
    return resolved_ ? resolved_->get_volume_state() : saved_state_;
  }
  Duration get_io_timeout() const override { return io_timeout_; }
  bool is_fenced() const override { return resolved_ && resolved_->is_fenced(); }
  bool is_awaiting_fence() const override { return !resolved_ || resolved_->is_awaiting_fence(); }
  bool has_resumed_group() const override { return resolved_ && resolved_->has_resumed_group(); }
  void set_change_callback(std::function<void()> callback) override {
    change_callback_ = std::move(callback);
  }
  uint32_t get_access_generation() const override {
    return resolved_ ? resolved_->get_access_generation() : saved_access_generation_;
  }
  bool is_preempted() const override { return resolved_ && resolved_->is_preempted(); }
  bool is_excluded_by_preemption() const override {
    return resolved_ && resolved_->is_excluded_by_preemption();
  }
  void abort_io() override;
  void record_refused_request(const Status& error) override {
    if (resolved_) resolved_->record_refused_request(error);
  }
  size_t get_rate_limited_count() const override {
    return resolved_ ? resolved_->get_rate_limited_count() : 0;
  }
  TimePoint get_running_time(Environment& environment) const override {
    return resolved_ ? resolved_->get_running_time(environment) + running_time_offset_
                     : environment.get_time();
  }
  Duration get_hidden_pause() const override {
    return resolved_ ? resolved_->get_hidden_pause() : Duration();
  }
  TimePoint get_pause_check_time() const override {
    return resolved_ ? resolved_->get_pause_check_time() : TimePoint::min();
  }
  void probe_next_group() override {
    if (resolved_) resolved_->probe_next_group();
  }
  Task<> probe_all_groups() override {
    if (resolved_) co_await resolved_->probe_all_groups();
  }
  Task<> wait_for_group(GroupId group_id) override {
    if (resolved_) co_await resolved_->wait_for_group(group_id);
  }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override;
  Task<Status> write(uint64_t offset_bytes, ByteSpan data, WriteOptions options) override;
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, WriteOptions options) override;
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                 WriteOptions options) override;
  Task<Status> compare_and_exchange(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                    MutableByteSpan current, WriteOptions options) override;
  Task<Status> flush() override;
  Task<Status> check_attachment() override;
  Task<Result<BlockStatus>> get_block_status(ByteRange range) override;
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) override;
  Task<Result<pb::Reservation>> change_approved_reservation(pb::ReservationRequest request,
                                                            ReservationApproval approve) override;
  void begin_detach() override;
  // Before resolve(), it leaves the saved attachment to the caller.
  Task<Status> detach() override;

 private:
  enum class Access : uint8_t { kRead, kWrite };

  Task<Status> wait_for_resolution(Access access);
  // Returns the result of `operation`, which uses resolved_ and gets the `inputs` as they are now.
  template <typename Value, typename Operation, typename... Spans>
  Task<Value> run_operation(Access access, Operation operation, Spans... inputs);
  template <typename Value, typename Operation, typename... Buffers>
  Task<Value> run_after_resolution(Access access, Operation operation, Buffers... inputs);

  Environment& environment_;
  AttachmentId saved_id_;
  pb::AttachmentMode mode_;
  Duration io_timeout_;
  uint32_t saved_access_generation_;
  pb::VolumeState saved_state_;
  std::function<void()> change_callback_;
  std::unique_ptr<Attachment> resolved_;
  Duration running_time_offset_{};  // Keeps get_running_time() continuous.
  bool is_aborted_ = false;
  bool is_detaching_ = false;
  WaitQueue state_changes_{environment_};
};

}  // namespace twinblock
