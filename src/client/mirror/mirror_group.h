#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <vector>

#include "client/io/io_context.h"
#include "client/mirror/replica_latency.h"
#include "client/transport/connection_pool.h"
#include "protocol/group_record.h"
#include "protocol/node_control.pb.h"

namespace twinblock {

// Bit i stands for replica i of one epoch.
using ReplicaMask = uint32_t;
constexpr ReplicaMask to_mask(int replica_index) { return ReplicaMask{1} << replica_index; }
constexpr bool has_replica(ReplicaMask mask, int replica_index) {
  return (mask & to_mask(replica_index)) != 0;
}

// The replicas of one epoch. Epoch 0 means that no record has arrived yet.
struct Membership {
  Epoch epoch{};
  ReplicaMask all = 0;
  ReplicaMask in_sync = 0;
  ReplicaMask replacements = 0;  // Syncing, and not known to have been complete before.
  bool is_serving = false;       // Admits attachments.
  bool is_writable = false;
  bool needs_exact_reads = false;  // See GroupRecord.unrepaired_volume_ids.

  int get_replica_count() const { return std::popcount(all); }
  // Precondition: in_sync != 0.
  int get_lock_owner() const { return std::countr_zero(in_sync); }
};

// C5: what a node has seen of one replica.
struct ReplicaHistory {
  // The highest that a read or write has returned. It is meaningful only for this drive and incarnation.
  uint64_t commit_sequence = 0;
  size_t drive_hash = 0;        // Of its UUID.
  uint32_t drive_checksum = 0;  // The same, as the manager computes it.
  uint64_t incarnation = 0;
  Epoch join_epoch{};

  void merge(const ReplicaHistory& other) {
    if (drive_hash == other.drive_hash && incarnation == other.incarnation)
      commit_sequence = std::max(commit_sequence, other.commit_sequence);
  }
};

struct GroupObserverTag;

// A node's knowledge of one mirror group, shared by its attachments.
class MirrorGroup {
 public:
  struct Replica {
    TargetConnection* connection = nullptr;
    TargetConnection::WriteWindow* write_window = nullptr;
    uint64_t grant_count = 0;  // T6: the highest received in this epoch.
    ReplicaHistory history;    // Without commit_sequence, which each volume has for this epoch:
    boost::unordered_flat_map<VolumeId, uint64_t> commit_sequences;
    ReplicaLag lag;
    ReadLatency reads;
  };

  // Is called before and after the group adopts a newer record.
  class EpochListener : public AutoUnlinkHook {
   public:
    virtual ~EpochListener() = default;
    virtual void on_epoch_end() = 0;
    virtual void on_epoch_start() = 0;
  };

  // A fan-out in progress.
  class Observer : public TaggedHook<GroupObserverTag> {
   public:
    virtual ~Observer() = default;
    virtual const Requester& get_requester() const = 0;
    // Must cancel the observer's calls.
    virtual void abort(Status status) = 0;
  };

  MirrorGroup(ConnectionPool& connections, GroupId id) : connections_(connections), id_(id) {}
  MirrorGroup(const MirrorGroup&) = delete;
  MirrorGroup& operator=(const MirrorGroup&) = delete;
  ~MirrorGroup();

  GroupId get_id() const { return id_; }
  const Membership& get_membership() const { return membership_; }
  Replica& get_replica(int index) { return replicas_[index]; }
  const std::string& get_drive_uuid(int index) const { return drive_uuids_[index]; }
  // Of the current epoch. Never null.
  const std::shared_ptr<const std::string>& get_serialized_record() const { return serialized_record_; }
  Epoch get_last_salvage_epoch() const { return last_salvage_epoch_; }
  const std::vector<pb::MergeSource>& get_recent_merge_sources() const { return recent_merge_sources_; }
  const std::vector<pb::MergeSource>& get_retained_merge_sources() const { return retained_merge_sources_; }
  Epoch get_last_unlisted_merge_epoch() const { return last_unlisted_merge_epoch_; }
  // See GroupRecord.unrepaired_volume_ids.
  bool is_volume_unrepaired(VolumeId volume_id) const {
    return std::ranges::count(unrepaired_volume_ids_, to_integer(volume_id)) > 0;
  }
  // Since when every epoch that this node has seen has had a replacement. Precondition: the current one has.
  TimePoint get_replacement_time() const { return replacement_time_; }
  // Whether it serves, and no replica is known to leave requests unanswered.
  bool is_responsive() const;
  // Whether a request has to wait for another epoch, or for the return of a replica.
  bool is_unavailable(bool is_write) const;

