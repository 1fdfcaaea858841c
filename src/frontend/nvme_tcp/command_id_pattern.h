#pragma once

#include <array>
#include <optional>

#include "frontend/nvme_tcp/nvme_protocol.h"

namespace twinblock {

// Recognizes Linux's driver by the command ids of one controller, also on another machine or behind a proxy.
// Their low 12 bits are a tag, which no two outstanding commands share, and the others count its uses.
class CommandIdPattern {
 public:
  bool is_linux() const { return !is_contradicted_ && increment_count_ >= kMinIncrementCount; }
  // What the host reuses only after it has the completion.
  uint16_t get_tag(uint16_t command_id) const {
    return is_linux() ? command_id % kGenerationStep : command_id;
  }

  void record_command(uint16_t queue_id, uint16_t command_id) {
    const size_t tag = command_id % kGenerationStep;
    is_contradicted_ |= tag >= nvme::kMaxQueueEntryCount;
    if (is_contradicted_) return;
    TagState& state = queues_.at(queue_id)[tag];
    is_contradicted_ = state.is_outstanding;
    if (state.last_id && static_cast<uint16_t>(command_id - *state.last_id) == kGenerationStep)
      ++increment_count_;
    state = {command_id, true};
  }
  void record_completion(uint16_t queue_id, uint16_t command_id) {
    const size_t tag = command_id % kGenerationStep;
    if (tag < nvme::kMaxQueueEntryCount) queues_.at(queue_id)[tag].is_outstanding = false;
  }

 private:
  static constexpr uint16_t kGenerationStep = 1 << 12;
  static constexpr uint64_t kMinIncrementCount = 16;

  struct TagState {
    std::optional<uint16_t> last_id;
    bool is_outstanding = false;
  };

  std::array<std::array<TagState, nvme::kMaxQueueEntryCount>, nvme::kMaxIoQueueCount + 1> queues_;
  uint64_t increment_count_ = 0;
  bool is_contradicted_ = false;
};

}  // namespace twinblock
