#include "target/data/write_combiner.h"

#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

constexpr size_t kMaxWaiterCount = 1024;

}  // namespace

WriteCombiner::Request::Request(WriteCombiner& combiner, const BlockRange& block, Token token)
    : environment_(combiner.environment_),
      slot_(combiner.get_slot(block)),
      token_(token),
      notification_(environment_) {
  slot_.waiters.push_back(*this);
  ++slot_.waiter_count;
}

void WriteCombiner::Request::assign_role(Role role) {
  if (!is_linked()) return;
  unlink();
  --slot_.waiter_count;
  role_ = role;
  notification_.notify_one();
}

Task<> WriteCombiner::Request::wait_for_role() {
  // Only the simulator's fault point waits without a leader, and so for a lazy settle message.
  co_await notification_.wait(environment_.get_time() +
                              (slot_.leader_token != Token{} ? kLeaderTimeout : 300ms));
  if (role_ == Role::kWaiting) {
    mark_coverage("t7_leader_timeout");
    release_slot(slot_);
  }
}

WriteCombiner::Slot& WriteCombiner::get_slot(const BlockRange& block) {
  return (*slots_)[(hash_value(block.segment) + block.first_block) % slots_->size()];
}

WriteCombiner::Role WriteCombiner::add_token(const BlockRange& block, Token token) {
  if (slots_ == nullptr) slots_ = std::make_unique<Slots>();
  Slot& slot = get_slot(block);
  if (slot.block != block) {
    if (slot.waiter_count > 0) return Role::kIndependent;
    release_slot(slot);
    slot.block = block;
  }
  if (slot.leader_token != Token{})
    return slot.waiter_count < kMaxWaiterCount ? Role::kWaiting : Role::kIndependent;
  if (should_inject_fault("write_waits_without_leader")) return Role::kWaiting;
  if (++slot.writer_count < kMinimumWriterCount) return Role::kIndependent;
  slot.leader_token = token;
  return Role::kLeader;
}

void WriteCombiner::count_write(const BlockRange& range) {
  Slot& slot = get_slot(range);
  if (slot.block == range && slot.writer_count > 0) --slot.writer_count;
}

void WriteCombiner::record_settled_runs(const SegmentId& segment, RunSpan runs) {
  if (slots_ == nullptr) return;
  for (const BlockRun& run : runs) {
    const BlockRange block{segment, run.first_block, run.block_count};
    Slot& slot = get_slot(block);
    const Token token = run.version.get_token();
    if (slot.block != block || run.has_flag(kRunLost)) continue;

    const bool is_leader_done = slot.leader_token != Token{} && token >= slot.leader_token;
    const bool is_contended = slot.waiter_count + 1 >= kMinimumWriterCount;
    // The next leader is answered first, so that its write overlaps with the other replies.
    if (is_leader_done && is_contended) promote_last_waiter(slot, token);
    while (!slot.waiters.empty() &&
           (slot.waiters.front().token_ < token || !is_rule_enabled(ProtocolRule::kT7))) {
      mark_coverage("t7_superseded");
      slot.waiters.front().assign_role(Role::kSuperseded);
    }
    if (is_leader_done && !is_contended) release_slot(slot);
  }
}

// Without a waiter above `settled_token`, the next writer to arrive becomes the leader.
void WriteCombiner::promote_last_waiter(Slot& slot, Token settled_token) {
  Request& request = slot.waiters.back();
  slot.writer_count = kMinimumWriterCount;
  slot.leader_token = request.token_ > settled_token ? request.token_ : Token{};
  if (slot.leader_token != Token{}) request.assign_role(Role::kLeader);
}

void WriteCombiner::release_slot(Slot& slot) {
  while (!slot.waiters.empty()) slot.waiters.front().assign_role(Role::kIndependent);
  slot.writer_count = 0;
  slot.leader_token = Token{};
}

void WriteCombiner::release_all() {
  if (slots_ == nullptr) return;
  for (Slot& slot : *slots_) release_slot(slot);
}

}  // namespace twinblock
