// The state of one attachment that its IO depends on: the volume's layout and limits, the write access, the
// fence and the resume, and the channels to the groups. It makes all of the attachment's calls to the
// manager. On a node with queues, each thread has one, and they exchange their changes (Q3).
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "client/control/client_node.h"
#include "client/control/load_meter.h"
#include "client/control/node_services.h"
#include "client/control/reservation_window.h"
#include "client/io/volume_limits.h"
#include "client/io/write_gate.h"
#include "client/mirror/group_channel.h"
#include "client/queues/shared_attachment.h"
#include "protocol/control_channel.h"
#include "protocol/volume_layout.h"

namespace twinblock {

class AttachmentControl {
 public:
  // Counts as started IO, which keeps the channels alive and delays a detach.
  class ChannelUse {
   public:
    explicit ChannelUse(AttachmentControl& control) : control_(control) { ++control.started_io_count_; }
    ChannelUse(const ChannelUse&) = delete;
    ChannelUse& operator=(const ChannelUse&) = delete;
    ~ChannelUse() {
      if (--control_.started_io_count_ > 0) return;
      control_.idle_notification_.notify_all();
      if (control_.is_fenced()) control_.environment_.schedule(control_.group_release_);
    }

   private:
    AttachmentControl& control_;
  };

  // `on_io_stopped` runs at the fence or the abort. Call set_initial_state() before any other method.
  AttachmentControl(NodeServices& node, const AttachOptions& options, AttachmentId attachment_id,
                    std::function<void()> on_io_stopped);
  // For a queue. Call apply_shared_changes() before any other method.
  AttachmentControl(NodeServices& queue, const std::shared_ptr<SharedAttachment>& shared,
                    std::function<void()> on_io_stopped);
  ~AttachmentControl();
  void set_initial_state(const pb::VolumeState& state);

  // See Attachment for these.
  AttachmentId get_id() const { return io_state_.requester.attachment_id; }
  pb::AttachmentMode get_mode() const { return mode_; }
  const pb::VolumeState& get_volume_state() const { return state_; }
  bool is_fenced() const { return !io_state_.requester.fence_status.is_ok(); }
  bool is_awaiting_fence() const { return is_awaiting_fence_ && !is_fenced(); }
  bool has_resumed_group() const { return !is_awaiting_fence() || !resumed_group_ids_.empty(); }
  void set_change_callback(std::function<void()> callback) { change_callback_ = std::move(callback); }
  void abort_io();
  size_t get_rate_limited_count() const { return limits_.get_waiting_count(); }
  TimePoint get_running_time(Environment& environment) const {
    const TimePoint now = environment.get_time();
    return now - io_state_.clock.get_total_pause() - io_state_.clock.get_unobserved_pause(now);
  }
  TimePoint get_pause_check_time() const { return io_state_.clock.get_hidden_pauses().get_check_time(); }
  Duration get_hidden_pause() const { return io_state_.clock.get_hidden_pauses().measure_total_pause(); }
  Task<> wait_for_group(GroupId group_id);
  Task<Status> flush();
  Task<Status> check_attachment();
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request,
                                                   ReservationApproval approve);
  void begin_detach() { is_detaching_ = true; }
  Task<Status> detach();

  // For the node.
  VolumeId get_volume_id() const { return VolumeId{state_.volume().volume_id()}; }
  const WriteAccess& get_access() const { return access_; }
  pb::HeldAttachment describe_attachment() const;
  bool has_started_io() const { return started_io_count_ > 0; }
  void run_tick(TimePoint now);
  // F2: fences a shared attachment after a pause of its fence timeout.
  void handle_pause(Duration gap);
  void set_limit_share_count(uint32_t share_count);
  void add_load_to_report(pb::PeerReport& report) {
    load_meter_.add_to_report(get_id(), get_volume_id(), report);
  }
  // Ignores a state that is not newer.
  void update_state(const pb::VolumeState& state);
  // Of all threads. Its live layer may still be the prepared one in the volume's record.
  const LayerList& get_layers() { return io_state_.layer_view.get_layers(); }
  // Merges `layers` into that list. IO that starts later uses the result, on any queue (Q3).
  void adopt_layers(const LayerList& layers) { io_state_.layer_view.adopt_layers(layers); }
  // S8. Precondition: `layer` is live or prepared in that list.
  void switch_to_layer(LayerNumber layer);
  // Fails all started and future IO (C2).
  void fence(std::string_view reason);
  // Opens the connections and takes the exclusive tokens, so that the first IO is not slower than others.
  // Yields whether all replicas have answered.
  Task<bool> contact_all_groups(TimePoint deadline);
  // Holds a writable attachment's IO to each group until `resumed_id` is fenced there.
  void start_resumption(AttachmentId resumed_id);
  // F2: probes the replicas of one group, a different one on each call.
  void send_keepalive();

