#include "store/operation_order.h"

#include <algorithm>
#include <ranges>

namespace twinblock::store {

IntrusiveList<OperationOrder::Member>& OperationOrder::get_bucket(const std::optional<BlockRange>& range) {
  if (!range) return wide_operations_;
  const uint32_t unit = range->first_block / kStripeUnitBlockCount;
  if (range->get_end_block() > (unit + 1) * kStripeUnitBlockCount) return wide_operations_;
  return buckets_[(Random(hash_value(range->segment))() + unit) % buckets_.size()];
}

std::vector<Operation*> OperationOrder::list_operations() const {
  std::vector<Operation*> operations;
  for (const Member& member : operations_) operations.push_back(member.operation);
  return operations;
}

std::set<const Operation*> OperationOrder::list_awaited_client_writes() const {
  std::vector<const Operation*> waiters;
  std::set<const Operation*> writes;
  for (const Member& member : std::views::reverse(operations_)) {
    const Operation* operation = member.operation;
    const auto is_waiting = [&](const Operation* waiter) { return waiter->overlaps(operation->get_range()); };
    if (operation->is_client_write && std::ranges::none_of(waiters, is_waiting)) continue;
    waiters.push_back(operation);
    if (operation->is_client_write) writes.insert(operation);
  }
  return writes;
}

Operation::Operation(OperationOrder& order, Kind kind, std::optional<BlockRange> range)
    : order_(order),
      sequence_(order.next_sequence_++),
      kind_(kind),
      range_(range),
      bucket_(order.get_bucket(range)),
      finish_waiters_(order.environment_) {
  bucket_member_.operation = order_member_.operation = this;
  bucket_.push_back(bucket_member_);
  order.operations_.push_back(order_member_);
}

bool Operation::overlaps(const std::optional<BlockRange>& range) const {
  return !range_ || !range ||
         (range_->segment == range->segment && range_->first_block < range->get_end_block() &&
          range->first_block < range_->get_end_block());
}

bool Operation::is_blocked_by(const Operation& other) const {
  return (kind_ != Kind::kRead || other.kind_ != Kind::kRead) && overlaps(other.range_);
}

// Searches backwards, so that each operation of a chain on one block waits for its direct predecessor.
Operation* Operation::find_blocker() const {
  const bool is_wide = &bucket_ == &order_.wide_operations_;
  const auto& members = is_wide ? order_.operations_ : bucket_;
  for (auto earlier = members.iterator_to(is_wide ? order_member_ : bucket_member_);
       earlier != members.begin();) {
    if (is_blocked_by(*(--earlier)->operation)) return earlier->operation;
  }
  if (is_wide) return nullptr;
  for (const OperationOrder::Member& wide : order_.wide_operations_) {
    if (wide.operation->sequence_ > sequence_) break;
    if (is_blocked_by(*wide.operation)) return wide.operation;
  }
  return nullptr;
}

Task<> Operation::wait_for_grant() {
  while (Operation* blocker = find_blocker()) co_await blocker->finish_waiters_.wait();
}

void Operation::finish() {
  finish_waiters_.notify_all();
  bucket_member_.unlink();
  order_member_.unlink();
}

}  // namespace twinblock::store
