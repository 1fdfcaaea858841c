#pragma once

#include <boost/container/small_vector.hpp>

#include "base/check.h"

namespace twinblock {

// The memory of the unfinished requests of a connection or a shard, by drive.
class AdmittedMemory {
 public:
  explicit AdmittedMemory(size_t drive_count) : drive_bytes_(drive_count) {}

  void set_drive_count(size_t drive_count) { drive_bytes_.resize(drive_count); }
  void add_bytes(size_t drive_index, size_t size_bytes) {
    drive_bytes_[drive_index] += size_bytes;
    total_bytes_ += size_bytes;
  }
  void remove_bytes(size_t drive_index, size_t size_bytes) {
    TWINBLOCK_CHECK(size_bytes <= drive_bytes_[drive_index]);
    drive_bytes_[drive_index] -= size_bytes;
    total_bytes_ -= size_bytes;
  }
  size_t get_drive_bytes(size_t drive_index) const { return drive_bytes_[drive_index]; }
  size_t get_total_bytes() const { return total_bytes_; }

 private:
  size_t total_bytes_ = 0;
  boost::container::small_vector<size_t, 10> drive_bytes_;
};

}  // namespace twinblock
