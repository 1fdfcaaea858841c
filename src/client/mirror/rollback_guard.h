#pragma once

#include <optional>

#include "client/io/attachment_io_state.h"
#include "client/mirror/mirror_group.h"
#include "client/queues/epoch_exchange.h"

namespace twinblock {

// C5: keeps one attachment from using replicas of one group that have lost what it has written or read.
// The guard of a queue checks nothing itself, and follows that of the node (see EpochExchange).
class RollbackGuard final : private MirrorGroup::EpochListener {
 public:
  RollbackGuard(AttachmentIoState& io_state, MirrorGroup& group, VolumeId volume_id);
  ~RollbackGuard() override;

  // A read, write or lock may be sent in the current epoch only if this is true.
  bool admits_io() const { return admits_io_; }
  // Succeeds once admits_io() is true. Fails with kDataLoss if the replicas have gone backwards.
  Task<Status> verify_replicas(const IoContext& io);

  // Call one of these two before the result of a step is used. On a queue they can fail with kStaleEpoch.
  Status record_acknowledged_write(const EpochContext& context, const SegmentId& segment,
                                   const BlockRun& run);
  Status record_read(const EpochContext& context, const SegmentId& segment, RunSpan runs);

  // Call at the fence.
  void end_waits() { verdict_changes_.notify_all(); }

  // The rest is for a node with queues. Call this after another thread has published a change.
  void apply_shared_changes();
  // On the node's thread: adds what the queues have seen to this guard and its group.
  void collect_observations();

 private:
  struct KnownBlock : ObservedBlock {
    bool is_missing = false;  // A later write of another node does not clear this.
  };
  // A member of the last epoch that was accepted.
  struct KnownReplica {
    ReplicaHistory history;
    bool was_in_sync = false;
    bool has_gone_back = false;  // Stays set, because the drive's next restart may hide it.
    bool has_merged_intact = false;
    bool has_merged_damaged = false;  // It has the commits that this node saw, but not all their writes.
  };

  void on_epoch_end() override;
  void on_epoch_start() override;

  Status add_queue_observations(const EpochContext& context, VolumeId volume_id,
                                const ObservedBlocks& blocks);
  Task<Status> wait_for_verdict(const IoContext& io);
  void publish_verdict();
  void end_queue_admission();
  Task<> check_for_queues();
  Status make_timeout_error() const;

  std::optional<int> find_member(const KnownReplica& known) const;
  bool has_stayed_in_sync(const KnownReplica& known) const;
  bool has_observations() const;
  bool has_running_replica() const;
  // Makes the current epoch the base of the next check.
  void advance_history();
  void accept_epoch();
  Task<> verify_in_background();
  Task<Status> check_epoch(const EpochContext& context);
  void check_merge_sources(const std::vector<pb::MergeSource>& sources);
  bool continues_accepted_history() const;
  bool is_first_missed_merge_listed() const;
  Task<Status> check_sequences(const EpochContext& context);
  // Returns whether the block still has exactly its known version.
  static Task<Result<bool>> check_block(const EpochContext& context, KnownBlock& block);
  bool is_resynchronized(bool are_known_blocks_unchanged) const;

  bool admits_io_ = true;
  bool is_queue_;
  EpochExchange* exchange_;  // Null for a node without queues.
  KnownBlock newest_write_;
  KnownBlock newest_read_;
  AttachmentIoState& io_state_;
  MirrorGroup& group_;
  VolumeId volume_id_;
  boost::container::small_vector<KnownReplica, 2> known_replicas_;
  Epoch last_salvage_epoch_{};
  Epoch accepted_epoch_{};
  std::shared_ptr<const std::string> accepted_record_ = std::make_shared<const std::string>();  // Serialized.
  Epoch refused_epoch_{};
  bool has_served_after_rollback_ = false;  // A replica that has gone back was found in_sync.
  bool has_unchecked_blocks_ = false;       // accepted_epoch_ has passed only the checks that need no read.
  Semaphore verification_lock_;
  bool is_checking_for_queues_ = false;
  uint64_t checked_request_id_ = 0;
  WaitQueue verdict_changes_{io_state_.clock.get_environment()};
};

}  // namespace twinblock
