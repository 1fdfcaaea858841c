// Commands whose reply is lost while another administrator reuses their volume's name, and attach requests
// that arrive after their timeout. Each uses a volume of its own, beside whatever other faults are active.
#include "manager/metadata/metadata_codec.h"
#include "protocol/volume_id_set.h"
#include "sim/fault_injector.h"

namespace twinblock::sim {
namespace {

constexpr Duration kStepTimeout = 5s;
// Covers a connection attempt that began during the partition.
constexpr Duration kResendTimeout = 40s;
// Above the time after which a silent attachment is fenced.
constexpr Duration kSecondAttachTimeout = 15s;
constexpr uint64_t kResentIopsLimit = 1000;
constexpr uint64_t kLaterIopsLimit = 2000;

pb::AdminRequest make_creation(const std::string& name) {
  pb::AdminRequest request;
  request.mutable_create_volume()->set_name(name);
  request.mutable_create_volume()->set_size_bytes(128 << 10);
  return request;
}

pb::AdminRequest make_deletion(const std::string& name) {
  pb::AdminRequest request;
  request.mutable_delete_volume()->set_name(name);
  return request;
}

pb::AdminRequest make_update(const std::string& name, uint64_t iops_limit) {
  pb::AdminRequest request;
  request.mutable_update_volume()->set_name(name);
  request.mutable_update_volume()->set_iops_limit(iops_limit);
  return request;
}

class ResentCommands final : public Extension {
 public:
  explicit ResentCommands(const RunComponents& components)
      : context_(components.context), cluster_(components.cluster), injector_(components.injector) {}

  void resend_command() {
    const std::string name = add_volume_name();
    (this->*choose_value(context_.random, {&ResentCommands::resend_creation, &ResentCommands::resend_update,
                                           &ResentCommands::resend_to_reused_name}))(name);
    delete_volume(name);
  }

  void delay_attach() {
    const std::string name = add_volume_name();
    if (const auto volume = run_command(make_creation(name))) delay_attach_request(*volume);
    delete_volume(name);
  }

  void stop_workload() override {
    for (const std::string& name : std::set(remaining_names_)) delete_volume(name);
  }

 private:
  // Most runs need none of these processes.
  Process& get_process(const std::string& name, Role role) {
    Process*& process = processes_[name];
    if (process == nullptr) process = &simulation_.add_process(name, role);
    return *process;
  }

  std::string add_volume_name() {
    return *remaining_names_.insert(fmt::format("resent-{}", ++volume_count_)).first;
  }

  std::optional<pb::VolumeRecord> run_command(const pb::AdminRequest& request) {
    const Result<pb::AdminReply> reply = cluster_.run_admin(request, kStepTimeout);
    spdlog::info("ADMIN {}: {}", request.ShortDebugString(), reply.get_status());
    return reply.is_ok() ? std::optional(reply->volume().volume()) : std::nullopt;
  }

  std::optional<pb::VolumeRecord> find_volume(const std::string& name) {
    pb::AdminRequest request;
    request.mutable_show_volume()->set_name(name);
    return run_command(request);
  }

  void delete_volume(const std::string& name) {
    ErrorCode code = cluster_.run_admin(make_deletion(name), kStepTimeout).get_code();
    if (code == ErrorCode::kBusy) {
      pb::AdminRequest fence;
      fence.mutable_fence_node()->set_volume_name(name);
      for (const char* node_name : {"holder", "contender"}) {
        fence.mutable_fence_node()->set_node_name(node_name);
        run_command(fence);
      }
      code = cluster_.run_admin(make_deletion(name), kStepTimeout).get_code();
    }
    if (code == ErrorCode::kOk || code == ErrorCode::kNotFound) remaining_names_.erase(name);
  }

  static Task<> send_command(ManagerConnection& connection, pb::AdminRequest request, TimePoint deadline) {
    const Result<pb::AdminReply> reply = co_await connection.call_admin(request, deadline);
    spdlog::info("ADMIN resent {}: {}", request.ShortDebugString(), reply.get_status());
  }

