// R10: the sources whose block states match the digest of a map page that this replica has lost. They have
// the content of that page, whichever epochs they have missed.
#pragma once

#include "store/run_hash.h"
#include "target/recovery/replica_context.h"

namespace twinblock {

struct PageSource {
  LostPage page;
  int source_index = 0;
};

// For the lost pages among `runs`, which are those of this replica.
Task<Result<std::vector<PageSource>>> find_page_sources(ReplicaContext& context, SegmentId segment,
                                                        RunSpan runs);

}  // namespace twinblock
