#include "client/io/volume_attachment.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

// Chunks in flight while the node also has small IO, whose replies would queue behind them
// (journal/decisions/library-patterns.md).
constexpr uint64_t kSharedReadWindowSize = 2;
constexpr uint64_t kSharedWriteWindowSize = 4;
constexpr size_t kMaxSmallIoBytes = 32 << 10;
constexpr Duration kSmallIoWindow = 10ms;
constexpr Duration kContactTimeout = 1s;
constexpr Duration kIdleDelay = 2s;
constexpr Duration kFenceQueryDelay = 1s;
constexpr std::array<std::byte, kBlockSize> kZeroBlock{};

bool needs_complete_fence(const IoContext& io, const Status& status) {
  return status.get_code() == ErrorCode::kFenced && io.has_sent_write() &&
         is_rule_enabled(ProtocolRule::kC4FencedStatus);
}

}  // namespace

// The part of an IO that one GroupChannel operation serves.
struct VolumeAttachment::Chunk {
  BlockRange range;
  size_t offset_bytes = 0;  // From the start of the range.
  size_t size_bytes = 0;
  MutableByteSpan output;  // Of a read.
  Buffer data;             // The stable copy of a write (C2). Empty for a discard.
};

// Counts as started IO, which keeps the channels alive.
class VolumeAttachment::ChannelUse {
 public:
  explicit ChannelUse(VolumeAttachment& attachment) : attachment_(attachment) {
    ++attachment.started_io_count_;
  }
  ChannelUse(const ChannelUse&) = delete;
  ChannelUse& operator=(const ChannelUse&) = delete;
  ~ChannelUse() {
    if (--attachment_.started_io_count_ > 0) return;
    attachment_.idle_notification_.notify_all();
    if (attachment_.is_fenced()) attachment_.environment_.schedule(attachment_.group_release_);
  }

 private:
  VolumeAttachment& attachment_;
};

// One application request, from its admission to its completion or cancellation.
class VolumeAttachment::Io {
 public:
  Io(VolumeAttachment& attachment, TimePoint now, uint64_t size_bytes, bool is_write,
     uint32_t operation_count = 1)
      : context(attachment.io_state_.requester, attachment.io_state_.clock,
                now + attachment.io_state_.io_timeout),
        attachment_(attachment),
        submission_time_(now),
        size_bytes_(size_bytes),
        operation_count_(operation_count),
        is_write_(is_write),
        metrics_(attachment.node_.get_io_metrics(is_write)),
        channel_use_(attachment),
        ticket_(attachment.congestion_window_) {
    reserve_start_time(now);
    if (!is_rate_limited()) ticket_.try_admit(now);
  }
  // Otherwise a caller that cancels and retries would wait longer each time.
  ~Io() {
    end_rate_limit_wait();
    if (!is_rate_limited() || attachment_.environment_.get_time() >= start_time_ ||
        limit_change_count_ != attachment_.limit_change_count_)
      return;
    attachment_.operation_limiter_.release_units(operation_count_);
    attachment_.byte_limiter_.release_units(size_bytes_);
  }

  bool is_throttled() const { return !ticket_.is_admitted(); }
  // An IO that expires here fails in its first step, which sends nothing.
  Task<> wait_for_limits() {
    if (is_rate_limited()) co_await wait_for_rate_limits();
    while (is_throttled() && !context.has_expired())
      co_await ticket_.wait_for_admission(context.get_deadline());
  }

  bool is_rate_limited() const { return start_time_ > submission_time_; }
  // The timeout starts afterwards: a limit slows IO down and does not fail it.
  Task<> wait_for_rate_limits() {
    is_waiting_for_rate_limits_ = true;
    ++attachment_.rate_limited_count_;
    for (double share_count = attachment_.limit_share_count_;;) {
      const bool is_notified = co_await attachment_.throttled_io_.wait(start_time_);
      if (!is_notified || attachment_.is_fenced()) break;
      const TimePoint now = attachment_.environment_.get_time();
      if (limit_change_count_ != attachment_.limit_change_count_) {
        reserve_start_time(now);
      } else {
        start_time_ =
            RateLimiter::scale_start_time(now, start_time_, attachment_.limit_share_count_ / share_count);
      }
      share_count = attachment_.limit_share_count_;
    }
    end_rate_limit_wait();
    context.set_deadline(attachment_.io_state_.clock.observe_time() + attachment_.io_state_.io_timeout);
  }

