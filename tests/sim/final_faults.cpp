// Faults that need a volume without other clients. They follow the final reads, and add to the same history.
#include "sim/fault_injector.h"
#include "sim/queued_node.h"

namespace twinblock::sim {
namespace {

constexpr Duration kRestartTimeout = 5s;
constexpr uint64_t kOldKey = 2000;
constexpr uint64_t kNewKey = 2001;

class FinalFaults final : public Extension {
 public:
  explicit FinalFaults(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster), clients_(components.clients) {}

  void finish_run() override {
    if (!draw_boolean(random_, 0.1) || std::exchange(context_.has_final_fault, true)) return;
    for (ClientMachine& client : clients_) client.crash();
    if (context_.scenario.damage_scope == DamageScope::kAnyTarget) {
      restore_all_drives();
    } else {
      take_over_registration();
    }
  }

 private:
  struct Client {
    Process& process;
    std::unique_ptr<ClientNode> node;
    std::unique_ptr<history::RecordedAttachment> attachment;
  };

  // Returns null on a failure, which earlier faults can cause.
  std::unique_ptr<Client> attach_client(const std::string& node_name, pb::AttachmentMode mode) {
    Process& process = simulation_.add_process(node_name, Role::kClient);
    auto node =
        create_workload_node(context_, process, {node_name, list_manager_addresses(context_.scenario)});
    auto attachment = simulation_.run_task(history::RecordedAttachment::attach(
        *node, node_name, {.volume_name = volume_name_, .mode = mode, .preempt = true}, context_.recording));
    if (!attachment.is_ok()) return nullptr;
    return std::make_unique<Client>(Client{process, std::move(node), std::move(*attachment)});
  }

  void run_for_some_requests() {
    const Duration request_time = context_.scenario.get_request_time();
    simulation_.run_for(draw_duration(random_, request_time, 16 * request_time));
  }

  void run_workload_during(Client& client, const history::WorkloadOptions& workload,
                           const std::function<void()>& action) {
    history::StopSignal stop(client.process);
    TaskScope requests(client.process);
    requests.spawn(history::run_workload(*client.attachment, workload, stop));
    action();
    stop.request_stop();
    if (!simulation_.run_until([&] { return requests.is_empty(); }, 120s))
      context_.report_violation("healing",
                                fmt::format("a request of {} does not return", client.process.get_name()));
  }

  void run_burst(Client& client, const history::WorkloadOptions& workload) {
    run_workload_during(client, workload, [this] { run_for_some_requests(); });
  }

  bool read_working_set(Client& client) {
    return simulation_.run_task(history::read_working_set(*client.attachment, workload_)).is_ok();
  }

  // C5. Every copy of some writes returns to its earlier content, and neither the hosts nor the managers can
  // know. One attachment has written or read them, and only that one reads afterwards.
  void restore_all_drives() {
    const pb::AttachmentMode mode = choose_value(
        random_, {pb::ATTACHMENT_MODE_EXCLUSIVE, pb::ATTACHMENT_MODE_SHARED, pb::ATTACHMENT_MODE_READ_ONLY});
    const bool has_other_writer = mode == pb::ATTACHMENT_MODE_READ_ONLY ||
                                  (mode == pb::ATTACHMENT_MODE_SHARED && draw_boolean(random_));
    std::unique_ptr<Client> writer =
        has_other_writer ? attach_client("writer", pb::ATTACHMENT_MODE_SHARED) : nullptr;
    const std::unique_ptr<Client> witness = attach_client("witness", mode);
    if (!witness) return;

    for (ManagerNode& manager : cluster_.managers) manager.crash();
    std::vector<std::pair<Disk*, std::shared_ptr<Disk>>> snapshots;
    for (const TargetNode& target : cluster_.targets) {
      for (const std::shared_ptr<Disk>& disk : target.disks)
        snapshots.emplace_back(disk.get(), disk->clone());
    }
    run_burst(writer ? *writer : *witness, workload_);
    if (std::exchange(writer, nullptr) && !read_working_set(*witness)) return;

    spdlog::info("FAULT all targets lose power, and all drives are rolled back");
    for (TargetNode& target : cluster_.targets) target.lose_power();
    for (const auto& [disk, snapshot] : snapshots) {
      disk->restore(*snapshot);
      disk->lose_power();
    }
    const bool is_paused = draw_boolean(random_);
    if (is_paused) witness->process.pause();
    start_servers();
    hide_rollback(mode);
    if (is_paused) witness->process.resume();

    if (draw_boolean(random_)) run_burst(*witness, workload_);
    read_working_set(*witness);
    context_.count_event("check.client_witness");
  }

