#include "frontend/daemon/daemon_platform.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <random>

#include "frontend/daemon/local_devices.h"
#include "frontend/daemon/remote_restrictions.h"
#include "frontend/daemon/saved_state.h"
#include "frontend/daemon/write_record_file.h"
#include "frontend/nbd/nbd_device.h"
#include "frontend/nvme_tcp/peer_filter.h"
#include "frontend/nvme_tcp/sector_receive.h"
#include "frontend/resend/peer_process.h"
#include "frontend/ublk/ublk_device.h"

namespace twinblock {
namespace {

struct FilteredListener final : Listener {
  FilteredListener(UringEnvironment& environment, Network::AcceptCallback callback)
      : filter(environment, [callback = std::move(callback)](std::unique_ptr<Stream> stream) {
          nvme::enable_sector_receive(*stream);
          callback(std::move(stream));
        }) {}

  std::string get_address() const override { return listener->get_address(); }

  PeerFilter filter;
  std::unique_ptr<Listener> listener;
};

class LinuxPlatform final : public DaemonPlatform {
 public:
  LinuxPlatform(UringEnvironment& environment, std::filesystem::path state_directory,
                const std::string& nbd_socket_path, bool forces_nbd_resize)
      : environment_(environment),
        state_directory_(std::move(state_directory)),
        remote_restrictions_(nbd_socket_path),
        forces_nbd_resize_(forces_nbd_resize) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           Network::AcceptCallback callback) override {
    Network& network = environment_.get_network();
    // The mode of its file protects a Unix socket.
    if (address.starts_with("unix:")) return network.listen(address, std::move(callback));
    auto filtered = std::make_unique<FilteredListener>(environment_, std::move(callback));
    auto listener =
        network.listen(address, std::bind_front(&PeerFilter::accept_connection, &filtered->filter));
    if (!listener.is_ok()) return listener.get_status();
    filtered->listener = std::move(*listener);
    return filtered;
  }

  uint64_t get_socket_file_id(const std::string& path) const override {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) return 0;
    // Inode numbers are reused. The modification time of a socket is that of its creation.
    const Duration time = std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
    return status.st_ino + time.count();
  }

  void create_socket_file(const std::string& path) override {
    if (mknod(path.c_str(), S_IFSOCK | S_IRUSR | S_IWUSR, 0) != 0) {
      spdlog::error("{}; stop the NBD clients of this socket", make_system_error(errno, "create " + path));
    }
  }

  std::string get_boot_id() const override { return read_boot_id(); }
  uint64_t get_start_ticks() const override { return start_ticks_; }
  bool has_saved_remote_restrictions() const override { return remote_restrictions_.is_saved(); }
  bool is_from_earlier_boot(const pb::DaemonState& state) const override { return has_rebooted_since(state); }

  Status load_remote_restrictions(pb::DaemonState& state) const override {
    return state_directory_.empty() ? Status() : remote_restrictions_.load_restrictions(state);
  }

  Status save_state(const pb::DaemonState& state) override {
    if (state_directory_.empty()) return {};
    remote_restrictions_.save_restrictions(state);
    return write_state_file(state_directory_, state);
  }

  Status save_state_without_reserve(const pb::DaemonState& state) override {
    return state_directory_.empty() ? Status() : write_state_file(state_directory_, state, false);
  }

  Result<std::unique_ptr<WriteRecordStorage>> open_write_records(const pb::ExportRecord& record) override {
    if (!state_directory_.empty()) return open_write_record_file(get_write_record_path(record));
    return std::make_unique<VolatileWriteRecordStorage>(to_bytes(record.write_records()));
  }

  void remove_write_records(const pb::ExportRecord& record) override {
    if (!state_directory_.empty()) unlink(get_write_record_path(record).c_str());
  }

  uint64_t draw_random_value() override {
    std::random_device source;
    return std::uniform_int_distribution<uint64_t>()(source);
  }

  Task<Status> release_socket(std::unique_ptr<Stream> stream, TimePoint deadline,
                              pb::ConnectionState& state) override {
    Result<ReleasedSocket> released = co_await environment_.release_socket(std::move(stream), deadline);
    if (!released.is_ok()) co_return released.get_status();
    state.set_file_descriptor(released->socket.release());
    state.mutable_unread_input()->append(to_text(released->unconsumed_input));
    co_return {};
  }

  std::unique_ptr<Stream> adopt_socket(const pb::ConnectionState& state) override {
    auto stream =
        environment_.adopt_socket(FileDescriptor(state.file_descriptor()), to_bytes(state.unread_input()));
    if (state.has_nvme()) nvme::enable_sector_receive(*stream);
    return stream;
  }

  std::unique_ptr<KernelDevice> make_device(const pb::ExportRecord& record,
                                            ConnectionSet& nbd_connections) override {
    const auto index = record.has_device_index() ? std::optional(record.device_index()) : std::nullopt;
    if (contains_frontend(record.frontends(), pb::FRONTEND_UBLK))
      return make_ublk_device(environment_, record.instance_id(), index);
    if (!contains_frontend(record.frontends(), pb::FRONTEND_NBD_DEVICE)) return nullptr;
    return make_nbd_device(environment_, nbd_connections, record.instance_id(), index, forces_nbd_resize_);
  }

  Task<> flush_local_devices(LocalEndpoints endpoints) override {
    return run_device_calls(environment_, make_flush_calls(endpoints));
  }

  Task<> delete_local_controllers(LocalEndpoints endpoints) override {
    return run_device_calls(environment_, make_controller_deletions(endpoints));
  }

 private:
  std::filesystem::path get_write_record_path(const pb::ExportRecord& record) const {
    return state_directory_ / (boost::algorithm::hex_lower(record.volume_uuid()) + kWriteRecordExtension);
  }

  UringEnvironment& environment_;
  std::filesystem::path state_directory_;
  RemoteRestrictions remote_restrictions_;
  const bool forces_nbd_resize_;
  const uint64_t start_ticks_ = read_boot_time_ticks();
};

}  // namespace

std::unique_ptr<DaemonPlatform> create_linux_platform(UringEnvironment& environment,
                                                      std::filesystem::path state_directory,
                                                      const std::string& nbd_socket_path,
                                                      bool forces_nbd_resize) {
  return std::make_unique<LinuxPlatform>(environment, std::move(state_directory), nbd_socket_path,
                                         forces_nbd_resize);
}

}  // namespace twinblock
