// The Drive interface on top of Disk. An operation takes effect at a random point of its latency.
#include <set>

#include "base/ids.h"
#include "io/synchronization.h"
#include "sim_environment/disk.h"

namespace twinblock::sim {

class SimulatedDrive final : public Drive {
 public:
  SimulatedDrive(Environment& environment, std::shared_ptr<Disk> disk)
      : environment_(environment), disk_(std::move(disk)) {}

  const std::string& get_path() const override { return disk_->path_; }
  uint64_t get_size_bytes() const override { return disk_->size_bytes_; }
  HardwareIds get_hardware_ids() const override { return {.medium_id = disk_->medium_id_}; }
  uint32_t get_alignment_bytes() const override { return disk_->alignment_bytes_; }
  bool is_preallocated() const override { return disk_->is_preallocated; }
  uint64_t get_growth_limit_bytes() const override { return growth_limit_bytes_; }
  void refresh_growth_limit() override {
    growth_limit_bytes_ = disk_->faults.is_full ? 0 : disk_->faults.max_allocated_bytes;
    if (growth_limit_bytes_ != UINT64_MAX)
      growth_limit_bytes_ -= std::min(growth_limit_bytes_, disk_->get_allocated_bytes());
  }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    check_buffer(offset_bytes, data);
    if (disk_->faults.serial_service_time > 0s) co_await wait_for_serial_device();
    co_await wait_for_device();
    if (disk_->faults.extra_read_latency > 0s)
      co_await sleep_for(environment_, disk_->faults.extra_read_latency);
    ++disk_->statistics.read_count;
    disk_->statistics.read_bytes += data.size();
    disk_->statistics.last_read_offset_bytes = offset_bytes;
    if (disk_->faults.reads_before_failure_count > 0) {
      --disk_->faults.reads_before_failure_count;
    } else if (consume_failure(disk_->faults.failing_read_count)) {
      co_return make_io_error("read");
    }
    if (!disk_->is_readable(offset_bytes, data.size())) co_return make_io_error("read");
    disk_->read_bytes(offset_bytes, data);
    if (const uint64_t index = disk_->faults.misread_offset_bytes - offset_bytes;
        index < data.size() && consume_failure(disk_->faults.misread_count))
      data[index] ^= std::byte{1};
    co_await wait_for_device();
    co_return Status();
  }

  Task<uint64_t> find_next_data(uint64_t offset_bytes) override {
    if (disk_->is_preallocated) co_return offset_bytes;
    const auto page = disk_->pages_.lower_bound(offset_bytes / Disk::kPageSize);
    co_return page == disk_->pages_.end() ? get_size_bytes()
                                          : std::max(offset_bytes, page->first * Disk::kPageSize);
  }

