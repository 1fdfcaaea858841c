// A drive can go backwards only while its target is down, so an epoch in which an in_sync replica has stayed
// up needs no check. Any other gets two, because each can miss a rollback that the other finds:
//
// - A target must have opened its drive at or above the commit sequence that this node last saw there. After
//   a second restart, the commits of the first recovery can hide the difference.
// - The attachment's newest write and read must still be there. Another node may have overwritten them.
//
// The sources of recent merges cover the case in which both miss. If the record no longer lists the
// first merge that an attachment has missed, it has no evidence, and refuses.
//
// Drives that have left the group cannot show a rollback, and a restore of the metadata can bring back others
// in their place. The record must therefore also descend from the accepted one (M6).
#include "client/mirror/rollback_guard.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "client/mirror/replica_fan_out.h"
#include "client/queues/shared_attachment.h"
#include "protocol/group_lineage.h"

namespace twinblock {

RollbackGuard::RollbackGuard(AttachmentIoState& io_state, MirrorGroup& group, VolumeId volume_id)
    : is_queue_(io_state.link != nullptr && io_state.link->is_queue()),
      exchange_(io_state.link != nullptr ? &io_state.link->get_channel(group.get_id()).epochs : nullptr),
      io_state_(io_state),
      group_(group),
      volume_id_(volume_id),
      verification_lock_(io_state.clock.get_environment(), 1) {
  group.add_epoch_listener(*this);
  if (exchange_ != nullptr && exchange_->publish_record(group)) io_state.link->notify_other_threads();
  if (is_queue_) {
    admits_io_ = false;
    return;
  }
  if (group.get_membership().is_serving) accept_epoch();
  publish_verdict();
}

RollbackGuard::~RollbackGuard() { end_queue_admission(); }

Status RollbackGuard::record_acknowledged_write(const EpochContext& context, const SegmentId& segment,
                                                const BlockRun& run) {
  const ObservedBlock block{{segment, run.first_block, 1}, run.version};
  if (is_queue_) return add_queue_observations(context, segment.get_volume_id(), {.newest_write = block});
  newest_write_ = {block};
  if (exchange_ != nullptr) exchange_->drop_newest_write();
  return {};
}

Status RollbackGuard::record_read(const EpochContext& context, const SegmentId& segment, RunSpan runs) {
  ObservedBlock block;
  for (const BlockRun& run : runs) {
    if (run.version > block.version && (run.has_data() || run.has_flag(kRunZero)))
      block = {{segment, run.first_block, 1}, run.version};
  }
  if (is_queue_) return add_queue_observations(context, segment.get_volume_id(), {.newest_read = block});
  if (block.version > newest_read_.version) newest_read_ = {block};
  return {};
}

Status RollbackGuard::add_queue_observations(const EpochContext& context, VolumeId volume_id,
                                             const ObservedBlocks& blocks) {
  if (context.is_current() && exchange_->add_observations(group_, volume_id, blocks)) return {};
  admits_io_ = false;
  return ErrorCode::kStaleEpoch;
}

void RollbackGuard::collect_observations() {
  const ObservedBlocks blocks = exchange_->take_observations(group_);
  if (blocks.newest_write.version != Version{}) newest_write_ = {blocks.newest_write};
  if (blocks.newest_read.version > newest_read_.version) newest_read_ = {blocks.newest_read};
}

void RollbackGuard::end_queue_admission() {
  if (exchange_ == nullptr || is_queue_) return;
  exchange_->set_admitted_epoch(std::nullopt);
  collect_observations();
}

void RollbackGuard::publish_verdict() {
  if (exchange_ == nullptr) return;
  const auto admitted_epoch = admits_io_ ? std::optional(group_.get_membership().epoch) : std::nullopt;
  if (exchange_->set_admitted_epoch(admitted_epoch)) io_state_.link->notify_other_threads();
}

void RollbackGuard::apply_shared_changes() {
  exchange_->adopt_newest_record(group_);
  if (is_queue_) {
    admits_io_ = exchange_->is_admitted(group_);
    verdict_changes_.notify_all();
  } else if (!admits_io_) {
    io_state_.background_tasks.spawn(check_for_queues());
  }
}

Task<> RollbackGuard::check_for_queues() {
  if (std::exchange(is_checking_for_queues_, true)) co_return;
  while (!admits_io_ && checked_request_id_ < exchange_->get_last_request_id()) {
    const uint64_t request_id = exchange_->get_last_request_id();
    const IoContext io(io_state_.requester, io_state_.clock,
                       io_state_.clock.observe_time() + io_state_.io_timeout);
    Status status = co_await verify_replicas(io);
    // Each request of a queue has a deadline of its own, and gets the fence from its own attachment (C4).
    if (!io_state_.requester.fence_status.is_ok()) break;
    if (status.is_ok() || status.get_code() == ErrorCode::kTimeout) continue;
    checked_request_id_ = request_id;
    exchange_->publish_check_error(request_id, std::move(status));
    io_state_.link->notify_other_threads();
  }
  is_checking_for_queues_ = false;
}

Task<Status> RollbackGuard::wait_for_verdict(const IoContext& io) {
  exchange_->adopt_newest_record(group_);
  for (uint64_t request_id = 0;; co_await verdict_changes_.wait(io.get_deadline())) {
    admits_io_ = exchange_->is_admitted(group_);
    if (admits_io_) co_return Status();
    TWINBLOCK_CO_RETURN_IF_ERROR(io_state_.requester.fence_status);
    if (io.has_expired()) co_return make_timeout_error();
    if (request_id == 0) {
      request_id = exchange_->add_check_request();
      io_state_.link->notify_other_threads();
    }
    TWINBLOCK_CO_RETURN_IF_ERROR(exchange_->get_check_error(request_id));
  }
}

Status RollbackGuard::make_timeout_error() const {
  return group_.make_timeout_error("its restarted replicas are not yet checked");
}

std::optional<int> RollbackGuard::find_member(const KnownReplica& known) const {
  for (int index = 0; index < group_.get_membership().get_replica_count(); ++index) {
    if (group_.get_replica(index).history.drive_hash == known.history.drive_hash) return index;
  }
  return std::nullopt;
}

// A replica with another join epoch has been resynchronized (E5).
bool RollbackGuard::has_stayed_in_sync(const KnownReplica& known) const {
  const std::optional<int> index = find_member(known);
  return index && has_replica(group_.get_membership().in_sync, *index) &&
         group_.get_replica(*index).history.join_epoch == known.history.join_epoch;
}

bool RollbackGuard::has_observations() const {
  return newest_write_.version != Version{} || newest_read_.version != Version{} ||
         std::ranges::any_of(known_replicas_,
                             [](const KnownReplica& known) { return known.history.commit_sequence != 0; });
}

bool RollbackGuard::has_running_replica() const {
  return std::ranges::any_of(known_replicas_, [this](const KnownReplica& known) {
    return known.was_in_sync && has_stayed_in_sync(known) &&
           group_.get_replica(*find_member(known)).history.incarnation == known.history.incarnation;
  });
}

void RollbackGuard::advance_history() {
  const Membership& members = group_.get_membership();
  const auto previous_replicas = std::exchange(known_replicas_, {});
  for (int index = 0; index < members.get_replica_count(); ++index) {
    known_replicas_.push_back({group_.get_replica(index).history, has_replica(members.in_sync, index)});
    for (const KnownReplica& previous : previous_replicas)
      known_replicas_.back().history.merge(previous.history);
  }
  accepted_epoch_ = members.epoch;
  accepted_record_ = group_.get_serialized_record();
  last_salvage_epoch_ = group_.get_last_salvage_epoch();
  has_served_after_rollback_ = false;
}

void RollbackGuard::accept_epoch() {
  advance_history();
  has_unchecked_blocks_ = false;
  admits_io_ = true;
  publish_verdict();
}

void RollbackGuard::on_epoch_end() {
  end_queue_admission();
  // Without writes, all that the epoch has returned precedes its install record, which the manager checks.
  if (!group_.get_membership().is_writable) return;
  for (KnownReplica& known : known_replicas_) {
    const std::optional<int> index = find_member(known);
    if (!index) continue;
    ReplicaHistory history = group_.get_replica(*index).history;
    history.commit_sequence = group_.get_replica(*index).commit_sequences[volume_id_];
    known.history.merge(history);
  }
}

void RollbackGuard::on_epoch_start() {
  if (exchange_ != nullptr && exchange_->publish_record(group_)) io_state_.link->notify_other_threads();
  if (is_queue_) {
    admits_io_ = exchange_->is_admitted(group_);
    return verdict_changes_.notify_all();
  }
  // Targets refuse attachments in the other phases, so IO only waits there for the next epoch.
  admits_io_ = !group_.get_membership().is_serving;
  if (admits_io_) return publish_verdict();
  if (!has_observations() || (has_running_replica() && !has_unchecked_blocks_) ||
      !is_rule_enabled(ProtocolRule::kC5))
    return accept_epoch();
  // Without waiting for IO: later restarts, moves and writes can hide a rollback.
  io_state_.background_tasks.spawn(verify_in_background());
}

Task<> RollbackGuard::verify_in_background() {
  co_await sleep_for(io_state_.clock.get_environment(), 0s);  // The group is in the middle of an update.
  const IoContext io(io_state_.requester, io_state_.clock,
                     io_state_.clock.observe_time() + io_state_.io_timeout);
  // The next IO repeats a check that has not completed, and reports a refusal.
  static_cast<void>(co_await verify_replicas(io));
  // A queue may have asked while the previous epoch was admitted.
  if (exchange_ != nullptr) co_await check_for_queues();
}

Task<Status> RollbackGuard::verify_replicas(const IoContext& io) {
  if (is_queue_) co_return co_await wait_for_verdict(io);
  while (!admits_io_) {
    if (refused_epoch_ == group_.get_membership().epoch) {
      co_return make_error(
          ErrorCode::kDataLoss,
          "the replicas of group {} cannot show the commits that this node has seen there: their drives were "
          "restored or have lost writes, or they restarted too often while it was out of contact; to accept "
          "their content, detach the volume and attach it again",
          to_integer(group_.get_id()));
    }
    if (io.has_expired()) co_return make_timeout_error();
    const Semaphore::Permit permit = co_await verification_lock_.acquire(1, io.get_deadline());
    const EpochContext context(io, group_);
    if (!permit || admits_io_ || refused_epoch_ == context.members.epoch) continue;
    Status status = co_await check_epoch(context);
    if (!status.is_ok() && status.get_code() != ErrorCode::kStaleEpoch) co_return status;
  }
  co_return Status();
}

// Succeeds if it has accepted or refused the epoch.
Task<Status> RollbackGuard::check_epoch(const EpochContext& context) {
  // An operator has accepted what the replicas hold (R5, R7).
  if (std::exchange(last_salvage_epoch_, group_.get_last_salvage_epoch()) < group_.get_last_salvage_epoch()) {
    known_replicas_.clear();
    accepted_epoch_ = last_salvage_epoch_;
    accepted_record_ = group_.get_serialized_record();
    has_served_after_rollback_ = newest_write_.is_missing = newest_read_.is_missing = false;
  }
  check_merge_sources(group_.get_retained_merge_sources());
  check_merge_sources(group_.get_recent_merge_sources());
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await check_sequences(context));
  const bool has_evidence = is_first_missed_merge_listed() && continues_accepted_history();
  bool are_known_blocks_unchanged = true;
  for (KnownBlock* block : {&newest_write_, &newest_read_}) {
    const Result<bool> is_unchanged = co_await check_block(context, *block);
    // A reservation can refuse reads for longer than the record lists this merge.
    if (is_unchanged.get_code() == ErrorCode::kReservationConflict && context.is_current() && has_evidence &&
        (!has_served_after_rollback_ || is_resynchronized(false))) {
      advance_history();
      has_unchecked_blocks_ = true;
    }
    if (!is_unchanged.is_ok()) co_return is_unchanged.get_status();
    are_known_blocks_unchanged &= *is_unchanged;
  }
  if (!context.is_current()) co_return ErrorCode::kStaleEpoch;
  if (newest_write_.is_missing || newest_read_.is_missing || !has_evidence ||
      (has_served_after_rollback_ && !is_resynchronized(are_known_blocks_unchanged))) {
    mark_coverage("c5_refused");
    spdlog::error("attachment {} refuses epoch {} of group {}: its replicas may have gone backwards",
                  to_integer(io_state_.requester.attachment_id), to_integer(context.members.epoch),
                  to_integer(group_.get_id()));
    refused_epoch_ = context.members.epoch;
  } else {
    mark_coverage("c5_accepted");
    accept_epoch();
  }
  co_return Status();
}

