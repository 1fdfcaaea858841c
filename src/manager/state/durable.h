#pragma once

namespace twinblock::manager {

struct ClusterState;

// A record of the metadata store. Only ClusterState's edit functions give write access, and they mark the
// record for the next commit.
template <typename Record>
class Durable {
 public:
  const Record& operator*() const { return record_; }
  const Record* operator->() const { return &record_; }

 private:
  friend struct ClusterState;

  Record record_;
};

}  // namespace twinblock::manager