  void start_servers() {
    for (TargetNode& target : cluster_.targets) target.start();
    for (ManagerNode& manager : cluster_.managers) manager.start();
    std::ignore = cluster_.wait_for_status(is_healthy, draw_duration(random_, 100ms, kRestartTimeout));
  }

  // New writes raise the versions past the lost ones, and restarts raise the sequences at which drives open.
  void hide_rollback(pb::AttachmentMode witness_mode) {
    history::WorkloadOptions full_writes = workload_;
    full_writes.mix = {0, 1, 0, 0, 0, 0};
    for (int count = choose_value(random_, {0, 1, 2, 6, 24}); count > 0; --count) {
      if (witness_mode != pb::ATTACHMENT_MODE_EXCLUSIVE && draw_boolean(random_, 0.8)) {
        if (const auto writer = attach_client("writer", pb::ATTACHMENT_MODE_SHARED))
          run_burst(*writer, full_writes);
      }
      if (draw_boolean(random_, 0.2)) continue;
      spdlog::info("FAULT all targets crash");
      for (TargetNode& target : cluster_.targets) target.crash();
      start_servers();
    }
  }

  bool change_reservation(Client& client, pb::ReservationAction action, uint64_t other_key) {
    pb::ReservationRequest request;
    request.set_action(action);
    request.set_type(static_cast<pb::ReservationType>(1 + random_.draw_below(pb::ReservationType_MAX)));
    request.set_current_key(kOldKey);
    request.set_other_key(other_key);
    request.set_ignore_current_key(action == pb::RESERVATION_ACTION_REPLACE);
    const Status status =
        simulation_.run_task(client.attachment->get_attachment().change_reservation(request)).get_status();
    spdlog::info("reservation command {}: {}", request.ShortDebugString(), status);
    return status.is_ok();
  }

  // F6. The old process of a node keeps writing, and the success of the new one's command reports its fence.
  void take_over_registration() {
    const std::unique_ptr<Client> old_client = attach_client("registrant", pb::ATTACHMENT_MODE_SHARED);
    if (!old_client || !change_reservation(*old_client, pb::RESERVATION_ACTION_REGISTER, kOldKey)) return;
    if (draw_boolean(random_)) change_reservation(*old_client, pb::RESERVATION_ACTION_ACQUIRE, 0);
    const std::unique_ptr<Client> new_client = attach_client("registrant", pb::ATTACHMENT_MODE_SHARED);
    if (!new_client) return;
    run_workload_during(*old_client, workload_, [&] {
      run_for_some_requests();
      simulation_.get_fabric().stall_connections(old_client->process,
                                                 choose_element(random_, cluster_.targets).get_process(),
                                                 draw_duration(random_, 1ms, 2s));
      const pb::ReservationAction action =
          choose_value(random_, {pb::RESERVATION_ACTION_REPLACE, pb::RESERVATION_ACTION_PREEMPT,
                                 pb::RESERVATION_ACTION_PREEMPT_AND_ABORT});
      const bool is_replacement = action == pb::RESERVATION_ACTION_REPLACE;
      if (is_replacement && draw_boolean(random_))
        change_reservation(*new_client, pb::RESERVATION_ACTION_UNREGISTER, 0);
      const int64_t invoke_ns = context_.get_time_ns();
      if (!change_reservation(*new_client, action,
                              is_replacement && draw_boolean(random_) ? kNewKey : kOldKey))
        return;
      context_.add_fence({.volume_id = cluster_.volumes.at(volume_name_).volume_id(),
                          .attachment_id = to_integer(old_client->attachment->get_attachment().get_id()),
                          .invoke_ns = invoke_ns,
                          .response_ns = context_.get_time_ns()});
      context_.count_event("check.reservation_takeover");
      read_working_set(*new_client);
      run_for_some_requests();
    });
    simulation_.get_fabric().release_stalls();
    run_for_some_requests();
    read_working_set(*new_client);
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Random& random_ = context_.random;
  const history::WorkloadOptions& workload_ = context_.scenario.workload;
  const std::string& volume_name_ = context_.scenario.volumes.front().name;
  Cluster& cluster_;
  std::deque<ClientMachine>& clients_;
};

const ExtensionRegistration kRegistration({.name = "final_faults", .create = create_extension<FinalFaults>});

}  // namespace
}  // namespace twinblock::sim