  // Precondition: the node has queues.
  const std::shared_ptr<SharedAttachment>& get_shared_attachment() const { return link_->get_shared(); }
  // Adopts what other threads have published. It can raise the access generation and start an epoch.
  void apply_shared_changes();
  // Adopts only their fence.
  void apply_shared_fence();
  // E6: adds the commit sequences that the queues have seen to the node's groups.
  void collect_queue_observations();
  // See pb::ObservedCommit. Empty if the attachment does not use the group.
  std::optional<Epoch> find_oldest_write_epoch(GroupId group_id) const;

  // For IoQueue.
  AttachmentIoState& get_io_state() { return io_state_; }
  VolumeLimits& get_limits() { return limits_; }
  WriteGate& get_write_gate() { return write_gate_; }
  LoadMeter& get_load_meter() { return load_meter_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  const VolumeLayout& get_layout() const { return *layout_; }
  // Valid while the caller has a ChannelUse from before the fence.
  GroupChannel& get_channel(GroupId group_id) const { return *channels_.find(group_id)->second; }
  Status check_usable();
  // Delays `operation`, which has not started, until its group has fenced the resumed attachment.
  Task<Status> run_after_resume(const IoContext& io, GroupId group_id, Task<Status> operation) {
    if (!is_awaiting_fence_) return operation;
    return run_after_group_fence(io, group_id, std::move(operation));
  }
  // C4: yields the result of a write that was sent and then fenced.
  Task<Status> wait_for_complete_fence(const IoContext& io);

 private:
  enum class FenceProgress : uint8_t { kUnknown, kAwaited, kComplete, kAborted, kTimedOut };

  AttachmentControl(NodeServices& node, const AttachOptions& options, AttachmentId attachment_id,
                    std::function<void()> on_io_stopped,
                    const std::shared_ptr<SharedAttachment>& queue_source);
  std::unique_ptr<AttachmentLink> create_link(const AttachOptions& options, AttachmentId attachment_id,
                                              const std::shared_ptr<SharedAttachment>& queue_source);
  bool is_queue() const { return link_ && link_->is_queue(); }
  // Returns the result of `update` for the newest access of any thread.
  WriteAccess update_access(const std::function<WriteAccess(const WriteAccess&)>& update);
  void set_access(const WriteAccess& access);
  void notify_change();
  void stop_io(std::string_view reason);
  Task<> run_resumption(AttachmentId resumed_id);
  Task<Status> run_after_group_fence(const IoContext& io, GroupId group_id, Task<Status> operation);
  Task<> track_fence();
  void end_fence_wait(bool is_confirmed);
  Task<> contact_group(GroupChannel& channel, TimePoint deadline, bool* has_failed = nullptr);
  Task<> switch_group(GroupChannel& channel);
  void release_groups();

  NodeServices& node_;
  Environment& environment_;
  std::unique_ptr<AttachmentLink> link_;  // Null for a node without queues.
  pb::AttachmentMode mode_;
  Duration attach_timeout_;  // Also of a detach or a reservation command.
  uint64_t size_bytes_ = 0;
  bool is_detaching_ = false;
  bool is_awaiting_fence_ = false;
  FenceProgress fence_progress_ = FenceProgress::kUnknown;
  size_t started_io_count_ = 0;
  size_t keepalive_count_ = 0;
  VolumeLimits limits_{environment_, link_ ? &link_->get_shared()->rates : nullptr};
  WriteGate write_gate_{environment_, link_.get()};
  WaitQueue fence_notification_{environment_};
  WaitQueue idle_notification_{environment_};
  std::optional<VolumeLayout> layout_;
  boost::container::small_flat_map<GroupId, std::unique_ptr<GroupChannel>, kTypicalGroupCount> channels_;
  pb::VolumeState state_;
  WriteAccess access_;                         // From state_, or a later one from a target.
  std::optional<WriteAccess> manager_access_;  // From state_.
  bool has_unconfirmed_access_ = false;
  boost::container::flat_set<GroupId> resumed_group_ids_;  // They admit IO while is_awaiting_fence_.
  ReservationWindow reservation_window_{environment_, kMaxPendingReservationCommandCount};
  std::function<void()> on_io_stopped_;
  std::function<void()> change_callback_;
  Callback change_notification_{[this] { notify_change(); }};
  Callback group_release_{[this] { release_groups(); }};
  LoadMeter load_meter_;
  AttachmentIoState io_state_;  // Last, because its background tasks use the channels.
};

}  // namespace twinblock