  Status complete(Status status) {
    if (status.is_ok() || status.get_code() == ErrorCode::kMiscompare) {
      const TimePoint now = attachment_.environment_.get_time();
      metrics_.latency.record(now - submission_time_);
      if (size_bytes_ > 0 && size_bytes_ <= kMaxSmallIoBytes) metrics_.last_small_io_time = now;
      metrics_.transferred_bytes += size_bytes_;
      attachment_.load_meter_.record_completion(is_write_, size_bytes_, now - submission_time_);
    } else {
      ++metrics_.error_count;
      attachment_.load_meter_.record_failure(status);
    }
    return status;
  }

  IoContext context;

 private:
  void reserve_start_time(TimePoint now) {
    start_time_ = attachment_.byte_limiter_.reserve_units(now, size_bytes_);
    if (operation_count_ > 0)
      start_time_ =
          std::max(start_time_, attachment_.operation_limiter_.reserve_units(now, operation_count_));
    limit_change_count_ = attachment_.limit_change_count_;
  }
  void end_rate_limit_wait() {
    if (std::exchange(is_waiting_for_rate_limits_, false)) --attachment_.rate_limited_count_;
  }

  VolumeAttachment& attachment_;
  TimePoint submission_time_;
  TimePoint start_time_;
  uint64_t size_bytes_;
  uint32_t limit_change_count_ = 0;
  uint32_t operation_count_;
  bool is_write_;
  bool is_waiting_for_rate_limits_ = false;
  IoMetrics& metrics_;
  ChannelUse channel_use_;
  CongestionWindow::Ticket ticket_;
};

VolumeAttachment::VolumeAttachment(NodeServices& node, const AttachOptions& options,
                                   const pb::AttachReply& reply)
    : node_(node),
      environment_(node.get_clock().get_environment()),
      mode_(options.mode),
      attach_timeout_(options.attach_timeout),
      congestion_window_(environment_, node.get_busy_time(), options.io_timeout),
      fence_notification_(environment_),
      idle_notification_(environment_),
      io_state_(node.get_clock(), options.io_timeout) {
  io_state_.is_exclusive = mode_ == pb::ATTACHMENT_MODE_EXCLUSIVE;
  io_state_.requester.attachment_id = AttachmentId{reply.attachment_id()};
  io_state_.requester.can_write = mode_ != pb::ATTACHMENT_MODE_READ_ONLY;
  io_state_.requester.on_fenced_by_target = [this] { fence("was fenced: a target rejects it"); };
  io_state_.requester.on_access_reported = [this](const WriteAccess& access) {
    if (access > access_) set_access(access);
  };
  set_limit_share_count(reply.volume().total_attachment_count());
  update_state(reply.volume());
  change_notification_.unlink();
  has_unconfirmed_access_ = false;
}

VolumeAttachment::~VolumeAttachment() {
  TWINBLOCK_CHECK(started_io_count_ == 0);
  node_.remove_attachment(*this);
}

