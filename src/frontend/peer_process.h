// What the other end of a connection proves about resends (F5).
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace twinblock {

enum class PeerKind : uint8_t {
  kUnknown,       // It may be a proxy, so neither its read of a reply nor its exit proves anything.
  kUninspected,   // A local process that this one may not inspect. Distrust would fail plain fio runs.
  kExited,        // Linux or another process has taken the socket over.
  kLinux,         // A driver of this machine's kernel.
  kQemuClient,    // QEMU without an NBD server.
  kDirectClient,  // Another program that cannot have a client of its own.
  kNbdClient,     // Any other program that accepts no connections.
  kQemuServer,    // QEMU with an NBD server, or with a listening socket that may be one.
  kNbdkit,        // It sends NBD_CMD_DISC also when it has lost its client.
  kNbdServer,     // Another program that uses libnbd and accepts connections.
  kProxy,         // Another program with a listening socket, or a connection that may be a client's.
};

// The requests that it may resend exist only in the memory of its process.
constexpr bool ends_with_process(PeerKind kind) {
  return kind == PeerKind::kQemuClient || kind == PeerKind::kDirectClient;
}
// It has a reply once that has left the socket.
constexpr bool is_final_reader(PeerKind kind) {
  return ends_with_process(kind) || kind == PeerKind::kLinux || kind == PeerKind::kNbdClient ||
         kind == PeerKind::kUninspected;
}
constexpr bool resends_within_window(PeerKind kind) {
  return kind == PeerKind::kLinux || kind == PeerKind::kQemuClient || kind == PeerKind::kQemuServer ||
         kind == PeerKind::kNbdkit || kind == PeerKind::kUninspected;
}
constexpr bool has_own_clients(PeerKind kind) {
  return kind == PeerKind::kQemuServer || kind == PeerKind::kNbdServer || kind == PeerKind::kProxy;
}

// What only the address space of a process tells.
struct ProcessImage {
  std::vector<std::string> arguments;
  bool uses_libnbd = false;
};

// Returns nothing unless the name of the program decides. It never waits for the process.
std::optional<PeerKind> find_kind_by_name(int process_id);

class PeerProcess {
 public:
  // `process_id` is 0 if it is unknown. `tcp_inode` is that of the peer's end of a TCP connection. It
  // can wait for the process, so use PeerQuery.
  explicit PeerProcess(int process_id, uint64_t tcp_inode = 0);
  // For a result of find_kind_by_name().
  PeerProcess(int process_id, PeerKind kind) : process_id_(process_id), kind_(kind) {}

  int get_id() const { return process_id_; }
  PeerKind get_kind() const { return kind_; }
  // A direct client whose library completes a request as it reads the reply. fio and nbdcopy use it too.
  bool is_libnbd_client() const { return kind_ == PeerKind::kDirectClient && program_ != Program::kOther; }
  // For nbdkit: whether its clients share one connection. The read can wait for the process.
  void read_nbdkit_parameters();
  bool shares_connection() const { return shares_connection_; }
  // A client can become a server at any time, and then counts as one for good. Returns false if the process
  // is exiting or cannot be inspected any more.
  bool update_kind();

 private:
  // The programs whose kind does not follow from their name.
  enum class Program : uint8_t { kNone, kQemuNbd, kEmulator, kLibnbd, kOther };

  PeerKind identify_program();
  std::optional<PeerKind> inspect_channels();

  int process_id_;
  ProcessImage image_;
  uint64_t tcp_inode_ = 0;
  bool shares_connection_ = false;
  Program program_ = Program::kNone;
  std::optional<size_t> descriptor_count_;  // At the last inspection.
  std::set<uint64_t> socket_inodes_;
  PeerKind kind_;
};

}  // namespace twinblock
