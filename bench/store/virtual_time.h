// An event loop and a medium for measurements that other load on the machine hardly disturbs.
#pragma once

#include <ctime>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "io/drive.h"
#include "io/task_scope.h"

namespace twinblock {

// Its time advances with the CPU time of the thread, and skips idle periods.
class VirtualTimeEnvironment final : public Environment {
 public:
  VirtualTimeEnvironment() : Environment(1) {}

  TimePoint get_time() const override { return TimePoint(get_busy_time() + skipped_time_); }

  // Reading the CPU time is a system call, so it only corrects the steps that may include a preemption.
  Duration get_busy_time() const {
    const Duration now = read_clock(CLOCK_MONOTONIC);
    Duration step = now - std::exchange(wall_time_, now);
    if (step > 50us || now - sampled_wall_time_ > 200us) {
      const Duration cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
      const Duration preempted_time = now - std::exchange(sampled_wall_time_, now) -
                                      (cpu_time - std::exchange(sampled_cpu_time_, cpu_time));
      step -= std::clamp(preempted_time, Duration{}, step);
      wall_time_ = read_clock(CLOCK_MONOTONIC);
    }
    return busy_time_ += step;
  }

  void run_untimed(const auto& function) {
    const Duration busy_time = get_busy_time();
    function();
    get_busy_time();
    busy_time_ = busy_time;
  }

  void run_task(Task<> task) {
    TaskScope scope(*this);
    scope.spawn(std::move(task));
    while (!scope.is_empty()) {
      if (!run_ready_work()) skipped_time_ += std::max(Duration{}, get_next_deadline() - get_time());
    }
  }

 private:
  static Duration read_clock(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  mutable Duration wall_time_ = read_clock(CLOCK_MONOTONIC);
  mutable Duration sampled_wall_time_ = wall_time_;
  mutable Duration sampled_cpu_time_{};
  mutable Duration busy_time_{};
  Duration skipped_time_ = 1s;
};

// A preallocated drive in memory that takes no time, and no memory for the zeros at the end of a sector.
class UntimedMedium final : public Drive {
 public:
  UntimedMedium(VirtualTimeEnvironment& environment, uint64_t size_bytes)
      : environment_(environment), blocks_(size_bytes / kBlockSize) {}

  const std::string& get_path() const override { return path_; }
  uint64_t get_size_bytes() const override { return blocks_.size() * kBlockSize; }
  HardwareIds get_hardware_ids() const override { return {}; }
  uint32_t get_alignment_bytes() const override { return kSectorSize; }
  bool has_unwritten_extents() const override { return false; }
  bool is_preallocated() const override { return true; }
  uint64_t get_write_count() const { return write_count_; }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    environment_.run_untimed([&] {
      std::ranges::fill(data, std::byte{});
      for (size_t start = 0; start < data.size(); start += kSectorSize) {
        if (const auto& block = blocks_[(offset_bytes + start) / kBlockSize])
          std::ranges::copy((*block)[(offset_bytes + start) % kBlockSize / kSectorSize],
                            data.subspan(start).begin());
      }
    });
    co_return Status();
  }
  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    environment_.run_untimed([&] { store_bytes(offset_bytes, data); });
    co_return Status();
  }
  Task<Status> write(std::span<const DriveWrite> writes) override {
    environment_.run_untimed([&] {
      for (const DriveWrite& entry : writes) store_bytes(entry.offset_bytes, entry.data);
    });
    co_return Status();
  }
  Task<Status> sync() override { co_return Status(); }
  Task<Status> allocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { co_return Status(); }
  Task<Status> deallocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) override { co_return Status(); }

 private:
  using Block = std::array<std::vector<std::byte>, kBlockSize / kSectorSize>;

  static ByteSpan trim_zeros(ByteSpan sector) {
    static constexpr std::array<std::byte, 128> kZeros{};
    while (!sector.empty() && to_text(sector).ends_with(to_text(kZeros)))
      sector = sector.first(sector.size() - kZeros.size());
    return sector;
  }

  void store_bytes(uint64_t offset_bytes, ByteSpan data) {
    ++write_count_;
    for (; !data.empty(); data = data.subspan(kSectorSize), offset_bytes += kSectorSize) {
      const ByteSpan content = trim_zeros(data.first(kSectorSize));
      std::unique_ptr<Block>& block = blocks_[offset_bytes / kBlockSize];
      if (offset_bytes % kBlockSize == 0 && data.size() >= kBlockSize && content.empty()) block.reset();
      if (block == nullptr && content.empty()) continue;
      if (block == nullptr) block = std::make_unique<Block>();
      (*block)[offset_bytes % kBlockSize / kSectorSize].assign(content.begin(), content.end());
    }
  }

  VirtualTimeEnvironment& environment_;
  const std::string path_ = "model";
  std::vector<std::unique_ptr<Block>> blocks_;
  uint64_t write_count_ = 0;
};

}  // namespace twinblock