void VolumeAttachment::update_state(const pb::VolumeState& state) {
  if (layout_ && state.state_version() <= state_.state_version()) return;
  const pb::VolumeRecord& volume = state.volume();
  const bool has_changed = volume.size_bytes() != state_.volume().size_bytes() ||
                           state.reservation().type() != state_.reservation().type() ||
                           state.reservation().generation() != state_.reservation().generation();
  if (has_changed) environment_.schedule(change_notification_);
  if (volume.iops_limit() != state_.volume().iops_limit() ||
      volume.bytes_per_second_limit() != state_.volume().bytes_per_second_limit()) {
    operation_limiter_.set_rate(static_cast<double>(volume.iops_limit()));
    byte_limiter_.set_rate(static_cast<double>(volume.bytes_per_second_limit()));
    // The waiting IO reserves its units again, in its order.
    ++limit_change_count_;
    throttled_io_.notify_all();
  }
  state_ = state;
  if (is_fenced()) return;

  layout_.emplace(volume);
  size_bytes_ = std::min(volume.size_bytes(), layout_->get_block_count() * kBlockSize);
  for (const GroupId group_id : layout_->get_group_ids()) {
    std::unique_ptr<GroupChannel>& channel = channels_[group_id];
    if (!channel)
      channel = std::make_unique<GroupChannel>(io_state_, node_.get_groups().acquire_group(group_id),
                                               get_volume_id());
  }

  const auto record =
      std::ranges::find(state.attachments(), to_integer(get_id()), &pb::AttachmentRecord::attachment_id);
  if (record != state.attachments().end()) {
    const WriteAccess access = get_write_access(*record);
    if (std::exchange(manager_access_, access) != access)
      set_access(access.generation < access_.generation ? access_ : access);
  } else if (to_integer(get_id()) <= state.last_attachment_id()) {
    fence("was fenced by the manager");
  }
}

void VolumeAttachment::set_access(const WriteAccess& access) {
  access_ = access;
  io_state_.requester.can_write = access.can_write;
  io_state_.requester.access_generation = access.generation;
  has_unconfirmed_access_ = true;
  environment_.schedule(change_notification_);
}

// F7. The callback makes the caller bind new commands to the access, so the confirmation follows it.
void VolumeAttachment::notify_change() {
  if (change_callback_) change_callback_();
  if (std::exchange(has_unconfirmed_access_, false)) node_.confirm_access(*this);
}

void VolumeAttachment::set_limit_share_count(uint32_t share_count) {
  share_count = std::max(share_count, 1U);
  if (std::exchange(limit_share_count_, share_count) == share_count) return;
  const TimePoint now = environment_.get_time();
  operation_limiter_.set_share_count(now, share_count);
  byte_limiter_.set_share_count(now, share_count);
  throttled_io_.notify_all();
}

bool VolumeAttachment::update_activity(TimePoint now) {
  const bool is_idle = !operation_limiter_.has_units_after(now - kIdleDelay) &&
                       !byte_limiter_.has_units_after(now - kIdleDelay);
  return std::exchange(is_idle_, is_idle) != is_idle;
}

void VolumeAttachment::stop_io(std::string_view reason) {
  io_state_.requester.fence_status =
      make_error(ErrorCode::kFenced, "attachment {} of volume {} {}", to_integer(get_id()),
                 state_.volume().name(), is_detaching_ ? "is detached" : reason);
  for (const auto& [group_id, channel] : channels_) channel->get_group().abort_steps(io_state_.requester);
  fence_notification_.notify_all();
  throttled_io_.notify_all();
  congestion_window_.remove_limit();
  environment_.schedule(group_release_);
}

void VolumeAttachment::abort_io() {
  fence_progress_ = FenceProgress::kAborted;
  fence_notification_.notify_all();
  if (is_fenced()) return;
  stop_io("was aborted");
  if (mode_ == pb::ATTACHMENT_MODE_SHARED && !is_detaching_) node_.start_release(get_id(), get_volume_id());
}

void VolumeAttachment::fence(std::string_view reason) {
  if (is_fenced()) return;
  stop_io(reason);
  if (is_detaching_) return;
  spdlog::warn("{}; all of its IO fails", io_state_.requester.fence_status);
  environment_.schedule(change_notification_);
}

