#pragma once

#include <boost/container/flat_map.hpp>
#include <memory>
#include <string>
#include <vector>

#include "io/synchronization.h"
#include "manager/state/group.h"
#include "manager/state/node.h"

namespace twinblock::manager {

// In increasing order of the votes that the fence needs (M1).
enum class FenceKind : uint8_t {
  kReader,      // A read-only attachment ends: none.
  kDetach,      // A writer gives up its attachment: a majority, or one of two voters.
  kRevocation,  // A node loses access that it may still use: a majority.
};

// The progress of a volume's fences (F1) in one group.
struct GroupFence {
  uint64_t completed_version = 0;
  uint64_t running_version = 0;
  Epoch epoch{};
  boost::container::flat_map<uint64_t, SessionId> repairs;  // Outstanding, by repair id.
  bool is_out_of_space = false;
  // F8: the epochs of the first and the last attempt of this fence that lacked space.
  Epoch first_full_epoch{};
  Epoch last_full_epoch{};
};

// What the metadata store holds of a volume. See metadata/volume_records.h.
struct StoredVolumeBase {
  std::string record;  // Empty unless this term has written it, and it may get a patch.
  uint64_t id = 0;
  size_t written_patch_bytes = 0;
  bool has_patch = false;
};

struct Volume : std::enable_shared_from_this<Volume> {
  struct ShardVersions {
    uint64_t sent = 0;
    uint64_t confirmed = 0;
    uint64_t stored = 0;
    uint64_t patch_base = 0;  // The last that was sent as a patch.
  };

  explicit Volume(Environment& environment) : changes(environment) {}

  Durable<pb::StoredVolume> stored;
  StoredVolumeBase stored_base;
  std::vector<Group*> groups;
  std::vector<Attachment*> attachments;  // Parallel to stored.state.attachments.
  bool is_deleted = false;
  TimePoint retention_update_time;     // Up to which the retention has been counted.
  Duration unstored_retention_time{};  // Elapsed in addition to stored.elapsed_retention_seconds.

  boost::container::flat_map<SessionId, ShardVersions> shard_versions;
  std::string encoded_state;
  uint64_t encoded_version = 0;
  bool is_sent_as_patch = false;  // Never reset, so that the states in one update stay in order.
  std::string encoded_patch;      // A VolumeStatePatch from patch_base_version to encoded_version.
  uint64_t patch_base_version = 0;
  bool needs_reconciliation = false;
  uint64_t distributed_version = 0;  // Confirmed by every running replica.
  uint64_t stored_version = 0;       // Durable on all replicas of at least one group.
  uint64_t layout_revision = 0;      // Includes the volume, all its extents and its allowed nodes.
  uint64_t running_fence_version = 0;
  FenceKind fence_kind = FenceKind::kRevocation;  // The highest of the incomplete fences.
  uint64_t running_fence_revision = 0;
  std::vector<GroupFence> group_fences;  // Parallel to groups.
  uint64_t completed_fence_version = 0;
  uint64_t resume_fence_version = 0;  // A group that has completed the running fence continues with this one.
  // If the later fences only resume attachments: the last one that a reservation report awaits.
  std::optional<uint64_t> report_fence_version;
  bool is_in_hold_attempt = false;  // S7: writable attaches wait, so that the set of writers cannot grow.
  WaitQueue changes;

  const pb::VolumeState& get_state() const { return stored->state(); }
  const pb::VolumeRecord& get_record() const { return stored->state().volume(); }
  const std::string& get_name() const { return get_record().name(); }
  VolumeId get_id() const { return VolumeId{get_record().volume_id()}; }
  uint64_t get_version() const { return stored->state().state_version(); }
  // It is deleted for users, but keeps its data and can be undeleted.
  bool is_retained() const { return get_record().retention_seconds() != 0; }
  // Release 1.2.0 could protect a volume during its deletion.
  bool requires_manual_purge() const {
    return stored->requires_manual_purge() || get_record().is_protected();
  }
  Duration get_remaining_retention() const {
    const Duration elapsed_time = stored->elapsed_retention_seconds() * 1s + unstored_retention_time;
    return std::max<Duration>(get_record().retention_seconds() * 1s - elapsed_time, 0s);
  }
  bool has_limits() const {
    return get_record().iops_limit() != 0 || get_record().bytes_per_second_limit() != 0;
  }
  // Precondition: the attachment belongs to this volume.
  int get_attachment_index(const Attachment& attachment) const;
  const pb::AttachmentRecord& get_attachment_record(const Attachment& attachment) const {
    return get_state().attachments(get_attachment_index(attachment));
  }
};

}  // namespace twinblock::manager
