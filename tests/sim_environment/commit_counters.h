#pragma once

#include <algorithm>

#include "io/commit_counters.h"

namespace twinblock::sim {

// The commit counters of one host.
class HostCounters final : public CommitCounters {
 public:
  void reboot() { sequences_.clear(); }

  std::map<uint64_t, uint64_t> read_counters(const std::string& drive_uuid) override {
    std::map<uint64_t, uint64_t> final_sequences;
    for (const auto& [incarnation, sequence] : sequences_[drive_uuid]) {
      if (sequence.use_count() == 1) final_sequences[incarnation] = *sequence;
    }
    return final_sequences;
  }

  Result<std::unique_ptr<CommitCounter>> create_counter(const std::string& drive_uuid,
                                                        const std::string& /*drive_path*/,
                                                        uint64_t incarnation) override {
    const auto entry = sequences_[drive_uuid].try_emplace(incarnation, std::make_shared<uint64_t>()).first;
    return std::make_unique<Counter>(entry->second);
  }

  void erase_counters(const std::string& drive_uuid) override { sequences_.erase(drive_uuid); }

 private:
  class Counter final : public CommitCounter {
   public:
    explicit Counter(std::shared_ptr<uint64_t> sequence) : sequence_(std::move(sequence)) {}
    // A clone in the same process shares the value.
    void store_sequence(uint64_t commit_sequence) override {
      *sequence_ = std::max(*sequence_, commit_sequence);
    }

   private:
    std::shared_ptr<uint64_t> sequence_;
  };

  // By drive UUID and incarnation.
  std::map<std::string, std::map<uint64_t, std::shared_ptr<uint64_t>>> sequences_;
};

}  // namespace twinblock::sim