void VolumeAttachment::start_resumption(AttachmentId resumed_id) {
  is_awaiting_fence_ =
      mode_ != pb::ATTACHMENT_MODE_READ_ONLY && is_rule_enabled(ProtocolRule::kF1WaitBeforeAttach);
  io_state_.background_tasks.spawn(run_resumption(resumed_id));
}

Task<> VolumeAttachment::run_resumption(AttachmentId resumed_id) {
  pb::ControlMessage message;
  pb::DetachRequest& request = *message.mutable_detach_request();
  request.set_attachment_id(to_integer(resumed_id));
  request.set_volume_id(to_integer(get_volume_id()));
  pb::FencedGroups& known_groups = *request.mutable_known_fenced_groups();
  while (is_awaiting_fence()) {
    const auto reply = co_await node_.call_manager(message, kMaxManagerCallTimeout);
    if (!reply.is_ok()) {
      co_await sleep_for(environment_, kFenceQueryDelay);
      continue;
    }
    if (!reply->has_fenced_groups()) break;
    for (const uint32_t group_id : reply->fenced_groups().group_ids()) {
      if (resumed_group_ids_.insert(GroupId{group_id}).second) known_groups.add_group_ids(group_id);
    }
    fence_notification_.notify_all();
  }
  is_awaiting_fence_ = false;
  fence_notification_.notify_all();
  for (size_t index = 0; index < channels_.size() && !is_fenced(); ++index) send_keepalive();
}

// F1. `operation` is a lazy task, so it sends nothing before the wait has ended.
Task<Status> VolumeAttachment::run_after_group_fence(const IoContext& io, GroupId group_id,
                                                     Task<Status> operation) {
  while (is_awaiting_fence() && !resumed_group_ids_.contains(group_id)) {
    if (io.has_expired()) {
      co_return make_error(ErrorCode::kTimeout,
                           "IO timed out: group {} has not fenced the attachment of the previous process",
                           to_integer(group_id));
    }
    co_await fence_notification_.wait(io.get_deadline());
  }
  if (is_awaiting_fence()) mark_coverage("client_io_in_resumed_group");
  co_return co_await operation;
}

// The manager answers the detach of a fenced attachment once that fence is complete.
Task<> VolumeAttachment::track_fence() {
  while (!(co_await node_.detach(get_id(), get_volume_id(), kMaxManagerCallTimeout)).is_ok())
    co_await sleep_for(environment_, kFenceQueryDelay);
  fence_progress_ = FenceProgress::kComplete;
  fence_notification_.notify_all();
}

// C4. This node learns of a fence when it starts. Until it is complete, another replica may still accept a
// write that was sent, and a repair may spread it.
Task<Status> VolumeAttachment::wait_for_complete_fence(const IoContext& io) {
  if (fence_progress_ == FenceProgress::kUnknown) {
    fence_progress_ = FenceProgress::kAwaited;
    io_state_.background_tasks.spawn(track_fence());
  }
  while (fence_progress_ == FenceProgress::kAwaited || fence_progress_ == FenceProgress::kTimedOut) {
    if (io.has_expired() || fence_progress_ == FenceProgress::kTimedOut) {
      mark_coverage("c4_fence_unconfirmed");
      co_return make_error(
          ErrorCode::kTimeout,
          "{}, but no manager has confirmed that every target enforces it: the write may still take effect",
          io_state_.requester.fence_status);
    }
    co_await fence_notification_.wait(io.get_deadline());
  }
  co_return io_state_.requester.fence_status;
}

// The manager no longer updates the groups of a fenced attachment, so keeping them would mean dialing removed
// targets.
void VolumeAttachment::release_groups() {
  if (started_io_count_ > 0) return;
  io_state_.background_tasks.cancel_all();
  channels_.clear();
}

Status VolumeAttachment::check_usable() const {
  if (is_detaching_ && !is_fenced()) {
    return make_error(ErrorCode::kFenced, "volume {} is being detached", state_.volume().name());
  }
  return io_state_.requester.fence_status;
}

