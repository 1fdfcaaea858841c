// What the other end of a connection proves about resends (F5). Evidence beyond the protocol's messages needs
// a known implementation. The list of those is final: `serve --nbd-peers` corrects any misclassification.
#pragma once

#include <unistd.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace twinblock {

// A planned restart saves these values.
enum class PeerKind : uint8_t {
  kPossibleRelay = 1,  // Any peer without one of the other kinds.
  kLinux,              // A driver of this machine's kernel.
  kQemuClient,         // QEMU without an NBD server.
  kLibnbdClient,       // A user of libnbd without an inbound socket or pipe. libnbd never resends.
  kDeclaredClient,     // Any other peer with --nbd-peers direct.
  kQemuServer,         // QEMU with an NBD server, or with a listening socket that may be one.
  kNbdkit,
  kSharedNbdkit,  // Its clients may share this connection.
};
constexpr PeerKind kLastPeerKind = PeerKind::kSharedNbdkit;

// It completes a request as it reads the reply.
constexpr bool is_direct_client(PeerKind kind) {
  return kind == PeerKind::kQemuClient || kind == PeerKind::kLibnbdClient || kind == PeerKind::kLinux ||
         kind == PeerKind::kDeclaredClient;
}
// It sends NBD_CMD_DISC also when it has lost its client.
constexpr bool is_nbdkit(PeerKind kind) {
  return kind == PeerKind::kNbdkit || kind == PeerKind::kSharedNbdkit;
}
constexpr bool resends_within_window(PeerKind kind) {
  return kind == PeerKind::kLinux || kind == PeerKind::kQemuClient || kind == PeerKind::kQemuServer ||
         is_nbdkit(kind);
}

// Both return the time since the boot, in the clock ticks of /proc.
uint64_t read_boot_time_ticks();
std::optional<uint64_t> read_process_start_ticks(int process_id);

class PeerProcess {
 public:
  // Classifies by the name of the program alone, which never waits for the process. `process_id` is 0 for a
  // process outside this PID namespace.
  explicit PeerProcess(int process_id);
  PeerProcess(int process_id, PeerKind kind, std::vector<std::string> emulator_arguments = {},
              bool is_kind_final = true)
      : process_id_(process_id),
        kind_(kind),
        is_kind_final_(is_kind_final),
        emulator_arguments_(std::move(emulator_arguments)) {}

  int get_id() const { return process_id_; }
  // The daemon itself creates the socket pair of an nbd-device.
  bool is_own_process() const { return is_own_process_; }
  PeerKind get_kind() const { return kind_; }
  bool is_kind_final() const { return is_kind_final_; }
  // The requests that it may resend exist only in its memory. An unknown libnbd program may have a client
  // that no inspection shows.
  bool holds_all_requests() const {
    return kind_ == PeerKind::kQemuClient || (kind_ == PeerKind::kLibnbdClient && is_kind_final_);
  }
  // Empty for any program but a QEMU emulator.
  const std::vector<std::string>& get_emulator_arguments() const { return emulator_arguments_; }
  bool has_exited_unclassified() const { return has_exited_unclassified_; }
  // Whether inspect() may find a kind that proves more.
  bool needs_inspection() const { return needs_inspection_; }
  // It can wait for the process, so use classify_peer().
  void inspect();
  // An emulator or a libnbd program can start a server at any time, and then stays a possible relay.
  void update_kind();

 private:
  int process_id_;
  bool is_own_process_ = process_id_ == getpid();
  PeerKind kind_ = PeerKind::kPossibleRelay;
  bool is_kind_final_ = true;
  bool has_exited_unclassified_ = false;
  bool needs_inspection_ = false;
  std::vector<std::string> emulator_arguments_;
  // At the last inspection:
  size_t descriptor_count_ = 0;
  std::set<uint64_t> socket_inodes_;
};

}  // namespace twinblock
