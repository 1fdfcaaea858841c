// The part of a BlockStore that holds small durable records: group records and volume descriptors.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/status.h"
#include "io/task.h"

namespace twinblock {

class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // Atomic, and durable no earlier than the operations started before it. A missing value erases the key.
  // Works on a full drive.
  virtual Task<Status> put_record(std::string key, std::optional<std::string> value) = 0;
  virtual const std::map<std::string, std::string>& get_records() const = 0;
};

}  // namespace twinblock