  // Loses the request or its reply, calls `change_cluster`, and lets the sender reconnect. Returns false if
  // `change_cluster` did, or was not called.
  bool resend_after_change(const pb::AdminRequest& request, const std::function<bool()>& change_cluster) {
    Process& sender = get_process("second-admin", Role::kAdministrator);
    ManagerConnection connection(sender, sender.get_network(), list_manager_addresses(context_.scenario),
                                 nullptr);
    if (!simulation_.run_until([&] { return connection.is_connected(); }, kStepTimeout)) return false;
    Fabric& fabric = simulation_.get_fabric();
    for (const ManagerNode& manager : cluster_.managers) fabric.block_link(manager.get_process(), sender);
    TaskScope call(sender);
    call.spawn(send_command(connection, request, sender.get_time() + kResendTimeout));
    simulation_.run_for(
        draw_duration(context_.random, context_.scenario.fabric.delay / 2, get_command_time()));
    const bool restarts_leader = draw_boolean(context_.random, 0.4);
    for (ManagerNode& manager : cluster_.managers) {
      fabric.reset_connections(manager.get_process(), sender);
      if (restarts_leader && manager.is_leader()) injector_.stop_node(manager, false, {}, 100ms);
    }
    const bool is_changed = change_cluster();
    for (const ManagerNode& manager : cluster_.managers) fabric.unblock_link(manager.get_process(), sender);
    simulation_.run_until([&] { return call.is_empty(); }, kStepTimeout);
    if (is_changed) context_.count_event("check.resent_command");
    return is_changed;
  }

  Duration get_command_time() const {
    return 2 * (context_.scenario.get_request_time() + 4 * context_.scenario.metadata_latency);
  }

  void resend_creation(const std::string& name) {
    std::optional<pb::VolumeRecord> first;
    const auto delete_first = [&] { return (first = find_volume(name)) && run_command(make_deletion(name)); };
    if (!resend_after_change(make_creation(name), delete_first) || !first) return;
    if (const auto second = find_volume(name); second && second->volume_id() != first->volume_id())
      context_.report_violation("command", fmt::format("one command created volume {} twice", name));
  }

  void resend_update(const std::string& name) {
    const auto overwrite_limit = [&] {
      const auto volume = find_volume(name);
      return volume && volume->iops_limit() == kResentIopsLimit &&
             run_command(make_update(name, kLaterIopsLimit));
    };
    if (!run_command(make_creation(name)) ||
        !resend_after_change(make_update(name, kResentIopsLimit), overwrite_limit))
      return;
    if (const auto volume = find_volume(name); volume && volume->iops_limit() == kResentIopsLimit)
      context_.report_violation("command", fmt::format("a resent update of {} undid a later one", name));
  }

  // Gives `name` to a volume that was created under another, by a rename or an undelete.
  std::optional<pb::VolumeRecord> rename_new_volume(const std::string& name) {
    pb::RenameVolume rename;
    rename.set_name(add_volume_name());
    rename.set_new_name(name);
    if (!run_command(make_creation(rename.name()))) return std::nullopt;
    pb::AdminRequest request;
    if (draw_boolean(context_.random)) {
      *request.mutable_rename_volume() = rename;
    } else {
      request.mutable_retain_volume()->set_name(rename.name());
      request.mutable_retain_volume()->set_retention_seconds(2);
      run_command(request);
      simulation_.run_for(draw_duration(context_.random, 100ms, 4s));
      *request.mutable_undelete_volume() = rename;
    }
    return run_command(request);
  }

