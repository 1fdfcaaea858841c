// M2: the host keeps the newest metadata revision of each drive outside that drive, as it does the commit
// sequence. A target that crashes without a reboot therefore forgets no vote, even if its drives are
// restored.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "io/commit_counters.h"
#include "target/shard_context.h"
#include "target/target_drive.h"

namespace twinblock {

class RevisionCounters {
 public:
  RevisionCounters(const TargetShardOptions& options, const std::vector<std::unique_ptr<TargetDrive>>& drives)
      : options_(options), drives_(drives) {}

  // The newest that earlier incarnations have received since the host booted.
  std::optional<MetadataRevision> load_revision() const;
  void store_revision(MetadataRevision revision);

 private:
  struct TermCounter {
    uint64_t term_id = 0;
    std::unique_ptr<CommitCounter> counter;
  };

  std::string make_key(const TargetDrive& drive) const;

  const TargetShardOptions& options_;
  const std::vector<std::unique_ptr<TargetDrive>>& drives_;
  std::map<size_t, TermCounter> counters_;  // By drive index.
};

}  // namespace twinblock
