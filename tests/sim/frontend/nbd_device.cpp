#include "sim/frontend/nbd_device.h"

#include "frontend/nbd/nbd_connection.h"

namespace twinblock::sim {
namespace {

class SimulatedNbdDevice final : public KernelDevice {
 public:
  SimulatedNbdDevice(Process& process, SocketTable& sockets, ConnectionSet& connections, uint64_t instance_id,
                     std::function<void()> disconnect_host)
      : KernelDevice(instance_id, 0),
        process_(process),
        sockets_(sockets),
        connections_(connections),
        disconnect_host_(std::move(disconnect_host)) {}

  Task<Status> create(std::shared_ptr<Export> exported) override {
    listener_ = sockets_.listen("unix:" + get_path(), [this, exported](std::unique_ptr<Stream> stream) {
      connections_.add(std::make_unique<NbdConnection>(process_, std::move(stream), exported));
    });
    co_await update_size(exported);
    co_return Status();
  }

  Task<Status> recover(std::shared_ptr<Export> exported, bool /*is_planned_restart*/) override {
    return create(std::move(exported));
  }

  // Only the next process replaces a connection that the drain timeout closes.
  Task<> drain() override {
    listener_.reset();
    co_return;
  }

  // The kernel fails its requests before the netlink call returns.
  Task<Status> remove() override {
    listener_.reset();
    disconnect_host_();
    co_await sleep_for(process_, draw_duration(process_.get_random(), 10ms, 1s));
    co_return Status();
  }

  Task<> update_size(std::shared_ptr<Export> exported) override {
    size_bytes_ = exported->get_size_bytes();
    co_return;
  }
  Task<Result<bool>> is_in_use() const override { co_return true; }
  uint64_t read_size_bytes() const override { return size_bytes_; }

 private:
  std::string get_name() const override { return fmt::format("simulated-nbd-{:012x}", instance_id_); }

  Process& process_;
  SocketTable& sockets_;
  ConnectionSet& connections_;
  std::function<void()> disconnect_host_;
  uint64_t size_bytes_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

std::unique_ptr<KernelDevice> create_nbd_device(Process& process, SocketTable& sockets,
                                                ConnectionSet& connections, uint64_t instance_id,
                                                std::function<void()> disconnect_host) {
  return std::make_unique<SimulatedNbdDevice>(process, sockets, connections, instance_id,
                                              std::move(disconnect_host));
}

}  // namespace twinblock::sim