Status VolumeAttachment::check_request(uint64_t offset_bytes, uint64_t size_bytes, uint64_t max_size_bytes,
                                       bool is_write) const {
  if (offset_bytes % kSectorSize != 0 || size_bytes % kSectorSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset_bytes={} and size_bytes={} must be multiples of {}", offset_bytes, size_bytes,
                      kSectorSize);
  }
  if (size_bytes > max_size_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "size_bytes={} exceeds the limit of {}", size_bytes,
                      max_size_bytes);
  }
  if (offset_bytes > size_bytes_ || size_bytes > size_bytes_ - offset_bytes) {
    return make_error(ErrorCode::kOutOfRange,
                      "offset_bytes={} size_bytes={} is outside volume {} of {} bytes", offset_bytes,
                      size_bytes, state_.volume().name(), size_bytes_);
  }
  if (is_write && mode_ == pb::ATTACHMENT_MODE_READ_ONLY) {
    return make_error(ErrorCode::kReadOnly, "volume {} is attached read-only", state_.volume().name());
  }
  return check_usable();
}

// Returns the first chunk of a range. The chunk of a write is either whole blocks or a part of one block.
VolumeAttachment::Chunk VolumeAttachment::locate_chunk(uint64_t offset_bytes, uint64_t size_bytes,
                                                       bool is_write) const {
  const size_t block_offset = offset_bytes % kBlockSize;
  uint64_t block_count = (block_offset + size_bytes + kBlockSize - 1) / kBlockSize;
  if (is_write) block_count = block_offset != 0 || size_bytes < kBlockSize ? 1 : size_bytes / kBlockSize;
  const BlockRange range = layout_->locate_blocks(offset_bytes / kBlockSize, block_count);
  return {range, block_offset,
          std::min<size_t>(size_bytes, size_t{range.block_count} * kBlockSize - block_offset)};
}

Task<Status> VolumeAttachment::start_chunk(const IoContext& io, const Chunk& chunk) {
  return start_operation(io, chunk.range, make_chunk_operation(io, chunk));
}

Task<Status> VolumeAttachment::make_chunk_operation(const IoContext& io, const Chunk& chunk) {
  GroupChannel& channel = get_channel(chunk.range);
  if (!chunk.output.empty()) return channel.read(io, chunk.range, chunk.offset_bytes, chunk.output);
  if (chunk.size_bytes >= kBlockSize) return channel.write_blocks(io, chunk.range, chunk.data);
  return channel.update_block(io,
                              {.range = chunk.range, .offset_bytes = chunk.offset_bytes, .data = chunk.data});
}

Task<> VolumeAttachment::run_chunk(const IoContext& io, const Chunk& chunk,
                                   std::unique_ptr<ChunkWindow::Slot> /*slot*/, Status& first_error,
                                   WaitQueue& completions) {
  Status status = co_await start_chunk(io, chunk);
  if (status.get_code() != ErrorCode::kTimeout) chunk_window_.record_progress(chunk.range.segment.group_id);
  if (first_error.is_ok()) first_error = std::move(status);
  completions.notify_one();
}

// Returns how many units of chunk_window_ the chunk occupies.
uint64_t VolumeAttachment::get_window_cost(const Chunk& chunk) const {
  const TimePoint small_io_time =
      std::max(node_.get_io_metrics(false).last_small_io_time, node_.get_io_metrics(true).last_small_io_time);
  const bool is_large = std::max(chunk.output.size(), chunk.data.size()) > kMaxSmallIoBytes;
  if (!is_large || small_io_time + kSmallIoWindow < environment_.get_time()) return 1;
  return ChunkWindow::kSize / (chunk.output.empty() ? kSharedWriteWindowSize : kSharedReadWindowSize);
}

