// The range locks of one replica (L5 to L8), in memory. Any token round revokes them without asking their
// holder, so a paused holder blocks nobody.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "protocol/range_lock.h"

namespace twinblock {

class RangeLockTable {
 public:
  // The lock owner grants a lock after this many consecutive token rounds of one attachment in a unit. With
  // two random writers, under 1% of the rounds get that far.
  static constexpr uint8_t kMinimumRoundCount = 8;

  // Locks end with their epoch. The received versions stay.
  void begin_epoch();
  // E5: this replica has not been a member throughout.
  void release_all();
  void release_attachment(AttachmentId attachment_id);

  // L6, on the lock owner: revokes the locks that overlap `range` for a token round of `attachment_id`.
  // Returns a token that is at least that of every lock ever granted in `range`.
  Token revoke_for_token(const BlockRange& range, AttachmentId attachment_id);
  // L6, on another replica: revokes them, and refuses to install any lock up to `lock_token`. Returns the
  // token up to which it refuses.
  Token revoke_for_probe(const BlockRange& range, Token lock_token);

  // L5, on the lock owner. Precondition of these two: they follow revoke_for_token(range).
  bool should_grant_lock(const BlockRange& range);
  // The lock is not held until it is installed, when its token round has revoked its predecessor everywhere.
  void grant_lock(const BlockRange& range, Token lock_token);
  // L5. Returns whether the lock is held now. Precondition of these two: is_within_lock_unit(range).
  bool install_lock(const BlockRange& range, AttachmentId attachment_id, Token lock_token);
  // L7: whether the attachment has held the lock since before it used `token`.
  bool is_lock_held(const BlockRange& range, AttachmentId attachment_id, Token token) const;

  // L8: a range-locked write has reached this replica, from its writer, by repair or by copy.
  void record_version(AttachmentId attachment_id, Token token);
  bool has_received_version(AttachmentId attachment_id, Token token) const;
  // Whether this replica has recorded all versions since before `token` was used.
  bool has_complete_record(AttachmentId attachment_id, Token token) const;

 private:
  struct Unit {
    Token lock_token{};            // Of the latest lock, also after its revocation.
    AttachmentId attachment_id{};  // Of that lock or, on the lock owner, of the latest token round.
    uint8_t round_count = 0;
    bool is_held = false;
  };
  struct VersionRecord {
    Token first_lock_token{UINT64_MAX};
    boost::container::flat_set<Token> tokens;
  };

  // Extends the segment's units to cover `range`.
  std::vector<Unit>& get_units(const BlockRange& range);

  Token last_lock_token_{};  // Locks up to this token can no longer be installed.
  Token granted_lock_token_{};
  int deferred_grant_count_ = 0;
  Token erased_lock_token_{};  // At least the lock_token of every erased unit.
  boost::unordered_flat_map<SegmentId, std::vector<Unit>> segments_;
  boost::unordered_flat_map<AttachmentId, VersionRecord> records_;
};

}  // namespace twinblock
