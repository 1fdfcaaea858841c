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

// False if the replica has merged with a damaged map and without a witness. That merge could not bring the
// blocks of a lost page up to date, so the page must not return.
bool has_current_pages(const ReplicaContext& context);

}  // namespace twinblock
