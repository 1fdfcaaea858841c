#include "client/control/delegated_repairs.h"

namespace twinblock {
namespace {

constexpr int kMaxWorkerCount = 16;
constexpr Duration kRepairTimeout = 5s;

}  // namespace

void DelegatedRepairs::add_delegation(const pb::RepairDelegation& delegation) {
  if (client_ == nullptr) client_ = create_mirror_client(environment_, data_network_);
  client_->update_group(delegation.group());
  last_deadline_ = environment_.get_time() + kRepairTimeout;
  for (const pb::VersionedRange& range : delegation.ranges()) {
    const SegmentId segment{.group_id = GroupId{delegation.group_id()},
                            .index = range.segment_index(),
                            .namespace_id = NamespaceId{delegation.volume_id()}};
    repairs_[{segment, range.first_block(), range.block_count()}] = {
        Epoch{delegation.epoch()}, delegation.group().replicas_size(), last_deadline_};
  }
  while (worker_count_ < kMaxWorkerCount && !repairs_.empty()) workers_.spawn(run_worker());
}

Task<> DelegatedRepairs::run_worker() {
  ++worker_count_;
  while (!repairs_.empty()) {
    // In a cycle, so that the repeated ranges of an unreachable group do not starve the others.
    const auto next = repairs_.upper_bound(last_range_);
    const auto entry = repairs_.extract(next == repairs_.end() ? repairs_.begin() : next);
    last_range_ = entry.key();
    const Repair& repair = entry.mapped();
    if (environment_.get_time() >= repair.deadline) continue;
    const Status status = co_await client_->repair_range(entry.key(), repair.epoch, false, repair.deadline);
    if (status.get_code() == ErrorCode::kNoSpace) co_await report_no_space(entry.key(), repair);
  }
  --worker_count_;
}

Task<> DelegatedRepairs::report_no_space(BlockRange range, Repair repair) {
  const RequestHeader header{
      .opcode = Opcode::kProbe, .flags = kProbeRepairLacksSpace.mask, .epoch = repair.epoch, .range = range};
  // The manager repeats the delegation until the replicas have reported.
  for (int index = 0; index < repair.replica_count; ++index)
    std::ignore = co_await client_->call_replica(index, header, repair.deadline);
}

void DelegatedRepairs::run_tick() {
  if (client_ != nullptr && workers_.is_empty() && environment_.get_time() >= last_deadline_ + kRepairTimeout)
    client_.reset();
}

}  // namespace twinblock
