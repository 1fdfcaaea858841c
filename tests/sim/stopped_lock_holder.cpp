// L9: in the healed cluster, a node stops while it holds a block lock. Another node's update of that block
// must complete within the time of a revocation, long before F2 would fence the holder.
#include "sim/damage_log.h"
#include "sim/extension.h"

namespace twinblock::sim {
namespace {

constexpr const char* kLockedVolumeName = "locked";

class StoppedLockHolder final : public Extension {
 public:
  explicit StoppedLockHolder(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster), damage_(components.damage) {}

  void request_check() { is_requested_ = true; }

  void check_healthy_cluster() override {
    // Earlier damage can make any step fail.
    if (!is_requested_ || context_.scenario.has_small_drives || damage_.has_damage()) return;
    if (const Status status = run_check(); !status.is_ok())
      context_.report_violation("L9", fmt::format("an update beside a stopped lock holder: {}", status));
    pb::AdminRequest request;
    request.mutable_delete_volume()->set_name(kLockedVolumeName);
    std::ignore = cluster_.run_admin(request);
  }

 private:
  struct Client {
    Process& process;
    std::unique_ptr<ClientNode> node;
    std::unique_ptr<Attachment> attachment;
  };

  static Task<Status> add_to_counter(Attachment& attachment) {
    Addition addition{1};
    co_return co_await attachment.fetch_and_add(8, addition);
  }

  static Task<> start_addition(Attachment& attachment) { std::ignore = co_await add_to_counter(attachment); }

  Status attach_client(Client& client) {
    client.node = create_client_node(client.process, client.process.get_networks(),
                                     {client.process.get_name(), list_manager_addresses(context_.scenario)});
    auto attachment = simulation_.run_task(
        client.node->attach({.volume_name = kLockedVolumeName, .mode = pb::ATTACHMENT_MODE_SHARED}));
    if (!attachment.is_ok()) return attachment.get_status();
    client.attachment = std::move(*attachment);
    return simulation_.run_task(add_to_counter(*client.attachment));
  }

  Status run_check() {
    TWINBLOCK_RETURN_IF_ERROR(cluster_.create_volume(kLockedVolumeName, kBlockSize).get_status());
    Client holder{simulation_.add_process("lock-holder", Role::kClient)};
    Client writer{simulation_.add_process("lock-waiter", Role::kClient)};
    TWINBLOCK_RETURN_IF_ERROR(attach_client(holder));
    TWINBLOCK_RETURN_IF_ERROR(attach_client(writer));
    simulation_.run_for(draw_duration(context_.random, 100ms, 2s));

    TaskScope update(holder.process);
    update.spawn(start_addition(*holder.attachment));
    auto& link = context_.trigger_links[to_integer(Trigger::kWrite)] = {};
    if (!simulation_.run_until([&] { return link.first == &holder.process; }, 10s))
      return {ErrorCode::kTimeout, "the holder sends no locked write"};
    spdlog::info("FAULT {} pauses with a lock", holder.process.get_name());
    holder.process.pause();
    const Duration start_time = context_.get_elapsed_time();
    const Status status = simulation_.run_task(add_to_counter(*writer.attachment));
    const Duration latency = context_.get_elapsed_time() - start_time;
    holder.process.resume();
    context_.count_event("check.L9");
    TWINBLOCK_RETURN_IF_ERROR(status);
    // The install, the repair of the holder's write, and the update itself.
    if (latency > kMaxLockRevocationTime + 4 * context_.scenario.get_request_time())
      return make_error(ErrorCode::kTimeout, "it took {} s", to_seconds(latency));
    simulation_.run_task(update.wait_for_all());
    TWINBLOCK_RETURN_IF_ERROR(simulation_.run_task(holder.attachment->detach()));
    return simulation_.run_task(writer.attachment->detach());
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Cluster& cluster_;
  DamageLog& damage_;
  bool is_requested_ = false;
};

const ExtensionRegistration kRegistration({
    .name = "stopped_lock_holder",
    .create = create_extension<StoppedLockHolder>,
    .faults = {{"stopped_lock_holder", call_method<&StoppedLockHolder::request_check>, 1, 2}},
});

}  // namespace
}  // namespace twinblock::sim
