#include "target/data/range_lock_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/simulation_hooks.h"

namespace twinblock {
namespace {

// After this many, the node that got the last grant is presumed to have failed before it installed the lock.
constexpr int kMaxDeferredGrantCount = 64;

}  // namespace

void RangeLockTable::begin_epoch() {
  segments_.clear();
  last_lock_token_ = granted_lock_token_ = erased_lock_token_ = Token{};
}

void RangeLockTable::release_all() {
  begin_epoch();
  records_.clear();
}

// The last writer of a segment takes the segment's state with it. Dropping the locks of others is safe.
void RangeLockTable::release_attachment(AttachmentId attachment_id) {
  records_.erase(attachment_id);
  const size_t erased_count = erase_if(segments_, [&](const auto& entry) {
    return std::ranges::find(entry.second, attachment_id, &Unit::attachment_id) != entry.second.end();
  });
  if (erased_count > 0)
    erased_lock_token_ = last_lock_token_ = std::max(last_lock_token_, granted_lock_token_);
}

std::vector<RangeLockTable::Unit>& RangeLockTable::get_units(const BlockRange& range) {
  std::vector<Unit>& units = segments_[range.segment];
  if (units.size() <= get_last_lock_unit(range)) units.resize(get_last_lock_unit(range) + 1);
  return units;
}

Token RangeLockTable::revoke_for_token(const BlockRange& range, AttachmentId attachment_id) {
  Token lock_token = erased_lock_token_;
  std::vector<Unit>& units = get_units(range);
  for (uint32_t index = get_first_lock_unit(range); index <= get_last_lock_unit(range); ++index) {
    Unit& unit = units[index];
    lock_token = std::max(lock_token, unit.lock_token);
    unit.is_held = false;
    if (std::exchange(unit.attachment_id, attachment_id) != attachment_id) unit.round_count = 0;
    if (unit.round_count < kMinimumRoundCount) ++unit.round_count;
  }
  last_lock_token_ = std::max(last_lock_token_, lock_token);
  return lock_token;
}

Token RangeLockTable::revoke_for_probe(const BlockRange& range, Token lock_token) {
  const auto entry = segments_.find(range.segment);
  if (entry != segments_.end() && is_rule_enabled(ProtocolRule::kL6Revocation)) {
    std::vector<Unit>& units = entry->second;
    const size_t end_index = std::min<size_t>(units.size(), get_last_lock_unit(range) + 1);
    for (size_t index = get_first_lock_unit(range); index < end_index; ++index) units[index].is_held = false;
  }
  return last_lock_token_ = std::max(last_lock_token_, lock_token);
}

bool RangeLockTable::should_grant_lock(const BlockRange& range) {
  if (should_inject_fault("range_lock_early_grant")) return true;
  if (get_units(range)[get_first_lock_unit(range)].round_count < kMinimumRoundCount) return false;
  // A grant cancels the previous one unless that is installed, so concurrent writers must take turns.
  return granted_lock_token_ <= last_lock_token_ || ++deferred_grant_count_ > kMaxDeferredGrantCount;
}

void RangeLockTable::grant_lock(const BlockRange& range, Token lock_token) {
  get_units(range)[get_first_lock_unit(range)].lock_token = granted_lock_token_ = lock_token;
  last_lock_token_ = lock_token - 1;
  deferred_grant_count_ = 0;
}

bool RangeLockTable::install_lock(const BlockRange& range, AttachmentId attachment_id, Token lock_token) {
  TWINBLOCK_CHECK(is_within_lock_unit(range));
  // Locks are installed in token order, so one number tells a token round that none can follow its probe.
  if (lock_token > last_lock_token_) {
    Unit& unit = get_units(range)[get_first_lock_unit(range)];
    unit.lock_token = last_lock_token_ = lock_token;
    unit.attachment_id = attachment_id;
    unit.is_held = true;
    Token& first_lock_token = records_[attachment_id].first_lock_token;
    first_lock_token = std::min(first_lock_token, lock_token);
  }
  return is_lock_held(range, attachment_id, lock_token);
}

bool RangeLockTable::is_lock_held(const BlockRange& range, AttachmentId attachment_id, Token token) const {
  TWINBLOCK_CHECK(is_within_lock_unit(range));
  const auto entry = segments_.find(range.segment);
  if (entry == segments_.end() || entry->second.size() <= get_first_lock_unit(range)) return false;
  const Unit& unit = entry->second[get_first_lock_unit(range)];
  return unit.is_held && unit.attachment_id == attachment_id && unit.lock_token <= token;
}

void RangeLockTable::record_version(AttachmentId attachment_id, Token token) {
  auto& tokens = records_[attachment_id].tokens;
  tokens.insert(tokens.end(), token);
  // In bulk, to move few elements per write.
  if (tokens.size() == 2 * kStoredVersionCount) tokens.erase(tokens.begin(), tokens.nth(kStoredVersionCount));
}

bool RangeLockTable::has_received_version(AttachmentId attachment_id, Token token) const {
  const auto entry = records_.find(attachment_id);
  return entry != records_.end() && entry->second.tokens.contains(token);
}

bool RangeLockTable::has_complete_record(AttachmentId attachment_id, Token token) const {
  const auto entry = records_.find(attachment_id);
  return entry != records_.end() && entry->second.first_lock_token <= token;
}

}  // namespace twinblock