// The first failure cancels the other chunks, so nothing is sent after it has been reported (T6).
Task<Status> VolumeAttachment::run_chunks(const IoContext& io, const std::vector<Chunk>& chunks) {
  Status first_error;
  WaitQueue completions(environment_);
  TaskScope tasks(environment_);
  for (auto chunk = chunks.begin(); chunk != chunks.end() && first_error.is_ok();) {
    if (auto slot = co_await chunk_window_.acquire_slot(chunk->range.segment.group_id,
                                                        get_window_cost(*chunk), io.get_deadline())) {
      tasks.spawn(run_chunk(io, *chunk++, std::move(slot), first_error, completions));
    } else if (io.has_expired() && first_error.is_ok()) {
      first_error = {ErrorCode::kTimeout, "IO timed out behind earlier IO"};
    }
  }
  while (first_error.is_ok() && !tasks.is_empty()) co_await completions.wait();
  tasks.cancel_all();
  if (needs_complete_fence(io, first_error)) co_return co_await wait_for_complete_fence(io);
  co_return first_error;
}

Task<Status> VolumeAttachment::read(uint64_t offset_bytes, MutableByteSpan data) {
  const TimePoint now = io_state_.clock.observe_time();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_request(offset_bytes, data.size(), kMaxIoSizeBytes, false));
  Io io(*this, now, data.size(), false);
  if (io.is_throttled()) co_await io.wait_for_limits();
  std::vector<Chunk> chunks;
  for (size_t position = 0; position < data.size(); position += chunks.back().size_bytes) {
    Chunk chunk = locate_chunk(offset_bytes + position, data.size() - position, false);
    chunk.output = data.subspan(position, chunk.size_bytes);
    if (chunk.size_bytes == data.size()) co_return io.complete(co_await start_chunk(io.context, chunk));
    chunks.push_back(std::move(chunk));
  }
  co_return io.complete(co_await run_chunks(io.context, chunks));
}

Task<Result<std::vector<uint64_t>>> VolumeAttachment::list_data_blocks(size_t max_count) {
  std::vector<uint64_t> blocks;
  for (BlockRange range : layout_->locate_segment_ranges(0, size_bytes_ / kBlockSize)) {
    while (range.block_count > 0 && blocks.size() < max_count) {
      const TimePoint now = io_state_.clock.observe_time();
      TWINBLOCK_CO_RETURN_IF_ERROR(check_usable());
      Io io(*this, now, 0, false);
      RunBuffer metadata;
      TWINBLOCK_CO_RETURN_IF_ERROR(
          io.complete(co_await get_channel(range).read_metadata(io.context, range, metadata)));
      for (const BlockRun& run : metadata.runs) {
        if (run.has_data() && blocks.size() < max_count)
          blocks.push_back(layout_->get_volume_block(range.segment, run.first_block));
      }
      range.first_block += metadata.covered_block_count;
      range.block_count -= metadata.covered_block_count;
    }
  }
  co_return blocks;
}

Task<Status> VolumeAttachment::write(uint64_t offset_bytes, ByteSpan data, WriteOptions options) {
  prefetch_object(this, sizeof(*this));
  const TimePoint now = io_state_.clock.observe_time();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_request(offset_bytes, data.size(), kMaxIoSizeBytes, true));
  Io io(*this, now, data.size(), true);
  io.context.set_write_options(options);
  std::vector<Chunk> chunks;
  for (size_t position = 0; position < data.size(); position += chunks.back().size_bytes) {
    Chunk chunk = locate_chunk(offset_bytes + position, data.size() - position, true);
    // These cache misses overlap with the copy and the checksum.
    const GroupChannel& channel = get_channel(chunk.range);
    prefetch_object(&channel, 128);
    channel.get_group().prefetch_connections();
    chunk.data.append(data.subspan(position, chunk.size_bytes));
    if (chunk.size_bytes == data.size() && !io.is_throttled()) {
      Status status = co_await start_chunk(io.context, chunk);
      if (needs_complete_fence(io.context, status)) status = co_await wait_for_complete_fence(io.context);
      co_return io.complete(std::move(status));
    }
    chunks.push_back(std::move(chunk));
  }
  if (io.is_throttled()) co_await io.wait_for_limits();
  co_return io.complete(co_await run_chunks(io.context, chunks));
}