  Task<Status> write_durably(uint64_t offset_bytes, ByteSpan data) override {
    const std::array writes = {DriveWrite{offset_bytes, data}};
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await execute_writes(writes, disk_->faults.failing_sync_count));
    disk_->make_range_durable(offset_bytes, data.size());
    co_return Status();
  }

  Task<Status> write(std::span<const DriveWrite> writes) override {
    return execute_writes(writes, disk_->faults.failing_write_count);
  }

  Task<Status> sync() override {
    const uint64_t last_sequence = disk_->write_sequence_;
    const std::set<uint64_t> incomplete_sequences = incomplete_sequences_;
    if (disk_->faults.serial_service_time > 0s) co_await wait_for_serial_device();
    co_await wait_for_device();
    co_await wait_for_device();
    ++disk_->statistics.sync_count;
    if (consume_failure(disk_->faults.failing_sync_count)) {
      disk_->lose_power();
      co_return make_io_error("sync");
    }
    disk_->make_writes_durable([&](uint64_t sequence) {
      return sequence <= last_sequence && !incomplete_sequences.contains(sequence);
    });
    co_return Status();
  }

  Task<Status> allocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    check_range(offset_bytes, size_bytes);
    co_await wait_for_device();
    const bool is_allocated = disk_->reserve_space(offset_bytes, size_bytes);
    refresh_growth_limit();
    co_return is_allocated ? Status() : make_no_space_error();
  }

  Task<Status> deallocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    check_range(offset_bytes, size_bytes);
    co_await wait_for_device();
    disk_->release_space(offset_bytes, size_bytes);
    co_return Status();
  }

 private:
  static bool consume_failure(uint32_t& failure_count) {
    if (failure_count == 0) return false;
    --failure_count;
    return true;
  }

  Status make_io_error(std::string_view operation) const {
    return make_error(ErrorCode::kIoError, "{} {}: Input/output error", operation, get_path());
  }
  Status make_no_space_error() const {
    return make_error(ErrorCode::kNoSpace, "{}: No space left on device", get_path());
  }

  void check_range(uint64_t offset_bytes, uint64_t size_bytes) const {
    TWINBLOCK_CHECK(offset_bytes % get_alignment_bytes() == 0 && size_bytes % get_alignment_bytes() == 0);
    TWINBLOCK_CHECK(size_bytes <= get_size_bytes() && offset_bytes <= get_size_bytes() - size_bytes);
  }
  void check_buffer(uint64_t offset_bytes, ByteSpan data) const {
    check_range(offset_bytes, data.size());
    TWINBLOCK_CHECK(reinterpret_cast<uintptr_t>(data.data()) % get_alignment_bytes() == 0);
  }

  Task<> wait_for_device() {
    co_await sleep_for(environment_, disk_->random_.add_jitter(disk_->faults.latency / 2));
    while (disk_->faults.is_hung) co_await sleep_for(environment_, disk_->random_.add_jitter(100ms));
  }

  Task<> wait_for_serial_device() {
    busy_until_ = std::max(busy_until_, environment_.get_time()) + disk_->faults.serial_service_time;
    co_await sleep_until(environment_, busy_until_);
  }

  Task<> wait_for_bandwidth(std::span<const DriveWrite> writes) {
    busy_until_ = std::max(busy_until_, environment_.get_time());
    for (const DriveWrite& write : writes)
      busy_until_ += Duration(1s) * write.data.size() / disk_->faults.bytes_per_second;
    co_await sleep_until(environment_, busy_until_);
  }

  Task<Status> execute_writes(std::span<const DriveWrite> writes, uint32_t& failure_count) {
    for (const DriveWrite& write : writes) check_buffer(write.offset_bytes, write.data);
    if (disk_->faults.serial_service_time > 0s) co_await wait_for_serial_device();
    if (disk_->faults.bytes_per_second != 0) co_await wait_for_bandwidth(writes);
    co_await wait_for_device();
    ++disk_->statistics.write_count;
    const bool has_failed =
        consume_failure(failure_count) || consume_failure(disk_->faults.failing_write_count);
    const uint64_t sequence = ++disk_->write_sequence_;
    for (const DriveWrite& write : writes) {
      if (!disk_->reserve_space(write.offset_bytes, write.data.size())) co_return make_no_space_error();
      disk_->statistics.written_bytes += write.data.size();
      if (!has_failed) disk_->write_to_cache(write.offset_bytes, write.data, sequence);
      for (size_t offset = 0; has_failed && offset < write.data.size(); offset += kSectorSize) {
        if (disk_->random_.draw_below(2) == 0) continue;
        disk_->write_to_cache(write.offset_bytes + offset, write.data.subspan(offset, kSectorSize), sequence);
      }
    }
    if (disk_->write_observer) disk_->write_observer();
    incomplete_sequences_.insert(sequence);
    co_await wait_for_device();
    incomplete_sequences_.erase(sequence);
    co_return has_failed ? make_io_error("write") : Status();
  }

  Environment& environment_;
  TimePoint busy_until_;
  std::shared_ptr<Disk> disk_;
  uint64_t growth_limit_bytes_ = UINT64_MAX;
  std::set<uint64_t> incomplete_sequences_;
};

std::unique_ptr<Drive> Disk::open(Environment& environment) {
  return std::make_unique<SimulatedDrive>(environment, shared_from_this());
}

}  // namespace twinblock::sim
