// What `drive remove`, `drive replace` and `target remove` share: the erasure by the running target, the
// removal from the metadata, and a result that says for each drive whether its data remains.
#pragma once

#include "tools/cli/maintenance.h"

namespace twinblock {

class DriveRemoval {
 public:
  // `drives` are all drives of the target if options.drive is empty, and otherwise that one.
  DriveRemoval(AdminSession& session, MaintenanceOptions options, const std::vector<pb::DriveStatus>& drives);

  bool should_erase() const { return !options_.keeps_data && !options_.is_assumed_lost; }
  // Waits until each drive is erased, or must keep its data. The latter is no error.
  Status erase_drives();
  bool has_started_erasure() const;
  Status remove_from_metadata();
  void record_destroyed_key();
  void print_result(const GlobalOptions& global, std::string message) const;

 private:
  struct RemovedDrive {
    pb::DriveStatus status;
    Status refusal{};  // Of its erasure, by the manager.

    bool is_erased() const { return status.erasure().is_complete(); }
    bool is_being_erased() const {
      return status.has_erasure() && !is_erased() && status.erasure().error_message().empty();
    }
  };

  Status request_erasure(RemovedDrive& drive);
  Status wait_for_erasures();
  std::string explain_remaining_data(const RemovedDrive& drive) const;

  AdminSession& session_;
  MaintenanceOptions options_;
  std::vector<RemovedDrive> drives_;
};

}  // namespace twinblock