Task<Status> VolumeAttachment::write_zeroes(uint64_t offset_bytes, uint64_t size_bytes,
                                            WriteOptions options) {
  const TimePoint now = io_state_.clock.observe_time();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_request(offset_bytes, size_bytes, UINT64_MAX, true));
  Io io(*this, now, 0, true);
  io.context.set_write_options(options);
  if (io.is_throttled()) co_await io.wait_for_limits();
  std::vector<Chunk> chunks;
  for (const uint64_t end = offset_bytes + size_bytes; offset_bytes < end;) {
    if (offset_bytes % kBlockSize != 0 || end - offset_bytes < kBlockSize) {
      Chunk& chunk = chunks.emplace_back(locate_chunk(offset_bytes, end - offset_bytes, true));
      chunk.data.append(std::span(kZeroBlock).first(chunk.size_bytes));
      offset_bytes += chunk.size_bytes;
      continue;
    }
    const uint64_t block_count = (end - offset_bytes) / kBlockSize;
    for (const BlockRange& range : layout_->locate_segment_ranges(offset_bytes / kBlockSize, block_count)) {
      chunks.push_back({.range = range, .size_bytes = size_t{range.block_count} * kBlockSize});
    }
    offset_bytes += block_count * kBlockSize;
  }
  co_return io.complete(co_await run_chunks(io.context, chunks));
}

Task<Status> VolumeAttachment::compare_and_exchange(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                                    MutableByteSpan current, WriteOptions options) {
  TWINBLOCK_CHECK(current.empty() || current.size() == data.size());
  const TimePoint now = io_state_.clock.observe_time();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_request(offset_bytes, data.size(), kBlockSize, true));
  if (data.empty() || expected.size() != data.size() ||
      offset_bytes % kBlockSize + data.size() > kBlockSize) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "compare-and-write needs two operands of equal size within one block of {} bytes, not {} "
        "and {} bytes at offset_bytes={}",
        kBlockSize, expected.size(), data.size(), offset_bytes);
  }
  Io io(*this, now, data.size(), true, options.is_continuation ? 0 : 1);
  io.context.set_write_options(options);
  const Buffer stable_expected(expected);
  const Buffer stable_data(data);
  if (io.is_throttled()) co_await io.wait_for_limits();
  const BlockUpdate update{layout_->locate_blocks(offset_bytes / kBlockSize, 1),
                           offset_bytes % kBlockSize,
                           stable_expected,
                           stable_data,
                           current,
                           options.allocates_zeroes};
  Status status = co_await start_operation(io.context, update.range,
                                           get_channel(update.range).update_block(io.context, update));
  if (needs_complete_fence(io.context, status)) status = co_await wait_for_complete_fence(io.context);
  co_return io.complete(std::move(status));
}

Task<Status> VolumeAttachment::flush() {
  io_state_.clock.observe_time();
  co_return check_usable();
}

// Every replica of every group refuses an attachment whose fence has been reported (G3), so any group will
// do.
Task<Status> VolumeAttachment::check_attachment() {
  const TimePoint now = io_state_.clock.observe_time();
  TWINBLOCK_CO_RETURN_IF_ERROR(check_usable());
  const ChannelUse channel_use(*this);
  auto channel = std::ranges::find_if(
      channels_, [](const auto& entry) { return entry.second->get_group().is_responsive(); });
  if (channel == channels_.end()) channel = channels_.begin();
  const IoContext io(io_state_.requester, io_state_.clock, now + io_state_.io_timeout);
  co_return co_await channel->second->probe_replicas(io, get_volume_id());
}

