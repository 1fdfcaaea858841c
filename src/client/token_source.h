#pragma once

#include "client/author.h"
#include "client/mirror_group.h"

namespace twinblock {

// T5: obtains tokens of one group for one attachment. The writes that are waiting when the event loop becomes
// idle share a round, except that overlapping ones get different tokens: a version names one content (C2).
class TokenSource final : private Runnable {
 public:
  TokenSource(Author& author, MirrorGroup& group) : author_(author), group_(group) {}

  // Returns a token that was issued after this call, and confirmed by every replica (C1).
  Task<Result<uint64_t>> acquire_token(const IoContext& io, BlockRange range);

 private:
  struct Request;

  void run() override;
  Task<> run_round();

  Author& author_;
  MirrorGroup& group_;
  IntrusiveList<AutoUnlinkHook> waiting_requests_;
};

}  // namespace twinblock
