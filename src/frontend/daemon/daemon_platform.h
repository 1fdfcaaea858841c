// Everything that the daemon needs from the operating system. The simulator replaces it.
#pragma once

#include <algorithm>
#include <filesystem>
#include <set>

#include "frontend/connection.h"
#include "frontend/kernel_device.h"

namespace twinblock {

bool contains_frontend(const auto& frontends, pb::Frontend frontend) {
  return std::ranges::count(frontends, frontend) > 0;
}

// The ways in which this machine's kernel can have a block device of the daemon's exports.
struct LocalEndpoints {
  std::vector<std::string> device_paths;
  std::set<std::string> subsystem_nqns;
  bool has_nbd_client = false;  // It may be the kernel, after `nbd-client`.
};

class DaemonPlatform {
 public:
  virtual ~DaemonPlatform() = default;

  // Local users other than root and the daemon's own cannot connect.
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   Network::AcceptCallback callback) = 0;
  // Differs for each file that is created at `path`. 0 if there is no socket.
  virtual uint64_t get_socket_file_id(const std::string& path) const = 0;
  bool has_socket_file(const std::string& path) const { return get_socket_file_id(path) != 0; }
  // Creates a socket file with no listener, as a crash leaves one.
  virtual void create_socket_file(const std::string& path) = 0;
  virtual std::string get_boot_id() const { return {}; }
  // Of this daemon, as in read_boot_time_ticks().
  virtual uint64_t get_start_ticks() const { return 0; }
  virtual bool is_from_earlier_boot(const pb::DaemonState& /*state*/) const { return false; }
  // See RemoteRestrictions.
  virtual Status load_remote_restrictions(pb::DaemonState& /*state*/) const { return {}; }
  virtual bool has_saved_remote_restrictions() const { return true; }
  // The state outlives a crash of the process, but not a reboot.
  virtual Status save_state(const pb::DaemonState& state) = 0;
  // Unlike save_state(), it fails on a full file system.
  virtual Status save_state_without_reserve(const pb::DaemonState& state) { return save_state(state); }
  // Returns the records that are kept for record.volume_uuid(). They last as long as the saved state does.
  virtual Result<std::unique_ptr<WriteRecordStorage>> open_write_records(const pb::ExportRecord& record) = 0;
  // An open storage stays usable.
  virtual void remove_write_records(const pb::ExportRecord& record) = 0;
  // Unrelated to the values of any other process.
  virtual uint64_t draw_random_value() = 0;

  // Sends the queue of `stream` and keeps its socket open for the next process. Sets the descriptor in
  // `state`, and appends the unconsumed input.
  virtual Task<Status> release_socket(std::unique_ptr<Stream> stream, TimePoint deadline,
                                      pb::ConnectionState& state) = 0;
  virtual std::unique_ptr<Stream> adopt_socket(const pb::ConnectionState& state) = 0;
  // Returns null if no front end of `record` is a kernel device.
  virtual std::unique_ptr<KernelDevice> make_device(const pb::ExportRecord& record,
                                                    ConnectionSet& nbd_connections) = 0;
  // Writes the dirty data of those devices, and of the file systems on them. It may wait for any time.
  virtual Task<> flush_local_devices(LocalEndpoints /*endpoints*/) { co_return; }
  // Otherwise the kernel holds their IO, and with it an unmount, for as long as it tries to reconnect.
  virtual Task<> delete_local_controllers(LocalEndpoints /*endpoints*/) { co_return; }
};

// Saves no state if `state_directory` is empty.
std::unique_ptr<DaemonPlatform> create_linux_platform(UringEnvironment& environment,
                                                      std::filesystem::path state_directory,
                                                      const std::string& nbd_socket_path,
                                                      bool forces_nbd_resize);

}  // namespace twinblock
