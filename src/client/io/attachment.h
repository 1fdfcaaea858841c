#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/status.h"
#include "client/io/addition.h"
#include "client/io/block_status.h"
#include "client/io/io_timeout.h"
#include "client/io/write_options.h"
#include "io/environment.h"
#include "io/task.h"
#include "protocol/node_control.pb.h"

namespace twinblock {

constexpr size_t kMaxIoSizeBytes = 32 << 20;
constexpr Duration kReservationLifetime = 4s;

using ReservationApproval = std::function<Task<Status>()>;

// Offsets and sizes are multiples of 512 bytes. Each 4 KiB block of an IO is atomic and linearizable (G2).
// Input bytes are copied before the first suspension (C2). IO fails with kInvalidArgument, kOutOfRange,
// kReadOnly, kReservationConflict, kNoSpace, kDataLoss, kTimeout or kFenced; a failed write is indeterminate.
//
// Any operation may be cancelled, which counts as a failure. Complete or cancel all operations before
// destroying the attachment. Destroying it without detach() leaves it attached, as a crash does.
//
// C4: a failed write never replaces a later one, provided that it is stopped before anyone is told of the
// failure. Destroying its task stops one operation, and abort_io() stops all of them. Except after
// abort_io(), a write returns kFenced only once it cannot take effect any more, and otherwise kTimeout.
class Attachment {
 public:
  virtual ~Attachment() = default;

  virtual AttachmentId get_id() const = 0;
  virtual pb::AttachmentMode get_mode() const = 0;
  // It may lack the registrants, and the attachments of other nodes.
  virtual const pb::VolumeState& get_volume_state() const = 0;
  virtual Duration get_io_timeout() const { return kDefaultIoTimeout; }
  virtual bool is_fenced() const = 0;
  // F1: the fence of the attachment that it resumes is incomplete, so its IO to some groups may wait.
  virtual bool is_awaiting_fence() const { return false; }
  // Whether any group has completed that fence.
  virtual bool has_resumed_group() const { return true; }
  // Called after a resize, a reservation change or the fence. It must not destroy the attachment.
  virtual void set_change_callback(std::function<void()> callback) = 0;
  // Rises when a reservation takes write access away or this node's key is preempted. An operation is bound
  // to the generation at its start. A caller that starts it later than its command arrived records the
  // generation at the arrival, and fails the command if it differs at the start.
  virtual uint32_t get_access_generation() const = 0;
  // F7: another node has preempted this node's key, and this attachment has not registered since.
  virtual bool is_preempted() const { return false; }
  // Whether, in addition, a reservation excludes this node.
  virtual bool is_excluded_by_preemption() const { return false; }
  // Fails all started and future IO with kFenced. From this call on, no chunk of it takes a token or is sent
  // or resent. A shared attachment is then released at the manager, which drops its locks; any other stays
  // attached there until detach(). The change callback is not called.
  virtual void abort_io() = 0;
  // Reports to the manager a request that a front end has failed without starting it.
  virtual void record_refused_request(const Status& /*error*/) {}
  // The operations that are waiting for the volume's IOPS or bandwidth limit.
  virtual size_t get_rate_limited_count() const { return 0; }
  // G5: the time of `environment`, less the pauses of this process.
  virtual TimePoint get_running_time(Environment& environment) const { return environment.get_time(); }
  // F4: the total of this machine's pauses that only other clocks show. See HiddenPauseMeter.
  virtual Duration get_hidden_pause() const { return {}; }
  // That total includes the pauses before this time.
  virtual TimePoint get_pause_check_time() const { return TimePoint::max(); }
  // Both advance that time. The first asks another group on each call, and the second takes at most 1 s.
  virtual void probe_next_group() {}
  virtual Task<> probe_all_groups() { co_return; }
  // Completes once a group of the volume has answered a probe, or IO to it would fail at once.
  virtual Task<> wait_for_group(GroupId /*group_id*/) { co_return; }

  virtual Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) = 0;
  // Durable on every replica when it succeeds (G1).
  virtual Task<Status> write(uint64_t offset_bytes, ByteSpan data, WriteOptions options = {}) = 0;
  // Discard and write-zeroes, of any size: the range reads as zeros and its whole blocks are deallocated.
  virtual Task<Status> write_zeroes(uint64_t offset_bytes, uint64_t size_bytes,
                                    WriteOptions options = {}) = 0;
  // Atomic, within one block. Fails with kMiscompare, and writes nothing, if the bytes differ from
  // `expected`.
  virtual Task<Status> compare_and_write(uint64_t offset_bytes, ByteSpan expected, ByteSpan data,
                                         WriteOptions options = {}) = 0;
  // The same, but a miscompare stores the compared bytes in `current`, which is empty or as large as `data`.
  // It may overlap `expected`.
  virtual Task<Status> compare_and_exchange(uint64_t /*offset_bytes*/, ByteSpan /*expected*/,
                                            ByteSpan /*data*/, MutableByteSpan /*current*/,
                                            WriteOptions /*options*/ = {}) {
    co_return Status(ErrorCode::kInvalidArgument, "this attachment has no compare-and-exchange");
  }
  // Atomic. `offset_bytes` is a multiple of 8, and `addition` must outlive the task.
  virtual Task<Status> fetch_and_add(uint64_t /*offset_bytes*/, Addition& /*addition*/) {
    co_return Status(ErrorCode::kInvalidArgument, "this attachment has no fetch-and-add");
  }
  // Completed writes are already durable, so this only reports a fence that this node knows of.
  virtual Task<Status> flush() = 0;
  // Fails with kFenced if a fence was reported to anyone before this call. Takes one round trip.
  virtual Task<Status> check_attachment() { return flush(); }

  // Takes one round trip, and reads no data. Without a block map, the whole range counts as data.
  virtual Task<Result<BlockStatus>> get_block_status(ByteRange range) {
    co_return BlockStatus{{range}, range.get_end()};
  }

  // Fills in the ids and the idempotency key of `request`.
  virtual Task<Result<pb::Reservation>> change_reservation(pb::ReservationRequest request) = 0;
  // The same for a caller that can abandon the command. It starts within kReservationLifetime of a call of
  // `approve` that has succeeded, or never.
  virtual Task<Result<pb::Reservation>> change_approved_reservation(pb::ReservationRequest request,
                                                                    ReservationApproval approve) {
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await approve());
    co_return co_await change_reservation(std::move(request));
  }
  // Announces detach(). Until then the attachment stays at the manager even after abort_io(), and a
  // reservation report still succeeds unless someone has fenced it.
  virtual void begin_detach() {}
  // Refuses new IO, waits for started IO, and returns once the targets reject the attachment. IO that would
  // make it exceed the attach timeout fails.
  virtual Task<Status> detach() = 0;
};

}  // namespace twinblock
