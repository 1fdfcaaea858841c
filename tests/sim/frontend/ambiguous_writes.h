#pragma once

#include <map>

#include "sim/frontend/host.h"

namespace twinblock::sim {

// Decides from what the hosts of one machine sent whether a write gave the daemon the same input as a resend
// that would show A, B, A. Only then may it fail.
class AmbiguousWrites {
 public:
  AmbiguousWrites(RunContext& context, const Process& daemon_process)
      : context_(context), daemon_process_(daemon_process) {}

  // Call it when the daemon has read the command. A reused `tag` proves that an earlier reply arrived.
  void add_transmission(const HostRequest& request, const std::shared_ptr<HostConnection>& connection,
                        uint64_t tag);
  // The daemon has read the host's statement that it will resend nothing of `connection`.
  void remove_originals(const HostConnection& connection);
  // Whether `request` repeats a write of a lost connection whose range was read and overwritten. One such
  // write explains the failure of one equal write, and of one larger write that a kernel could have merged.
  // Within the resend window of its connection it explains any number, because each may have overtaken the
  // resend.
  bool consume_original(const HostRequest& request, const Host& host);

 private:
  struct Original {
    uint64_t volume_id = 0;
    uint64_t attachment_id = 0;
    uint64_t write_id = 0;
    ByteRange range;
    int64_t start_ns = 0;  // Of the earliest write that this one may itself have repeated.
    std::shared_ptr<HostConnection> connection;
    uint64_t tag = 0;
    size_t restart_count = 0;  // The next process does not know the tags of this one.
    bool has_equal_failure = false;
    bool has_larger_failure = false;
  };

  struct ResendWindow {
    size_t loss_count = 0;  // count_losses() when it began.
    size_t command_count = 0;
    Duration active_time{};
    Duration last_command_time{};
    Duration end_time{};  // Of the last command within it.
  };

  void advance_resend_window(const std::shared_ptr<HostConnection>& connection);
  // Counts the closed connections of the machine, and the planned restarts of `connection`.
  size_t count_losses(const HostConnection& connection) const;
  static bool is_repeated_by(const Original& original, const HostRequest& request, const ByteRange& range);
  bool has_other_attachment_since(const Original& original, const Host& host) const;
  bool was_read_and_overwritten(const Original& original, const Host& host) const;

  RunContext& context_;
  const Process& daemon_process_;
  std::vector<Original> originals_;
  std::map<std::shared_ptr<HostConnection>, ResendWindow> windows_;
};

}  // namespace twinblock::sim
