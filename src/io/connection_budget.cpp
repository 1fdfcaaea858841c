#include "io/connection_budget.h"

namespace twinblock {
namespace {

constexpr Duration kSweepInterval = 100ms;

}  // namespace

ConnectionBudget::Account::Account(ConnectionBudget& budget, Callbacks callbacks)
    : budget_(budget), callbacks_(std::move(callbacks)) {
  budget_.accounts_.push_back(*this);
  ++budget_.account_count_;
}

ConnectionBudget::Account::~Account() {
  budget_.total_bytes_ -= usage_.get_total_bytes();
  --budget_.account_count_;
}

void ConnectionBudget::Account::update_usage() {
  const Usage usage = callbacks_.get_usage();
  if (usage.reply_bytes < usage_.reply_bytes) stalled_sweep_count_ = 0;
  budget_.total_bytes_ = budget_.total_bytes_ - usage_.get_total_bytes() + usage.get_total_bytes();
  usage_ = usage;
  if (budget_.total_bytes_ >= kSoftLimitBytes) budget_.arm_sweep_timer();
}

void ConnectionBudget::arm_sweep_timer() {
  if (!sweep_timer_.is_armed())
    environment_.arm_timer(sweep_timer_, environment_.get_time() + kSweepInterval);
}

// update_usage() arms the next sweep, so one more follows after the total has fallen below the soft limit.
void ConnectionBudget::sweep_accounts() {
  for (Account& account : accounts_) account.update_usage();
  for (Account& account : accounts_) {
    if (total_bytes_ < kSoftLimitBytes) break;
    if (account.usage_.reply_bytes == 0) continue;
    if (++account.stalled_sweep_count_ < kStallTimeout / kSweepInterval) continue;
    account.callbacks_.close_connection(make_error(
        ErrorCode::kTimeout, "the peer left {} bytes unread for {} s while all connections held over {} MiB",
        account.usage_.reply_bytes, kStallTimeout / 1s, kSoftLimitBytes >> 20));
    account.update_usage();
  }
  for (const Account& account : accounts_) account.callbacks_.resume_receiving();
}

}  // namespace twinblock
