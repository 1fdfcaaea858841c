#pragma once

#include <functional>
#include <map>

#include "io/network.h"
#include "protocol/admin.pb.h"

namespace twinblock::manager {

// The changes whose audit entry awaits their result. A change can take effect and never get a result,
// because its term ends first.
class PendingAudits {
 public:
  using RecordCallback = std::function<void(const PeerIdentity&, const pb::AdminRequest&, const Status&)>;

  explicit PendingAudits(RecordCallback record_entry) : record_entry_(std::move(record_entry)) {}

  // Returns the id for the next two functions.
  uint64_t add_change(const PeerIdentity& peer, const pb::AdminRequest& request) {
    changes_[++last_id_] = {peer, request};
    return last_id_;
  }
  void discard_change(uint64_t id) { changes_.erase(id); }
  void record_result(uint64_t id, const Status& result) {
    if (const auto entry = changes_.extract(id))
      record_entry_(entry.mapped().peer, entry.mapped().request, result);
  }

  void record_interruptions() {
    const Status result(ErrorCode::kNotLeader,
                        "the term ended before the reply; the change may have taken effect");
    while (!changes_.empty()) record_result(changes_.begin()->first, result);
  }

 private:
  struct Change {
    PeerIdentity peer;
    pb::AdminRequest request;
  };

  RecordCallback record_entry_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Change> changes_;
};

}  // namespace twinblock::manager
