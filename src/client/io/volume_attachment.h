#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "client/control/client_node.h"
#include "client/control/load_meter.h"
#include "client/control/node_services.h"
#include "client/io/chunk_window.h"
#include "client/io/congestion_window.h"
#include "client/io/rate_limiter.h"
#include "client/mirror/group_channel.h"
#include "protocol/control_channel.h"
#include "protocol/volume_layout.h"

namespace twinblock {

// Checks and throttles the IO of one attachment, and splits it over the groups of the volume.
class VolumeAttachment final : public Attachment {
 public:
  VolumeAttachment(NodeServices& node, const AttachOptions& options, const pb::AttachReply& reply);
  ~VolumeAttachment() override;

  AttachmentId get_id() const override { return io_state_.requester.attachment_id; }
  pb::AttachmentMode get_mode() const override { return mode_; }
  const pb::VolumeState& get_volume_state() const override { return state_; }
  bool is_fenced() const override { return !io_state_.requester.fence_status.is_ok(); }
  bool is_awaiting_fence() const override { return is_awaiting_fence_ && !is_fenced(); }
  bool has_resumed_group() const override { return !is_awaiting_fence() || !resumed_group_ids_.empty(); }
  void set_change_callback(std::function<void()> callback) override {
    change_callback_ = std::move(callback);
  }
  uint32_t get_access_generation() const override { return io_state_.requester.access_generation; }
  bool is_preempted() const override { return !access_.can_export_write; }
  bool is_excluded_by_preemption() const override { return is_preempted() && !access_.can_write; }
  void abort_io() override;
  size_t get_rate_limited_count() const override { return rate_limited_count_; }
  TimePoint get_running_time(Environment& environment) const override {
    const TimePoint now = environment.get_time();
    return now - io_state_.clock.get_total_pause() - io_state_.clock.get_unobserved_pause(now);
  }
  Task<> wait_for_group(GroupId group_id) override;

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override;
  Task<Status> write(uint64_t offset_bytes, ByteSpan data, WriteOptions options = {}) override;
  Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, WriteOptions options = {}) override;
  Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                 WriteOptions options = {}) override {
    return compare_and_exchange(offset_bytes, expected, data, {}, options);
  }
  Task<Status> compare_and_exchange(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                    MutableByteSpan current, WriteOptions options = {}) override;
  Task<Status> flush() override;
  Task<Result<std::vector<uint64_t>>> list_data_blocks(size_t max_count) override;
  Task<Status> check_attachment() override;
  Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) override;
  void begin_detach() override { is_detaching_ = true; }
  Task<Status> detach() override;

  VolumeId get_volume_id() const { return VolumeId{state_.volume().volume_id()}; }
  void run_tick(TimePoint now) {
    load_meter_.run_tick(now, started_io_count_ > 0);
    chunk_window_.run_tick();
  }
  void add_load_to_report(pb::PeerReport& report) {
    load_meter_.add_to_report(get_id(), get_volume_id(), report);
  }
  // Ignores a state that is not newer.
  void update_state(const pb::VolumeState& state);
  // See LimitShare. It also applies to the IO that waits for the limits.
  void set_limit_share_count(uint32_t share_count);
  // See AttachmentActivity.
  bool is_idle() const { return is_idle_; }
  // Returns whether is_idle() has changed.
  bool update_activity(TimePoint now);
  // Fails all started and future IO (C2).
  void fence(std::string_view reason);
  // Opens the connections and takes the exclusive tokens, so that the first IO is not slower than others.
  // Yields whether all replicas have answered.
  Task<bool> contact_all_groups(TimePoint deadline);
  // Holds a writable attachment's IO to each group until `resumed_id` is fenced there.
  void start_resumption(AttachmentId resumed_id);
  // F2: probes the replicas of one group, a different one on each call.
  void send_keepalive();

 private:
  class ChannelUse;
  class Io;
  struct Chunk;
  enum class FenceProgress : uint8_t { kUnknown, kAwaited, kComplete, kAborted, kTimedOut };

  void set_access(const WriteAccess& access);
  void notify_change();
  void stop_io(std::string_view reason);
  Task<> run_resumption(AttachmentId resumed_id);
  Task<Status> run_after_group_fence(const IoContext& io, GroupId group_id, Task<Status> operation);
  Task<Status> start_operation(const IoContext& io, const BlockRange& range, Task<Status> operation) {
    if (!is_awaiting_fence_) return operation;
    return run_after_group_fence(io, range.segment.group_id, std::move(operation));
  }
  Task<> track_fence();
  Task<Status> wait_for_complete_fence(const IoContext& io);
  Status check_usable() const;
  Status check_request(uint64_t offset_bytes, uint64_t size_bytes, uint64_t max_size_bytes,
                       bool is_write) const;
  GroupChannel& get_channel(const BlockRange& range) {
    return *channels_.find(range.segment.group_id)->second;
  }
  Chunk locate_chunk(uint64_t offset_bytes, uint64_t size_bytes, bool is_write) const;
  Task<Status> start_chunk(const IoContext& io, const Chunk& chunk);
  Task<Status> make_chunk_operation(const IoContext& io, const Chunk& chunk);
  uint64_t get_window_cost(const Chunk& chunk) const;
  Task<Status> run_chunks(const IoContext& io, const std::vector<Chunk>& chunks);
  Task<> run_chunk(const IoContext& io, const Chunk& chunk, std::unique_ptr<ChunkWindow::Slot> slot,
                   Status& first_error, WaitQueue& completions);
  Task<> contact_group(GroupChannel& channel, TimePoint deadline, bool* has_failed = nullptr);
  void release_groups();

  NodeServices& node_;
  Environment& environment_;
  pb::AttachmentMode mode_;
  Duration attach_timeout_;  // Also of a detach or a reservation command.
  uint64_t size_bytes_ = 0;
  bool is_detaching_ = false;
  bool is_awaiting_fence_ = false;
  FenceProgress fence_progress_ = FenceProgress::kUnknown;
  size_t started_io_count_ = 0;
  size_t rate_limited_count_ = 0;
  size_t keepalive_count_ = 0;
  bool is_idle_ = true;
  uint32_t limit_share_count_ = 1;
  uint32_t limit_change_count_ = 0;
  RateLimiter operation_limiter_;
  RateLimiter byte_limiter_;
  CongestionWindow congestion_window_;
  ChunkWindow chunk_window_{environment_};
  WaitQueue fence_notification_;
  WaitQueue throttled_io_{environment_};  // Notified by a fence and by a new limit or share.
  WaitQueue idle_notification_;
  std::optional<VolumeLayout> layout_;
  boost::container::small_flat_map<GroupId, std::unique_ptr<GroupChannel>, kTypicalGroupCount> channels_;
  pb::VolumeState state_;
  WriteAccess access_;                         // From state_, or a later one from a target.
  std::optional<WriteAccess> manager_access_;  // From state_.
  bool has_unconfirmed_access_ = false;
  boost::container::flat_set<GroupId> resumed_group_ids_;  // They admit IO while is_awaiting_fence_.
  Semaphore reservation_permits_{environment_, kMaxPendingReservationCommandCount};
  std::function<void()> change_callback_;
  Callback change_notification_{[this] { notify_change(); }};
  Callback group_release_{[this] { release_groups(); }};
  LoadMeter load_meter_;
  AttachmentIoState io_state_;  // Last, because its background tasks use the channels.
};

}  // namespace twinblock