Task<Result<pb::Reservation>> VolumeAttachment::change_reservation(pb::ReservationRequest request) {
  const TimePoint deadline = environment_.get_time() + std::min(attach_timeout_, kMaxManagerCallTimeout);
  const Semaphore::Permit permit = co_await reservation_permits_.acquire(1, deadline);
  if (!permit) co_return Status(ErrorCode::kTimeout, "the reservation command timed out behind earlier ones");
  if (!is_detaching_ || request.action() != pb::RESERVATION_ACTION_REPORT)
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await flush());
  request.set_attachment_id(to_integer(get_id()));
  request.set_volume_id(to_integer(get_volume_id()));
  request.set_idempotency_key(environment_.get_random()());
  pb::ControlMessage message;
  *message.mutable_reservation_request() = std::move(request);
  const auto reply = co_await node_.call_manager(std::move(message), deadline - environment_.get_time());
  if (!reply.is_ok()) co_return reply.get_status();
  if (reply->has_reservation_reply()) update_state(reply->reservation_reply());
  if (has_unconfirmed_access_) co_await sleep_for(environment_, 0s);  // The change callback runs first.
  co_return reply->reservation_reply().reservation();
}

Task<Status> VolumeAttachment::detach() {
  is_detaching_ = true;
  // The last quarter of the time is for the manager. A pause of this process fails no IO.
  const Duration reserved_time = attach_timeout_ / 4;
  const IoContext drain(io_state_.requester, io_state_.clock,
                        io_state_.clock.observe_time() + attach_timeout_ - reserved_time);
  while (started_io_count_ > 0 && !drain.has_expired())
    co_await idle_notification_.wait(drain.get_deadline());
  const Duration timeout =
      reserved_time + std::max<Duration>(drain.get_deadline() - environment_.get_time(), 0s);
  // Unlocks that are still in flight are abandoned: the fence drops the locks.
  fence("is detached");
  Status status = co_await node_.detach(get_id(), get_volume_id(), std::min(timeout, kMaxManagerCallTimeout));
  if (fence_progress_ < FenceProgress::kComplete)
    fence_progress_ = status.is_ok() ? FenceProgress::kComplete : FenceProgress::kTimedOut;
  fence_notification_.notify_all();
  while (started_io_count_ > 0) co_await idle_notification_.wait();
  // Otherwise the volume could stay busy for as long as this node lives.
  if (status.get_code() == ErrorCode::kTimeout || status.get_code() == ErrorCode::kUnavailable ||
      status.get_code() == ErrorCode::kBusy)
    node_.start_release(get_id(), get_volume_id());
  co_return status;
}

Task<> VolumeAttachment::contact_group(GroupChannel& channel, TimePoint deadline, bool* has_failed) {
  const IoContext io(io_state_.requester, io_state_.clock,
                     std::min(deadline, io_state_.clock.observe_time() + kContactTimeout));
  // A failure surfaces in the first IO to that group.
  const Status status = co_await channel.contact_replicas(io, get_volume_id());
  if (!status.is_ok() && has_failed != nullptr) *has_failed = true;
}

Task<bool> VolumeAttachment::contact_all_groups(TimePoint deadline) {
  const ChannelUse channel_use(*this);
  bool has_failed = false;
  TaskScope tasks(environment_);
  for (const auto& [group_id, channel] : channels_)
    tasks.spawn(contact_group(*channel, deadline, &has_failed));
  co_await tasks.wait_for_all();
  co_return !has_failed;
}

Task<> VolumeAttachment::wait_for_group(GroupId group_id) {
  if (is_fenced()) co_return;
  const ChannelUse channel_use(*this);
  const IoContext io(io_state_.requester, io_state_.clock, io_state_.clock.observe_time() + 1h);
  const BlockRange range{.segment = {.group_id = group_id}};
  std::ignore = co_await start_operation(io, range, get_channel(range).probe_replicas(io, get_volume_id()));
}

void VolumeAttachment::send_keepalive() {
  if (channels_.empty()) return;
  GroupChannel& channel = *channels_.nth(keepalive_count_++ % channels_.size())->second;
  io_state_.background_tasks.spawn(contact_group(channel, kNoDeadline));
}

}  // namespace twinblock