// The lists of a record are bounded, and an accepted epoch may have reached no replica. A complete replica
// that still had all commits that this node has seen then proves the same.
bool RollbackGuard::continues_accepted_history() const {
  pb::GroupRecord record;
  pb::GroupRecord accepted_record;
  TWINBLOCK_CHECK(record.ParseFromString(*group_.get_serialized_record()) &&
                  accepted_record.ParseFromString(*accepted_record_));
  return descends_from(record, accepted_record) ||
         std::ranges::any_of(known_replicas_, [](const KnownReplica& known) {
           return known.was_in_sync && known.history.commit_sequence != 0 && known.has_merged_intact &&
                  !known.has_merged_damaged;
         });
}

// A later merge starts from the install record of that one, which the manager checks.
bool RollbackGuard::is_first_missed_merge_listed() const {
  return accepted_epoch_ >= group_.get_last_unlisted_merge_epoch() ||
         std::ranges::any_of(group_.get_retained_merge_sources(), [this](const pb::MergeSource& source) {
           return Epoch{source.last_dropped_merge_epoch()} <= accepted_epoch_ &&
                  accepted_epoch_ < Epoch{source.merge_epoch()};
         });
}

void RollbackGuard::check_merge_sources(const std::vector<pb::MergeSource>& sources) {
  for (KnownReplica& known : known_replicas_) {
    for (const pb::MergeSource& source : sources) {
      // A merge before accepted_epoch_ cannot have dropped a write that this node has seen since.
      if (source.drive_checksum() != known.history.drive_checksum ||
          source.incarnation() != known.history.incarnation || Epoch{source.merge_epoch()} < accepted_epoch_)
        continue;
      known.has_merged_intact = source.retained_commit_sequence() >= known.history.commit_sequence;
      known.has_gone_back |= !known.has_merged_intact;
      const auto& volume_ids = source.damaged_volume_ids();
      known.has_merged_damaged |=
          source.damaged_commit_sequence() != 0 &&
          (volume_ids.empty() || std::ranges::count(volume_ids, to_integer(volume_id_)) > 0) &&
          source.damaged_commit_sequence() <= known.history.commit_sequence;
      has_served_after_rollback_ |= known.has_gone_back && known.was_in_sync;
    }
  }
}

