// What the process at the other end of a Unix socket proves about resends (F5).
#pragma once

#include <map>

#include "base/file_descriptor.h"
#include "frontend/write_table.h"

namespace twinblock {

enum class PeerKind : uint8_t {
  kUnknown,    // It may be a proxy, so neither its read of a reply nor its exit proves anything.
  kExited,     // Linux or another process has taken the socket over.
  kNbdClient,  // Linux, or a program that uses libnbd and has no listening socket.
  kNbdServer,  // It uses libnbd for its own clients, and also sends NBD_CMD_DISC when it has lost one.
  kQemuTool,   // It cannot serve clients, so the requests that it may resend exist only in its memory.
};

PeerKind identify_peer_process(int process_id);

// Removes the abandoned writes of clients that have exited, and so can resend nothing.
class ClientProcessWatcher {
 public:
  ClientProcessWatcher(Environment& environment, WriteTable& writes)
      : environment_(environment), writes_(writes) {}

  // The WriteTable::Entry::client_id of a process. NVMe controllers count theirs from 1.
  static uint32_t get_client_id(int process_id) { return 1U << 31 | static_cast<uint32_t>(process_id); }
  // Call it before the writes of its connection are abandoned.
  void watch_process(int process_id);
  void remove_writes_of_exited_clients();

 private:
  Environment& environment_;
  WriteTable& writes_;
  std::map<int, FileDescriptor>
      processes_;  // The pidfd by process id. It is invalid if the process had exited.
  Callback poll_callback_{[this] { remove_writes_of_exited_clients(); }};
  Timer poll_timer_{poll_callback_};
};

}  // namespace twinblock