  void resend_to_reused_name(const std::string& name) {
    std::optional<pb::VolumeRecord> successor;
    const auto reuse_name = [&] {
      run_command(make_deletion(name));
      successor = draw_boolean(context_.random) ? run_command(make_creation(name)) : rename_new_volume(name);
      return successor.has_value();
    };
    const pb::AdminRequest request =
        draw_boolean(context_.random) ? make_deletion(name) : make_update(name, kResentIopsLimit);
    if (!run_command(make_creation(name)) || !resend_after_change(request, reuse_name) || !successor) return;
    VolumeIdSet deleted_ids;
    TWINBLOCK_CHECK(deleted_ids.load_records(cluster_.metadata.content).is_ok());
    if (deleted_ids.contains(VolumeId{successor->volume_id()}) ||
        load_volume(*successor).state().volume().iops_limit() != 0)
      context_.report_violation("command",
                                fmt::format("{} acted on a later volume", request.ShortDebugString()));
  }

  // Empty if the metadata lacks the volume.
  pb::StoredVolume load_volume(const pb::VolumeRecord& volume) const {
    pb::StoredVolume stored;
    const auto entry =
        cluster_.metadata.content.find(fmt::format("{}{}", manager::kVolumePrefix, volume.volume_id()));
    if (entry != cluster_.metadata.content.end()) TWINBLOCK_CHECK(stored.ParseFromString(entry->second));
    return stored;
  }

  std::unique_ptr<ClientNode> create_node(Process& process) const {
    return create_client_node(process, process.get_networks(),
                              {process.get_name(), list_manager_addresses(context_.scenario)});
  }

  void delay_attach_request(const pb::VolumeRecord& volume) {
    Process& process = get_process("contender", Role::kClient);
    const auto contender = create_node(process);
    const auto holder = create_node(get_process("holder", Role::kClient));
    AttachOptions options{.volume_name = volume.name(), .attach_timeout = kStepTimeout};
    const auto held_attachment = simulation_.run_task(holder->attach(options));
    if (!held_attachment.is_ok()) return;
    options.preempt = draw_boolean(context_.random);
    if (!options.preempt && !simulation_.run_task((*held_attachment)->detach()).is_ok()) return;

    // The stall begins before the request, or at any later step of the attach.
    options.attach_timeout = draw_duration(context_.random, 10ms, 500ms);
    const Duration stall_time = options.attach_timeout + draw_duration(context_.random, 10ms, 1s);
    const auto stall_requests = [this, &process, stall_time] {
      for (const ManagerNode& manager : cluster_.managers)
        simulation_.get_fabric().stall_connections(process, manager.get_process(), stall_time);
    };
    if (draw_boolean(context_.random)) {
      stall_requests();
    } else {
      simulation_.schedule_event(
          draw_duration(context_.random, context_.scenario.fabric.delay, get_command_time()), stall_requests);
    }
    if (simulation_.run_task(contender->attach(options)).is_ok()) return;
    const bool had_preempted = !load_volume(volume).preemption_keys().empty();
    simulation_.run_for(stall_time + get_command_time());
    context_.count_event("check.failed_attach");
    if (!had_preempted && !load_volume(volume).preemption_keys().empty())
      context_.report_violation("command",
                                fmt::format("an attach of {} preempted after it had failed", volume.name()));
    const Status status = simulation_
                              .run_task(contender->attach(
                                  {.volume_name = volume.name(), .attach_timeout = kSecondAttachTimeout}))
                              .get_status();
    if (status.get_code() == ErrorCode::kBusy &&
        status.get_message().find("by node contender") != std::string::npos)
      context_.report_violation("command", fmt::format("a failed attach holds the volume: {}", status));
  }

  RunContext& context_;
  Simulation& simulation_ = context_.simulation;
  Cluster& cluster_;
  FaultInjector& injector_;
  std::map<std::string, Process*> processes_;
  size_t volume_count_ = 0;
  std::set<std::string> remaining_names_;  // Of volumes that may exist.
};

const ExtensionRegistration kRegistration({
    .name = "resent_commands",
    .create = create_extension<ResentCommands>,
    .faults = {{"resent_command", call_method<&ResentCommands::resend_command>},
               {"late_attach", call_method<&ResentCommands::delay_attach>}},
});

}  // namespace
}  // namespace twinblock::sim