Task<Status> RollbackGuard::check_sequences(const EpochContext& context) {
  ReplicaFanOut fan_out(context, {.segment = {.group_id = group_.get_id(),
                                              .namespace_id = get_volume_namespace_id(volume_id_)}});
  fan_out.send(context.members.all, Opcode::kProbe);
  TWINBLOCK_CO_RETURN_IF_ERROR(co_await fan_out);
  if (!context.is_current()) co_return ErrorCode::kStaleEpoch;
  for (KnownReplica& known : known_replicas_) {
    const std::optional<int> index = find_member(known);
    if (!index || group_.get_replica(*index).history.incarnation == known.history.incarnation) continue;
    const ReplyHeader& reply = fan_out.get_reply(*index);
    known.has_gone_back |= reply.opened_commit_sequence < known.history.commit_sequence;
    has_served_after_rollback_ |= known.has_gone_back && has_stayed_in_sync(known);
  }
  co_return Status();
}

Task<Result<bool>> RollbackGuard::check_block(const EpochContext& context, KnownBlock& block) {
  const KnownBlock expected = block;
  if (expected.version == Version{}) co_return true;
  ReplicaViews views;
  ReplicaFanOut fan_out(context, expected.range, &views);
  fan_out.send(context.members.in_sync, Opcode::kRead, ReadMode::kMetadata);
  const Status status = co_await fan_out;
  if (status.get_code() == ErrorCode::kStaleLayer) {
    block = {};  // A compaction has removed its layer.
    co_return false;
  }
  TWINBLOCK_CO_RETURN_IF_ERROR(status);
  bool is_unchanged = true;
  for (ReplicaMask rest = context.members.in_sync; rest != 0; rest &= rest - 1) {
    const RunList& runs = views[std::countr_zero(rest)].content.runs;
    const BlockRun run = runs.empty() ? BlockRun{} : runs.front();
    if (run.has_flag(kRunLost) || run.has_flag(kRunSuspect)) {
      block = {};  // The loss is known, and reads report it.
      co_return false;
    }
    block.is_missing |= run.version < expected.version;
    is_unchanged &= run.version == expected.version;
  }
  if (is_unchanged) block.is_missing = false;
  co_return is_unchanged;
}

// Whether a replica that went back has merged with one that did not (E4). If that one has left the group, and
// the record no longer lists the merge, only the known blocks can show it.
bool RollbackGuard::is_resynchronized(bool are_known_blocks_unchanged) const {
  return std::ranges::any_of(known_replicas_, [&](const KnownReplica& known) {
    if (known.has_merged_damaged) return false;
    return known.has_merged_intact ||
           (!known.has_gone_back && (are_known_blocks_unchanged || find_member(known)));
  });
}

}  // namespace twinblock
