#include "io/connection_budget.h"

#include <algorithm>
#include <utility>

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
  budget_.partial_request_bytes_ -= partial_request_bytes_;
  --budget_.account_count_;
}

void ConnectionBudget::Account::update_usage() {
  const Usage usage = callbacks_.get_usage();
  if (usage.reply_bytes < usage_.reply_bytes) stalled_sweep_count_ = 0;
  budget_.total_bytes_ = budget_.total_bytes_ - usage_.get_total_bytes() + usage.get_total_bytes();
  usage_ = usage;
  if (budget_.total_bytes_ >= kSoftLimitBytes) budget_.arm_sweep_timer();
}

void ConnectionBudget::Account::set_partial_request_bytes(size_t size_bytes) {
  if (size_bytes == partial_request_bytes_) return;
  if (partial_request_bytes_ == 0) partial_request_sequence_ = ++budget_.last_partial_request_sequence_;
  budget_.partial_request_bytes_ = budget_.partial_request_bytes_ - partial_request_bytes_ + size_bytes;
  partial_request_bytes_ = size_bytes;
  if (budget_.partial_request_bytes_ > kPartialRequestLimitBytes)
    budget_.environment_.schedule(budget_.partial_limit_callback_);
}

void ConnectionBudget::close_oldest_partial_requests() {
  while (partial_request_bytes_ > kPartialRequestLimitBytes) {
    Account& oldest = *std::ranges::min_element(accounts_, {}, [](const Account& account) {
      return std::pair(account.partial_request_bytes_ == 0, account.partial_request_sequence_);
    });
    const size_t size_bytes = std::exchange(oldest.partial_request_bytes_, 0);
    partial_request_bytes_ -= size_bytes;
    oldest.callbacks_.close_connection(make_error(
        ErrorCode::kTimeout,
        "the peer left a request unfinished after {} bytes while all unfinished requests held over {} MiB",
        size_bytes, kPartialRequestLimitBytes >> 20));
  }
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
