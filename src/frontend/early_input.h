#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "protocol/frontend.pb.h"

namespace twinblock {

// F5: which unparsed input of a connection arrived before later sessions of its export opened.
class EarlyInput {
 public:
  void mark_bytes(size_t unread_bytes, uint64_t opened_session_count) {
    const uint64_t end_bytes = consumed_bytes_ + unread_bytes;
    if (end_bytes > (parts_.empty() ? consumed_bytes_ : parts_.back().end_bytes))
      parts_.push_back({end_bytes, opened_session_count});
  }
  void consume_bytes(size_t size_bytes) {
    consumed_bytes_ += size_bytes;
    while (!parts_.empty() && parts_.front().end_bytes <= consumed_bytes_) parts_.pop_front();
  }
  // Whether it has unrefused input from before session `session_number`.
  bool precedes_session(uint64_t session_number) const {
    return std::ranges::any_of(parts_, [&](const Part& part) {
      return !part.is_refused && part.opened_session_count < session_number;
    });
  }
  // That session starts without this input, so the writes in it must fail.
  void refuse_input_before(uint64_t session_number) {
    for (Part& part : parts_) part.is_refused |= part.opened_session_count < session_number;
  }
  bool is_next_byte_refused() const { return !parts_.empty() && parts_.front().is_refused; }
  // The export's count of sessions at the arrival of the next byte. Empty if that is not marked.
  std::optional<uint64_t> get_session_count() const {
    return parts_.empty() ? std::nullopt : std::optional(parts_.front().opened_session_count);
  }

  void save_state(pb::ConnectionState& state) const {
    for (const Part& part : parts_) {
      pb::EarlyInput& input = *state.add_early_input();
      input.set_end_bytes(part.end_bytes - consumed_bytes_);
      input.set_opened_session_count(part.opened_session_count);
      input.set_is_refused(part.is_refused);
    }
  }
  void restore_state(const pb::ConnectionState& state) {
    for (const pb::EarlyInput& input : state.early_input())
      parts_.push_back({input.end_bytes(), input.opened_session_count(), input.is_refused()});
  }

 private:
  struct Part {
    uint64_t end_bytes = 0;
    uint64_t opened_session_count = 0;
    bool is_refused = false;
  };

  uint64_t consumed_bytes_ = 0;
  std::deque<Part> parts_;
};

}  // namespace twinblock
