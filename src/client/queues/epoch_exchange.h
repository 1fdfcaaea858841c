// Q2: extends C5 to the queues of an attachment. Only the node's thread checks an epoch of the group.
//
// A queue can process a reply long after the node has checked a later epoch, and that check has not covered
// the reply. So a queue reports a result only if it has added its observations while the node still admitted
// their epoch. Otherwise it repeats the step, like one that a newer record has aborted.
#pragma once

#include <boost/container/flat_map.hpp>
#include <mutex>
#include <optional>

#include "client/mirror/mirror_group.h"
#include "client/queues/optional_mutex.h"

namespace twinblock {

// A block that had this version, or a higher one, on every replica.
struct ObservedBlock {
  BlockRange range;
  Version version;  // Zero if there is no such block.
};

struct ObservedBlocks {
  ObservedBlock newest_write;
  ObservedBlock newest_read;
};

// All methods are thread-safe. `group` is the caller's own.
class EpochExchange {
 public:
  // Returns whether the record of `group` is newer than all earlier ones.
  bool publish_record(const MirrorGroup& group);
  void adopt_newest_record(MirrorGroup& group);

  bool is_admitted(const MirrorGroup& group);
  // Returns whether it has changed.
  bool set_admitted_epoch(std::optional<Epoch> epoch);

  // A queue that is not admitted asks for a check, and gets the error of one that starts afterwards.
  uint64_t add_check_request();
  Status get_check_error(uint64_t request_id);
  // For the node.
  uint64_t get_last_request_id();
  void publish_check_error(uint64_t last_request_id, Status error);

  // Also adds the commit sequences that `group` has for the volume. Returns false, and adds nothing, unless
  // the epoch of `group` is admitted.
  bool add_observations(MirrorGroup& group, VolumeId volume_id, const ObservedBlocks& blocks);
  // For the node. Raises the commit sequences of `group`, and returns the blocks since the last call.
  ObservedBlocks take_observations(MirrorGroup& group);
  // For the node, whose own write is newer than those of the queues.
  void drop_newest_write();

 private:
  OptionalMutex mutex_{true};
  std::optional<Epoch> admitted_epoch_;
  ObservedBlocks blocks_;
  boost::container::small_flat_map<std::pair<int, VolumeId>, uint64_t, kMaxReplicaCount>
      commit_sequences_;  // By replica index.
  uint64_t last_request_id_ = 0;
  uint64_t failed_request_id_ = 0;
  Status check_error_;
  Epoch record_epoch_{};
  std::string serialized_record_;
};

}  // namespace twinblock
