// Makes overlapping operations take effect in the order in which they start.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "io/synchronization.h"

namespace twinblock::store {

class Operation;

// The operations that have started and not yet taken effect. Most take effect without suspending, but all of
// them wait here while the log has no free space, so the small ones are hashed by their position.
class OperationOrder {
 public:
  explicit OperationOrder(Environment& environment) : environment_(environment) {}

  bool is_empty() const { return operations_.empty(); }
  std::vector<Operation*> list_operations() const;
  // The writes of clients for which another kind of operation waits, also through further such writes.
  std::set<const Operation*> list_awaited_client_writes() const;

 private:
  friend class Operation;
  struct Member : AutoUnlinkHook {
    Operation* operation = nullptr;
  };

  IntrusiveList<Member>& get_bucket(const std::optional<BlockRange>& range);

  Environment& environment_;
  uint64_t next_sequence_ = 0;
  IntrusiveList<Member> operations_;
  IntrusiveList<Member> wide_operations_;  // Not within one stripe unit.
  std::array<IntrusiveList<Member>, 2048> buckets_;
};

class Operation {
 public:
  enum class Kind : uint8_t { kRead, kWrite, kUnsettledWrite };

  // An operation without a range overlaps all others.
  Operation(OperationOrder& order, Kind kind, std::optional<BlockRange> range);
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  ~Operation() { finish(); }

  Kind get_kind() const { return kind_; }
  const std::optional<BlockRange>& get_range() const { return range_; }
  bool overlaps(const std::optional<BlockRange>& range) const;
  bool is_blocked() const { return find_blocker() != nullptr; }
  Task<> wait_for_grant();
  // Lets later operations proceed.
  void finish();

  // Set if the metadata of its blocks was found damaged after the operation started.
  bool has_damaged_metadata = false;
  bool is_client_write = false;

 private:
  bool is_blocked_by(const Operation& other) const;
  Operation* find_blocker() const;

  OperationOrder& order_;
  const uint64_t sequence_;
  const Kind kind_;
  const std::optional<BlockRange> range_;
  IntrusiveList<OperationOrder::Member>& bucket_;
  OperationOrder::Member bucket_member_;
  OperationOrder::Member order_member_;
  WaitQueue finish_waiters_;
};

// Tracks the operations that hold drive addresses, so that no space is reused under a read.
class AddressPins {
 public:
  class Pin : public AutoUnlinkHook {
   public:
    explicit Pin(AddressPins& pins) : pins_(pins), sequence_(pins.next_sequence_++) {
      pins.pins_.push_back(*this);
    }
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() { pins_.releases_.notify_all(); }

   private:
    friend class AddressPins;
    AddressPins& pins_;
    const uint64_t sequence_;
  };

  explicit AddressPins(Environment& environment) : releases_(environment) {}

  Task<> wait_for_existing_pins() {
    const uint64_t limit = next_sequence_;
    while (!pins_.empty() && pins_.front().sequence_ < limit) co_await releases_.wait();
  }

 private:
  IntrusiveList<Pin> pins_;
  uint64_t next_sequence_ = 0;
  WaitQueue releases_;
};

}  // namespace twinblock::store
