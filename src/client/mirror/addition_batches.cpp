#include "client/mirror/addition_batches.h"

#include "base/simulation_hooks.h"

namespace twinblock {

AdditionBatches::Member::Member(AdditionBatches& batches, const IoContext& io, const BlockUpdate& update)
    : batches_(batches),
      io_(io),
      update_(update),
      queue_(batches.queues_[{update.range, io.get_access_generation()}]),
      notification_(io.get_environment()) {
  queue_.members.push_back(*this);
  if (queue_.leader == nullptr) queue_.leader = this;
}

AdditionBatches::Member::~Member() {
  if (!is_linked()) return;
  unlink();
  if (queue_.members.empty()) {
    batches_.queues_.erase({update_.range, io_.get_access_generation()});
  } else if (queue_.leader == this) {
    // The newest has the latest deadline. In a backlog, the oldest would always time out before its write.
    queue_.leader = &queue_.members.back();
    queue_.members.back().notification_.notify_one();
  }
}

Task<std::optional<Status>> AdditionBatches::Member::wait_for_turn() {
  while (!result_ && queue_.leader != this) {
    if (io_.has_expired())
      co_return Status(ErrorCode::kTimeout, "IO timed out behind a write to the same block");
    co_await notification_.wait(io_.get_deadline());
  }
  co_return result_;
}

void AdditionBatches::Member::select_batch() {
  for (Member& member : queue_.members) member.is_selected_ = &member != this;
}

void AdditionBatches::Member::apply_batch(MutableByteSpan block) {
  for (const Member& member : queue_.members) {
    if (!member.is_selected_) continue;
    mark_coverage("l10_addition_combined");
    apply_update(member.update_, block);
    member.io_.record_sent_write();
  }
}

void AdditionBatches::Member::complete_batch(const Status& status) {
  IntrusiveList<Member>& members = queue_.members;
  for (auto position = members.begin(); position != members.end();) {
    Member& member = *position++;
    const bool is_selected = std::exchange(member.is_selected_, false);
    // The leader's deadline is not theirs.
    if (&member == this || status.get_code() == ErrorCode::kTimeout) continue;
    if (!is_selected && is_rule_enabled(ProtocolRule::kL10FixedBatch)) continue;
    member.result_ = status;
    member.unlink();
    member.notification_.notify_one();
  }
}

}  // namespace twinblock
