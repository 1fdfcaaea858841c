#pragma once

#include "client/io/attachment_io_state.h"
#include "client/mirror/mirror_group.h"
#include "client/mirror/write_state.h"

namespace twinblock {

struct TokenGrant {
  Token token{};
  uint8_t reply_flags = 0;  // The lock owner's kReplyRangeLock, kReplyLeader or kReplySuperseded.
  bool is_unique = false;   // No other write has the token.
};

// T5: obtains tokens of one group for one attachment. The writes that are waiting when the event loop becomes
// idle share a round, except that overlapping ones get different tokens: a version names one content (C2).
class TokenSource final : private Runnable {
 public:
  // `writes` is null for an exclusive attachment, whose rounds have no range locks to revoke.
  TokenSource(AttachmentIoState& io_state, MirrorGroup& group, WriteState* writes)
      : io_state_(io_state), group_(group), writes_(writes) {}

  // Returns a token that was issued after this call, and confirmed by every replica (C1). The round is
  // for the layer of `range` (S4).
  Task<Result<TokenGrant>> acquire_token(const IoContext& io, BlockRange range);

 private:
  struct Request;

  void run() override;
  Task<> run_round();
  Task<Result<TokenGrant>> request_token(const EpochContext& context, BlockRange range, uint32_t token_count);

  AttachmentIoState& io_state_;
  MirrorGroup& group_;
  WriteState* writes_;
  IntrusiveList<AutoUnlinkHook> waiting_requests_;
};

}  // namespace twinblock
