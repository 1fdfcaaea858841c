// Makes overlapping operations take effect in the order in which they start.
#pragma once

#include <optional>

#include "base/ids.h"
#include "io/synchronization.h"

namespace twinblock::store {

// An operation that has started and not yet taken effect. Most take effect without suspending, so the list
// of them is short.
class Operation : public AutoUnlinkHook {
 public:
  enum class Kind : uint8_t { kRead, kWrite, kUnsettledWrite };
  using List = IntrusiveList<Operation>;

  // An operation without a range overlaps all others.
  Operation(Environment& environment, List& operations, Kind kind, std::optional<BlockRange> range)
      : operations_(operations), kind_(kind), range_(range), turn_(environment) {
    operations.push_back(*this);
  }
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  ~Operation() { finish(); }

  Kind get_kind() const { return kind_; }
  const std::optional<BlockRange>& get_range() const { return range_; }
  bool overlaps(const std::optional<BlockRange>& range) const {
    return !range_ || !range ||
           (range_->segment == range->segment && range_->first_block < range->get_end_block() &&
            range->first_block < range_->get_end_block());
  }

  bool is_blocked() const {
    // Backwards, because the operation that blocks one of a long chain is its direct predecessor.
    for (auto earlier = List::s_iterator_to(*this); earlier != operations_.begin();) {
      if (conflicts_with(*--earlier)) return true;
    }
    return false;
  }
  Task<> wait_for_turn() {
    while (is_blocked()) co_await turn_.wait();
  }
  // Lets later operations proceed.
  void finish() {
    if (!is_linked()) return;
    for (auto later = std::next(List::s_iterator_to(*this)); later != operations_.end(); ++later) {
      if (!conflicts_with(*later)) continue;
      later->turn_.notify_all();
      if (later->kind_ != Kind::kRead && later->range_ == range_) break;  // It blocks all that this one did.
    }
    unlink();
  }

  // Set if the metadata of its blocks was found damaged after the operation started.
  bool has_damaged_metadata = false;

 private:
  bool conflicts_with(const Operation& other) const {
    return (kind_ != Kind::kRead || other.kind_ != Kind::kRead) && overlaps(other.range_);
  }

  List& operations_;
  const Kind kind_;
  const std::optional<BlockRange> range_;
  WaitQueue turn_;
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
