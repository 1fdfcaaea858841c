#pragma once

#include "io/drive.h"

namespace twinblock {

// Forwards everything but the writes to another drive, which must outlive it.
class WriteFilteringDrive : public Drive {
 public:
  explicit WriteFilteringDrive(Drive& drive) : drive_(&drive) {}

  const std::string& get_path() const override { return drive_->get_path(); }
  uint64_t get_size_bytes() const override { return drive_->get_size_bytes(); }
  HardwareIds get_hardware_ids() const override { return drive_->get_hardware_ids(); }
  uint32_t get_alignment_bytes() const override { return drive_->get_alignment_bytes(); }
  uint32_t get_preferred_write_bytes() const override { return drive_->get_preferred_write_bytes(); }
  bool is_inline() const override { return drive_->is_inline(); }
  bool has_unwritten_extents() const override { return drive_->has_unwritten_extents(); }
  bool is_preallocated() const override { return drive_->is_preallocated(); }
  uint64_t get_growth_limit_bytes() const override { return drive_->get_growth_limit_bytes(); }
  void refresh_growth_limit() override { drive_->refresh_growth_limit(); }

  Task<Status> read(uint64_t offset_bytes, MutableByteSpan data) override {
    return drive_->read(offset_bytes, data);
  }
  Task<Status> read_uncached(uint64_t offset_bytes, MutableByteSpan data) override {
    return drive_->read_uncached(offset_bytes, data);
  }
  Task<uint64_t> find_next_data(uint64_t offset_bytes) override {
    return drive_->find_next_data(offset_bytes);
  }
  Task<Status> sync() override { return drive_->sync(); }
  Task<Status> allocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    return drive_->allocate(offset_bytes, size_bytes);
  }
  Task<Status> deallocate(uint64_t offset_bytes, uint64_t size_bytes) override {
    return drive_->deallocate(offset_bytes, size_bytes);
  }
  void close() override { drive_->close(); }

 protected:
  Drive* const drive_;
};

}  // namespace twinblock
