#include "frontend/payload_budget.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinblock {
namespace {

constexpr Duration kSweepInterval = 250ms;

}  // namespace

PayloadBudget::Reservation::Reservation(PayloadBudget& budget, const Export& exported, size_t size_bytes,
                                        Callbacks callbacks)
    : budget_(budget), export_(&exported), size_bytes_(size_bytes), callbacks_(std::move(callbacks)) {
  budget_.waiters_.push_back(*this);
  if (!budget_.try_grant(*this) && !budget_.sweep_timer_.is_armed())
    budget_.environment_.arm_timer(budget_.sweep_timer_, budget_.environment_.get_time() + kSweepInterval);
}

PayloadBudget::Reservation::~Reservation() {
  unlink();
  if (is_granted_) budget_.reserved_bytes_ -= size_bytes_;
  if (!budget_.waiters_.empty()) budget_.environment_.schedule(budget_.grant_callback_);
}

bool PayloadBudget::try_grant(Reservation& reservation) {
  const bool has_space =
      &reservation == &waiters_.front() && reserved_bytes_ + reservation.size_bytes_ <= kLimitBytes;
  if (!has_space && std::ranges::count(holders_, reservation.export_, &Reservation::export_) > 0)
    return false;
  reservation.unlink();
  holders_.push_back(reservation);
  reserved_bytes_ += reservation.size_bytes_;
  reservation.is_granted_ = true;
  return true;
}

void PayloadBudget::grant_waiters() {
  for (auto position = waiters_.begin(); position != waiters_.end();) {
    if (Reservation& reservation = *position++; try_grant(reservation))
      reservation.callbacks_.resume_receiving();
  }
}

void PayloadBudget::close_stalled_holders() {
  if (waiters_.empty()) return;
  for (Reservation& holder : holders_) {
    if (!holder.callbacks_.is_receiving()) continue;
    holder.stalled_time_ += kSweepInterval;
    if (holder.stalled_time_ < kStallTimeout) continue;
    spdlog::warn(
        "closing an NBD connection: it sent no part of a write of {} bytes for {} s while others waited",
        holder.size_bytes_, kStallTimeout / 1s);
    holder.callbacks_.close_connection();
  }
  environment_.arm_timer(sweep_timer_, environment_.get_time() + kSweepInterval);
}

}  // namespace twinblock
