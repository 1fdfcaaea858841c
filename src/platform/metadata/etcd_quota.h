#pragma once

#include "platform/metadata/etcd_client.h"

namespace twinblock {

// Clears etcd's NOSPACE alarm, which stays raised even after a compaction has removed its cause.
class EtcdSpaceReclaimer {
 public:
  // Compacts the history, defragments the members and disarms the alarm. If etcd has accepted no write since
  // the last time, its current keys exceed the quota, and this acts only once a minute.
  Status reclaim_space(EtcdClient& client);

 private:
  uint64_t reclaimed_revision_ = 0;
  TimePoint retry_time_;
};

}  // namespace twinblock