  void prefetch_connections() const {
    for (const Replica& replica : replicas_) replica.connection->prefetch_state();
  }
  // The most data that a chunk of bulk IO should have now.
  size_t get_transfer_bytes() const {
    size_t size_bytes = kMaxTransferBytes;
    for (const Replica& replica : replicas_)
      size_bytes = std::min(size_bytes, replica.connection->get_transfer_bytes());
    return size_bytes;
  }
  // Returns the status of an IO that timed out. `cause` is used if every replica is reachable.
  Status make_timeout_error(std::string_view cause) const;

  // Ignores a record that is not newer. Otherwise aborts every fan-out with kStaleEpoch.
  void update(const pb::GroupRecord& record);
  // Lets one of the stalled fan-outs ask a replica for a newer record, with a backoff.
  bool claim_epoch_poll(TimePoint now);
  void add_observer(Observer& observer) { observers_.push_back(observer); }
  void add_epoch_listener(EpochListener& listener) { epoch_listeners_.push_back(listener); }
  // Aborts the fan-outs of `requester` with its fence_status.
  void abort_steps(const Requester& requester);
  void abort_all_steps(const Status& status);

 private:
  ConnectionPool& connections_;
  GroupId id_;
  Membership membership_;
  TimePoint replacement_time_;
  TimePoint next_poll_time_;
  Duration poll_interval_{};
  boost::container::small_vector<Replica, 2> replicas_;
  TaggedList<Observer, GroupObserverTag> observers_;
  IntrusiveList<EpochListener> epoch_listeners_;
  Epoch last_salvage_epoch_{};
  Epoch last_unlisted_merge_epoch_{};
  std::vector<pb::MergeSource> recent_merge_sources_;
  std::vector<pb::MergeSource> retained_merge_sources_;
  std::vector<uint64_t> unrepaired_volume_ids_;
  std::vector<std::string> drive_uuids_;  // Not in Replica, which each request reads.
  std::shared_ptr<const std::string> serialized_record_ = std::make_shared<const std::string>();
};

// The groups in use by one node. A group exists for as long as a reference to it does.
class GroupDirectory {
 public:
  explicit GroupDirectory(ConnectionPool& connections) : connections_(connections) {}

  std::shared_ptr<MirrorGroup> acquire_group(GroupId id);
  // Ignores a group that is not in use.
  void update_group(const pb::GroupRecord& record);
  std::vector<const MirrorGroup*> list_groups() const;
  // E6. The highest commit sequence in the replies of a replica, also if a fence has released its group.
  uint64_t get_observed_commit(const pb::ObservedCommit& query) const;
  void visit_groups(const auto& visit) {
    for (const auto& [id, group] : groups_) visit(*group.lock());
  }

 private:
  // By incarnation and drive checksum. Each drive of a target has its own sequence.
  using ObservedCommits = std::map<std::pair<uint64_t, uint32_t>, uint64_t>;

  static ObservedCommits list_observed_commits(MirrorGroup& group);

  ConnectionPool& connections_;
  std::map<GroupId, std::weak_ptr<MirrorGroup>> groups_;
  std::map<GroupId, ObservedCommits> released_commits_;
};

// Binds the fan-outs of an IO to one epoch (C3). Replica indexes are meaningful only within it.
struct EpochContext {
  EpochContext(const IoContext& io_context, MirrorGroup& mirror_group,
               std::optional<LayerNumber> layer = std::nullopt)
      : io(io_context), group(mirror_group), members(mirror_group.get_membership()), live_layer(layer) {}

  bool is_current() const { return group.get_membership().epoch == members.epoch; }

  const IoContext& io;
  MirrorGroup& group;
  Membership members;
  // S3: a replica with a newer one refuses the requests. Empty for a step that reads and writes no content.
  std::optional<LayerNumber> live_layer;
};

}  // namespace twinblock
