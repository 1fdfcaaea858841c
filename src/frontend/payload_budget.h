#pragma once

#include <functional>
#include <utility>

#include "io/environment.h"

namespace twinblock {

class Export;

// Bounds the memory of partly received writes. Each reserves its whole size, so none waits half-way.
class PayloadBudget {
 public:
  // Each export may have one reservation beyond it, so that a stalled one stops no other.
  static constexpr size_t kLimitBytes = 512 << 20;
  // A smaller payload needs no reservation.
  static constexpr size_t kMinReservedBytes = 256 << 10;
  // For a peer that sends nothing while another reservation waits.
  static constexpr Duration kStallTimeout = 5s;

  // No callback may destroy a reservation.
  struct Callbacks {
    std::function<bool()> is_receiving;
    std::function<void()> resume_receiving;
    std::function<void()> close_connection;
  };

  class Reservation : public AutoUnlinkHook {
   public:
    Reservation(PayloadBudget& budget, const Export& exported, size_t size_bytes, Callbacks callbacks);
    Reservation(const Reservation&) = delete;
    ~Reservation();

    bool is_granted() const { return is_granted_; }
    void record_progress(size_t received_bytes) {
      if (std::exchange(received_bytes_, received_bytes) != received_bytes) stalled_time_ = 0s;
    }

   private:
    friend class PayloadBudget;

    PayloadBudget& budget_;
    const Export* export_;
    size_t size_bytes_;
    Callbacks callbacks_;
    bool is_granted_ = false;
    size_t received_bytes_ = 0;
    Duration stalled_time_{};  // Counted in sweeps, so that a pause of this process closes no connection.
  };

  explicit PayloadBudget(Environment& environment) : environment_(environment) {}

 private:
  bool try_grant(Reservation& reservation);
  void grant_waiters();
  void close_stalled_holders();

  Environment& environment_;
  IntrusiveList<Reservation> holders_;
  IntrusiveList<Reservation> waiters_;
  size_t reserved_bytes_ = 0;
  Callback grant_callback_{[this] { grant_waiters(); }};
  Callback sweep_callback_{[this] { close_stalled_holders(); }};
  Timer sweep_timer_{sweep_callback_};
};

}  // namespace twinblock
