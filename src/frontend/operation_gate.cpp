#include "frontend/operation_gate.h"

namespace twinblock {

void OperationGate::report_status(const Status& status) {
  if (status.get_code() != ErrorCode::kTimeout) return;
  Operations expired;
  for (Operation& operation : waiting_) {
    if (operation.arrival_time_ + request_timeout_ > attachment_.get_running_time(environment_)) break;
    expired.push_back(&operation);
  }
  // Latest first, so that the removal of one starts none of the others.
  for (; !expired.empty(); expired.pop_back()) {
    remove_operation(*expired.back());
    expired.back()->start_.notify_one();
  }
}

void OperationGate::add_operation(Operation& operation) {
  operation.start_sequence_ = 0;
  operation.arrival_sequence_ = advance_sequence();
  if (operation.mode_ == Mode::kAlone && alone_count_++ == 0) {
    for (Operation& other : running_) index_operation(other);
  }
  if (alone_count_ == 0) return start_operation(operation);
  operation.blocker_count_ = find_conflicts(operation).size();
  index_operation(operation);
  if (operation.blocker_count_ == 0) return start_operation(operation);
  waiting_.push_back(operation);
}

void OperationGate::remove_operation(Operation& operation) {
  if (is_stalled(operation, kRequestTimeout)) last_stall_time_ = environment_.get_time();
  operation.AutoUnlinkHook::unlink();
  if (alone_count_ == 0) return;
  operation.RangeHook::unlink();
  Operations conflicts = find_conflicts(operation);
  std::ranges::sort(conflicts, {}, &Operation::arrival_sequence_);
  for (Operation* other : conflicts) {
    if (other->arrival_sequence_ > operation.arrival_sequence_ && --other->blocker_count_ == 0)
      start_operation(*other);
  }
  if (operation.mode_ == Mode::kAlone && --alone_count_ == 0) {
    range_index_.clear();
    max_indexed_size_bytes_ = 0;
  }
}

void OperationGate::index_operation(Operation& operation) {
  range_index_.insert(operation);
  max_indexed_size_bytes_ = std::max(max_indexed_size_bytes_, operation.range_.size_bytes);
}

void OperationGate::start_operation(Operation& operation) {
  operation.AutoUnlinkHook::unlink();
  running_.push_back(operation);
  operation.start_sequence_ = advance_sequence();
  operation.start_.notify_one();
}

OperationGate::Operations OperationGate::find_conflicts(const Operation& operation) {
  const ByteRange& range = operation.range_;
  Operations conflicts;
  for (auto other = range_index_.lower_bound(range.offset_bytes -
                                             std::min(range.offset_bytes, max_indexed_size_bytes_));
       other != range_index_.end() && other->range_.offset_bytes < range.get_end(); ++other) {
    const bool is_shared = operation.sharing_key_.owner != nullptr &&
                           other->sharing_key_ == operation.sharing_key_ && other->range_ == range;
    if (other->range_.get_end() > range.offset_bytes && !is_shared &&
        (operation.mode_ == Mode::kAlone || other->mode_ == Mode::kAlone))
      conflicts.push_back(&*other);
  }
  return conflicts;
}

}  // namespace twinblock
