#include "client/io/write_gate.h"

#include "client/queues/shared_attachment.h"

namespace twinblock {

WriteGate::WriteGate(Environment& environment, AttachmentLink* link)
    : environment_(environment),
      link_(link),
      shared_(link != nullptr ? link->get_shared()->write_gate : own_shared_) {
  const std::lock_guard lock(shared_.mutex_);
  shared_.gates_.push_back(this);
}

WriteGate::~WriteGate() {
  TWINBLOCK_CHECK(running_chunk_count_ == 0);
  const std::lock_guard lock(shared_.mutex_);
  std::erase(shared_.gates_, this);
}

std::optional<TimePoint> WriteGate::poll_hold() {
  {
    const std::lock_guard lock(shared_.mutex_);
    if (is_open()) return std::nullopt;
    if (environment_.get_time() < shared_.hold_.end_time) return shared_.hold_.end_time;
    mark_coverage("s8_hold_expired");
    shared_.is_held_ = false;
  }
  notify_all_threads();
  return std::nullopt;
}

Task<Status> WriteGate::wait_until_open(const IoContext& io) {
  while (const std::optional<TimePoint> end_time = poll_hold()) {
    const bool has_expired = io.has_expired();  // It can notice a pause, and fence the attachment (F2).
    TWINBLOCK_CO_RETURN_IF_ERROR(io.get_requester().fence_status);
    if (has_expired) {
      mark_coverage("s7_held_write_timed_out");
      co_return Status(ErrorCode::kTimeout, "IO timed out while a snapshot paused the volume's writes");
    }
    mark_coverage("s7_write_held");
    co_await changes_.wait(std::min(*end_time, io.get_deadline()));
  }
  co_return Status();
}

void WriteGate::notify_waiters() {
  changes_.notify_all();
  if (drain_notification_ != nullptr) drain_notification_->notify_all();
}

void WriteGate::notify_all_threads() {
  notify_waiters();
  if (link_ != nullptr) link_->notify_other_threads();
}

void WriteGate::report_drain() {
  if (link_ != nullptr && link_->is_queue()) link_->notify_node_thread();
  if (drain_notification_ != nullptr) drain_notification_->notify_all();
}

void WriteGate::start_hold(const WriteHold& hold, WaitQueue& drain_notification) {
  TWINBLOCK_CHECK(link_ == nullptr || !link_->is_queue());
  TWINBLOCK_CHECK(hold.release_deadline <= hold.end_time);
  drain_notification_ = &drain_notification;
  const std::lock_guard lock(shared_.mutex_);
  shared_.hold_ = hold;
  shared_.is_held_ = true;
}

bool WriteGate::is_held_by(uint64_t attempt_id) const {
  return !is_open() && shared_.hold_.attempt_id == attempt_id;
}

bool WriteGate::has_hold(uint64_t attempt_id) const {
  const std::lock_guard lock(shared_.mutex_);
  return is_held_by(attempt_id);
}

bool WriteGate::has_running_chunks() const {
  const std::lock_guard lock(shared_.mutex_);
  return std::ranges::any_of(shared_.gates_,
                             [](const WriteGate* gate) { return gate->has_running_chunks_.load(); });
}

bool WriteGate::release_hold(uint64_t attempt_id, const std::function<void()>& adopt_layer) {
  {
    const std::lock_guard lock(shared_.mutex_);
    if (!is_held_by(attempt_id)) return false;
    // S8: other nodes may soon resume in the old layer, and their writes must not meet half-switched
    // replicas.
    if (environment_.get_time() > shared_.hold_.release_deadline &&
        is_rule_enabled(ProtocolRule::kS8ReleaseWindow)) {
      mark_coverage("s8_release_too_late");
      return false;
    }
    shared_.hold_.end_time = kNoDeadline;  // No queue ends the hold during the adoption.
  }
  adopt_layer();
  end_hold(attempt_id);
  return true;
}

void WriteGate::end_hold(uint64_t attempt_id) {
  {
    const std::lock_guard lock(shared_.mutex_);
    if (!is_held_by(attempt_id)) return;
    shared_.is_held_ = false;
  }
  notify_all_threads();
}

}  // namespace twinblock
