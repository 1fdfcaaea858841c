// Decides whether a drive that a shard reports is the one that the groups name (E4), and stores its witnesses
// (E6).
//
// A drive that appears on another target or under another path may be a clone. It is held back as "moved"
// until its previous location is known not to run it, so that it cannot displace a running original.
// With the lease of another target it may even be that original, so its new target opens it only then.
#pragma once

#include "manager/health/failure_detector.h"
#include "manager/outbox.h"
#include "manager/state/cluster_state.h"

namespace twinblock::manager {

class DriveRegistry {
 public:
  DriveRegistry(ClusterState& state, FailureDetector& detector, Outbox& outbox)
      : state_(state), detector_(detector), outbox_(outbox) {}

  // Fails the first registration of an incarnation in which a drive seems to be rolled back.
  Status confirm_rollbacks(const pb::RegisterShard& registration);
  // The caller has to update the availability of the shard's drives, and to call resolve_moved_drives().
  void register_drives(Shard& shard, const pb::RegisterShard& registration);
  void handle_report(Shard& shard, pb::DriveReport report);
  // Registers the moved drives whose originals are not running, and refuses those whose originals are.
  void resolve_moved_drives() { resolve_moved_drives(false); }
  // Takes an operator's word that no unreachable original is running. Returns the drives that it registers.
  std::vector<Drive*> confirm_moved_drives() { return resolve_moved_drives(true); }
  // The same statement for the drives that have the lease of another target. They register once they have
  // opened. Returns their number. Call it before confirm_moved_drives().
  size_t confirm_leased_drives();
  // Whether a clone that this term has accepted is gone, and its original is refused or seems rolled back.
  // Precondition: the metadata is not verified, so that this term has committed nothing.
  bool has_lost_accepted_clone() const;
  // Saves a bounded number of them.
  void save_commit_sequences();

 private:
  enum class Identity : uint8_t { kOriginal, kMoved, kDuplicate };

  Identity identify_drive(const Shard& shard, const pb::DriveInventory& inventory) const;
  std::vector<Drive*> resolve_moved_drives(bool is_confirmed);
  Drive& register_moved_drive(Shard& shard, const pb::DriveInventory& inventory);
  Drive& register_drive(Shard& shard, const pb::DriveInventory& inventory);
  void begin_incarnation(Drive& drive, const pb::DriveInventory& inventory);
  void mark_unknown_tails(Drive& drive);
  void register_replicas(Drive& drive, const pb::DriveInventory& inventory, bool is_drive_behind);
  void record_commit_sequences(Drive& drive);

  ClusterState& state_;
  FailureDetector& detector_;
  Outbox& outbox_;
  std::map<SessionId, std::vector<pb::DriveInventory>> moved_drives_;
  std::set<std::string> unconfirmed_uuids_;                     // The drives with is_move_unconfirmed.
  std::set<std::pair<std::string, uint64_t>> confirmed_moves_;  // UUID, and incarnation of the new target.
  std::set<std::string> advanced_drives_;                       // Whose commit sequence is unsaved.
  std::string last_saved_uuid_;
  // By UUID of a drive that has moved while the metadata was not verified.
  std::map<std::string, std::string> committed_target_names_;
  std::map<std::string, uint64_t> suspected_incarnations_;  // By UUID of a drive that seems rolled back.
};

}  // namespace twinblock::manager
