#pragma once

#include <functional>
#include <optional>

#include "base/ids.h"
#include "base/status.h"
#include "client/control/pause_clock.h"
#include "client/io/replica_wait.h"
#include "client/io/write_options.h"
#include "client/layers/layer_view.h"
#include "client/queues/mailbox.h"
#include "protocol/write_access.h"

namespace twinblock {

inline bool is_overlapping(const BlockRange& left, const BlockRange& right) {
  return left.first_block < right.get_end_block() && right.first_block < left.get_end_block() &&
         left.segment == right.segment;
}

// The identity under which requests are sent: an attachment, or id 0 for an agent.
struct Requester {
  AttachmentId attachment_id{};
  bool can_write = true;
  uint32_t access_generation = 0;
  Status fence_status;  // Once it is an error, no request is sent any more (C2).
  std::function<void()> on_fenced_by_target;
  std::function<void(const WriteAccess&)> on_access_reported;  // F7, by a target.
  LayerView* layer_view = nullptr;                             // Null for an agent.
  PostFunction post;  // Reaches its thread. Empty for a node without queues.
};

// What all fan-outs of one IO share.
class IoContext {
 public:
  // Pauses of this process extend `deadline` (G5).
  IoContext(Requester& requester, PauseClock& clock, TimePoint deadline, uint8_t request_flags = 0)
      : requester_(requester),
        clock_(clock),
        access_generation_(requester.access_generation),
        request_flags_(request_flags) {
    set_deadline(deadline);
  }

  Requester& get_requester() const { return requester_; }
  PauseClock& get_clock() const { return clock_; }
  Environment& get_environment() const { return clock_.get_environment(); }
  // As of submission, so that a write cannot land after its access was taken away and returned.
  uint32_t get_access_generation() const { return access_generation_; }
  uint8_t get_request_flags() const { return request_flags_; }
  // Whether its data waits for the link's window.
  bool is_bulk() const { return is_bulk_; }
  void set_bulk(bool is_bulk) { is_bulk_ = is_bulk; }
  // C4: whether any of its data may be on the way to a target.
  bool has_sent_write() const { return has_sent_write_; }
  void record_sent_write() const { has_sent_write_ = true; }
  std::optional<ReplicaWait>& get_longest_wait() const { return longest_wait_; }
  const WriteOptions& get_write_options() const { return write_options_; }
  void set_write_options(const WriteOptions& options) { write_options_ = options; }

  void set_deadline(TimePoint deadline) {
    deadline_ = deadline;
    initial_pause_ = clock_.get_total_pause();
  }
  TimePoint get_deadline() const {
    return deadline_ == kNoDeadline ? kNoDeadline : deadline_ + (clock_.get_total_pause() - initial_pause_);
  }
  bool has_expired() const { return has_expired(clock_.observe_time()); }
  // Precondition: `now` is from PauseClock::observe_time().
  bool has_expired(TimePoint now) const { return now >= get_deadline(); }

 private:
  Requester& requester_;
  PauseClock& clock_;
  TimePoint deadline_;
  Duration initial_pause_{};
  WriteOptions write_options_;
  uint32_t access_generation_;
  uint8_t request_flags_;
  bool is_bulk_ = false;
  mutable bool has_sent_write_ = false;
  mutable std::optional<ReplicaWait> longest_wait_;
};

}  // namespace twinblock
