#pragma once

#include <functional>

#include "base/status.h"
#include "io/environment.h"

namespace twinblock {

// Bounds the memory that the connections of one server hold in running requests and unsent replies.
//
// - From kSoftLimitBytes on, a connection starts a request only while it is below an equal share of that
//   limit, and a connection whose peer reads nothing for kStallTimeout is closed.
// - From kHardLimitBytes on, no connection starts a request.
// - Partly received requests have their own total, because pausing them could deadlock. Above
//   kPartialRequestLimitBytes, the connections with the oldest ones are closed.
//
// Below the soft limit a peer may stay paused for any time, because it costs the others nothing.
class ConnectionBudget {
 public:
  static constexpr size_t kSoftLimitBytes = 128 << 20;
  static constexpr size_t kHardLimitBytes = 1 << 30;
  static constexpr size_t kPartialRequestLimitBytes = 512 << 20;
  static constexpr Duration kStallTimeout = 5s;

  struct Usage {
    size_t request_bytes = 0;
    size_t reply_bytes = 0;

    size_t get_total_bytes() const { return request_bytes + reply_bytes; }
  };

  // No callback may destroy an account.
  struct Callbacks {
    std::function<Usage()> get_usage;
    std::function<void()> resume_receiving;  // The account may have capacity again.
    std::function<void(const Status& reason)> close_connection;
  };

  // The part of one connection. The budget must outlive it.
  class Account : public AutoUnlinkHook {
   public:
    Account(ConnectionBudget& budget, Callbacks callbacks);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Call it when the usage has grown, and when the send queue has drained.
    void update_usage();
    // The received part of the next request. 0 ends that request.
    void set_partial_request_bytes(size_t size_bytes);
    // Whether the connection may start a request.
    bool has_capacity() const {
      return budget_.total_bytes_ < kSoftLimitBytes ||
             (budget_.total_bytes_ < kHardLimitBytes && is_below_share());
    }
    // For a sender of unrequested messages, which back-pressure does not limit: it closes the connection.
    bool is_over_hard_limit() const { return budget_.total_bytes_ >= kHardLimitBytes && !is_below_share(); }

   private:
    friend class ConnectionBudget;

    bool is_below_share() const {
      return usage_.get_total_bytes() < kSoftLimitBytes / budget_.account_count_;
    }

    ConnectionBudget& budget_;
    Callbacks callbacks_;
    Usage usage_;
    size_t partial_request_bytes_ = 0;
    uint64_t partial_request_sequence_ = 0;
    // Counted in sweeps and not in time, so that a pause of this process closes no connection.
    int stalled_sweep_count_ = 0;
  };

  explicit ConnectionBudget(Environment& environment) : environment_(environment) {}

 private:
  void arm_sweep_timer();
  void sweep_accounts();
  void close_oldest_partial_requests();

  Environment& environment_;
  IntrusiveList<Account> accounts_;
  size_t account_count_ = 0;
  size_t total_bytes_ = 0;
  size_t partial_request_bytes_ = 0;
  uint64_t last_partial_request_sequence_ = 0;
  Callback partial_limit_callback_{[this] { close_oldest_partial_requests(); }};
  Callback sweep_callback_{[this] { sweep_accounts(); }};
  Timer sweep_timer_{sweep_callback_};
};

}  // namespace twinblock
