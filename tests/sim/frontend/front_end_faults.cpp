// In a share of the runs, clients are daemons with NBD and NVMe hosts. These faults then run beside those of
// FaultInjector, and each hits a host that has requests in flight.
#include <climits>

#include "sim/fault_injector.h"
#include "sim/frontend/front_end_machine.h"

namespace twinblock::sim {
namespace {

using Side = HostConnection::Side;

constexpr double kRunFraction = 0.25;
// Only --faults selects it, together with a fault of a front end.
constexpr const char* kRefusedRemovalFault = "refused_limit_removal";

class FrontEndFaults final : public Extension {
 public:
  struct FaultTarget {
    FrontEndMachine& machine;
    HostSession& session;
  };
  struct FaultKind {
    const char* name;
    Task<> (FrontEndFaults::*inject)(FaultTarget);
  };
  static std::span<const FaultKind> get_fault_kinds();

  explicit FrontEndFaults(const RunComponents& components) : components_(components) {}

  // With --faults, a run has front ends exactly if the option names one of their faults.
  void start_workload() override {
    const auto& allowed = context_.options.allowed_faults;
    if (allowed.empty() && !draw_boolean(random_, kRunFraction)) return;
    for (const FaultKind& kind : get_fault_kinds()) {
      if (allowed.empty() ? draw_boolean(random_) : allowed.contains(kind.name))
        selected_kinds_.push_back(kind);
    }
    if (selected_kinds_.empty()) return;
    context_.count_event("total.runs_with_front_ends");
    for (size_t index = 0; index < components_.clients.size(); ++index) {
      if (index == 0 || refuses_limit_removal_ || draw_boolean(random_, 0.7))
        components_.clients[index].replace_program(machines_.emplace_back(components_, index));
    }
    injector_.spawn_admin_task(run_faults());
  }

  void stop_workload() override {
    if (!is_throttled_) return;
    if (refuses_limit_removal_) {
      // The managers refuse each change until the operator has recovered the metadata.
      spdlog::info("FAULT the metadata is lost");
      for (Node& manager : components_.cluster.managers) manager.crash();
      components_.damage.replace_metadata({});
      for (Node& manager : components_.cluster.managers) manager.start();
    }
    limit_removal_.spawn(remove_iops_limit());
    if (refuses_limit_removal_)
      context_.simulation.run_until([this] { return removal_retry_count_ > 0; }, 60s);
  }

  void check_healthy_cluster() override {
    if (!refuses_limit_removal_) return;
    context_.simulation.run_until([this] { return limit_removal_.is_empty(); }, 10s);
    const bool has_limit =
        std::ranges::any_of(components_.cluster.list_stored_volumes(),
                            [](const pb::VolumeState& state) { return state.volume().iops_limit() != 0; });
    if (removal_retry_count_ == 0 || has_limit) {
      context_.report_violation("limit_removal",
                                fmt::format("after {} retries of its removal, the IOPS limit {}",
                                            removal_retry_count_, has_limit ? "remains" : "is removed"));
    }
  }

 private:
  // Under the limit, a large request may never complete within its host's timeout. The retry interval is
  // well below the minimum host timeout of 1 s, so the limit cannot fail two bursts in a healthy cluster.
  Task<> remove_iops_limit() {
    for (; !co_await set_iops_limit(0); ++removal_retry_count_) co_await sleep_for(process_, 100ms);
  }

  Task<> run_faults() {
    // The wait for a limit is no part of the IO timeout, so G5 does not apply under one.
    is_throttled_ =
        machines_.size() == components_.clients.size() && (refuses_limit_removal_ || draw_boolean(random_));
    if (is_throttled_) {
      for (ClientMachine& client : components_.clients) client.add_excluded_time({}, Duration::max());
      co_await set_iops_limit(choose_value(random_, {10, 40}));
    }
    for (size_t count = 2 + random_.draw_below(20); count > 0 && !context_.violation; --count) {
      co_await sleep_for(process_, draw_duration(random_, 100ms, 3s));
      FrontEndMachine& machine = choose_element(random_, machines_);
      const std::shared_ptr<HostSession> session = machine.choose_session();
      if (session == nullptr) continue;
      const FaultKind& kind = choose_element(random_, selected_kinds_);
      spdlog::info("FAULT {} for attachment {} of {}", kind.name, to_integer(session->get_host().get_id()),
                   machine.get_client().get_name());
      context_.count_event(fmt::format("fault.{}", kind.name));
      const FaultTarget fault_target{machine, *session};
      co_await (this->*kind.inject)(fault_target);
      co_await run_bursts();
    }
  }

  Task<bool> set_iops_limit(uint64_t iops_limit) {
    bool has_succeeded = true;
    for (const VolumeScenario& volume : context_.scenario.volumes) {
      pb::AdminRequest request;
      request.mutable_update_volume()->set_name(volume.name);
      request.mutable_update_volume()->set_iops_limit(iops_limit);
      const Status status = (co_await components_.cluster.call_admin(request)).get_status();
      spdlog::info("ADMIN {}: {}", request.ShortDebugString(), status);
      has_succeeded &= status.is_ok();
    }
    co_return has_succeeded;
  }

  // Later writes that a late one could replace, and reads that would show it.
  Task<> run_bursts() {
    for (int round = 0; round < 2; ++round) {
      co_await sleep_for(process_, draw_duration(random_, request_time_, 16 * request_time_));
      injector_.start_bursts();
    }
  }

  // Starts requests, and returns while they are likely to be in the daemon.
  Task<> start_requests(FaultTarget fault_target) {
    if (draw_boolean(random_)) {
      const Duration duration = draw_duration(random_, 8 * request_time_, 800ms);
      for (const TargetNode* target : injector_.choose_targets()) {
        context_.simulation.get_fabric().stall_connections(fault_target.machine.get_client().get_process(),
                                                           target->get_process(), duration);
      }
    }
    for (uint64_t count = 1 + random_.draw_below(3); count > 0; --count) fault_target.session.start_burst();
    co_await sleep_for(process_, draw_duration(random_, request_time_ / 2, 4 * request_time_));
  }

  void stall_connections(FaultTarget fault_target, Duration duration) {
    injector_.exclude_time(fault_target.machine.get_client(), duration);
    const Side receiver = draw_boolean(random_, 0.7) ? Side::kHost : Side::kDaemon;
    const auto connections = fault_target.session.get_host().list_connections();
    const size_t chosen_index = random_.draw_below(connections.size());
    for (size_t index = 0; index < connections.size(); ++index) {
      if (index != chosen_index && draw_boolean(random_)) continue;
      spdlog::info("FAULT connection {} delivers nothing to the {} for {:.3f} s", index,
                   receiver == Side::kHost ? "host" : "daemon", to_seconds(duration));
      connections[index]->stall_delivery(receiver, duration);
    }
    injector_.schedule_end(duration, [] {});
  }

  // Delays replies, R2T data or commands, often beyond the host's timeouts.
  Task<> stall_host(FaultTarget fault_target) {
    stall_connections(fault_target, draw_duration(random_, 500ms, 8s));
    co_await start_requests(fault_target);
  }

  Task<> cut_connection(FaultTarget fault_target) {
    co_await start_requests_or_lose_replies(fault_target);
    Host& host = fault_target.session.get_host();
    const auto connections = host.list_connections();
    if (host.has_nvme_commands() && !connections.empty() && draw_boolean(random_, 0.3)) {
      choose_element(random_, connections)->reset_daemon_end();
    } else {
      host.cut_connection();
    }
  }

  // The user removes the device under load, which fails its requests, and later detaches the volume.
  Task<> disconnect_host(FaultTarget fault_target) {
    co_await start_requests(fault_target);
    co_await remove_host(fault_target);
  }

  // The daemon then finds the close together with the commands and with the replies of the targets.
  Task<> disconnect_from_paused_daemon(FaultTarget fault_target) {
    co_await start_requests(fault_target);
    injector_.pause_node(fault_target.machine.get_client(), 64 * request_time_);
    co_await remove_host(fault_target);
  }

  Task<> remove_host(FaultTarget fault_target) {
    fault_target.session.end_session(false);
    co_await run_bursts();
    co_await sleep_for(process_, draw_duration(random_, 10ms, 2s));
    fault_target.machine.detach_volume(fault_target.session.get_volume_name());
  }

  Task<> start_requests_or_lose_replies(FaultTarget fault_target) {
    if (draw_boolean(random_)) co_return co_await start_requests(fault_target);
    co_await stall_host(fault_target);
    co_await run_bursts();
  }

  Task<> detach_volume(FaultTarget fault_target) {
    co_await start_requests_or_lose_replies(fault_target);
    fault_target.machine.detach_volume(fault_target.session.get_volume_name());
  }

  Task<> stop_daemon(FaultTarget fault_target) {
    co_await start_requests_or_lose_replies(fault_target);
    fault_target.machine.stop_daemon();
  }

  Task<> restart_daemon(FaultTarget fault_target) {
    // Longer than the drain limit.
    if (draw_boolean(random_, 0.2)) stall_connections(fault_target, 17s);
    co_await start_requests(fault_target);
    fault_target.machine.restart_daemon();
  }

  Task<> crash_daemon(FaultTarget fault_target) {
    co_await start_requests_or_lose_replies(fault_target);
    injector_.stop_node(fault_target.machine.get_client(), false);
  }

  Task<> reuse_socket(FaultTarget fault_target) {
    co_await crash_daemon(fault_target);
    fault_target.machine.draw_command_line();
  }

  Task<> fence_export(FaultTarget fault_target) {
    co_await start_requests_or_lose_replies(fault_target);
    injector_.spawn_admin_task(
        injector_.fence_node(find_volume(fault_target), fault_target.machine.get_client().get_name()));
    co_await run_bursts();
    if (draw_boolean(random_)) fault_target.session.get_host().cut_connection();
  }

  const VolumeScenario& find_volume(FaultTarget fault_target) const {
    return *std::ranges::find(context_.scenario.volumes, fault_target.session.get_volume_name(),
                              &VolumeScenario::name);
  }

  Task<> change_reservation(FaultTarget fault_target, Attachment& attachment, pb::ReservationAction action,
                            uint64_t current_key, uint64_t other_key = 0) {
    pb::ReservationRequest request;
    request.set_action(action);
    request.set_type(pb::RESERVATION_TYPE_WRITE_EXCLUSIVE);
    request.set_current_key(current_key);
    request.set_other_key(other_key);
    return fault_target.machine.get_client().get_reservations().execute_command(attachment, request);
  }

  std::unique_ptr<ClientNode> create_other_node() {
    if (preemptor_ == nullptr) preemptor_ = &context_.simulation.add_process("preemptor", Role::kClient);
    return create_client_node(*preemptor_, preemptor_->get_networks(),
                              {preemptor_->get_name(), list_manager_addresses(context_.scenario)});
  }

  Task<Result<std::unique_ptr<history::RecordedAttachment>>> attach_other_node(ClientNode& node,
                                                                               const VolumeScenario& volume) {
    const AttachOptions options{.volume_name = volume.name, .mode = pb::ATTACHMENT_MODE_SHARED};
    return history::RecordedAttachment::attach(node, preemptor_->get_name(), options, context_.recording);
  }

  // Another node attaches, reads and writes while the resends of completed writes wait for the targets.
  Task<> attach_during_resend(FaultTarget fault_target) {
    if (fault_target.session.get_host().get_mode() != pb::ATTACHMENT_MODE_SHARED) co_return;
    const Duration duration = std::min<Duration>(200ms + 64 * request_time_, 3s);
    injector_.exclude_time(fault_target.machine.get_client(), duration);
    for (const auto& connection : fault_target.session.get_host().list_connections())
      connection->stall_delivery(Side::kHost, duration);
    fault_target.session.start_burst();
    co_await sleep_for(process_, duration / 4);
    for (TargetNode& target : components_.cluster.targets) {
      context_.simulation.get_fabric().stall_connections(fault_target.machine.get_client().get_process(),
                                                         target.get_process(), duration);
    }
    fault_target.session.get_host().cut_connection();
    co_await sleep_for(process_, duration / 4);
    const auto node = create_other_node();
    const auto recorded = co_await attach_other_node(*node, find_volume(fault_target));
    if (!recorded.is_ok()) co_return;
    history::BlockValue value{};
    for (const auto kind : {history::OperationKind::kRead, history::OperationKind::kWrite})
      std::ignore = co_await (*recorded)->execute_request(kind, {0, history::kSectorCount}, &value);
    co_await sleep_for(process_, duration);
    std::ignore = co_await (*recorded)->execute_request(history::OperationKind::kRead,
                                                        {0, history::kSectorCount}, &value);
    std::ignore = co_await (*recorded)->detach();
  }

  // Another node preempts and aborts while commands wait in the daemon, reads, and gives the access back.
  Task<> preempt_and_abort(FaultTarget fault_target) {
    const VolumeScenario& volume = find_volume(fault_target);
    if (volume.use != VolumeUse::kReservations) co_return;
    const auto node = create_other_node();
    const auto recorded = co_await attach_other_node(*node, volume);
    if (!recorded.is_ok()) co_return;
    Attachment& attachment = (*recorded)->get_attachment();
    Host& host = fault_target.session.get_host();
    fault_target.machine.get_client().get_reservations().add_export(host.get_id());
    const uint64_t fault_target_key = fault_target.machine.get_client_index() + 1;
    constexpr uint64_t kKey = 100;
    co_await change_reservation(fault_target, attachment, pb::RESERVATION_ACTION_REGISTER, 0, kKey);
    co_await change_reservation(fault_target, attachment, pb::RESERVATION_ACTION_CLEAR, kKey);
    co_await change_reservation(fault_target, attachment, pb::RESERVATION_ACTION_REGISTER, 0, kKey);
    co_await change_reservation(fault_target, host, pb::RESERVATION_ACTION_REGISTER, 0, fault_target_key);
    co_await change_reservation(fault_target, host, pb::RESERVATION_ACTION_ACQUIRE, fault_target_key);
    if (draw_boolean(random_, 0.7)) stall_connections(fault_target, draw_duration(random_, 200ms, 2s));
    co_await start_requests(fault_target);
    // An NBD client cannot hold a reservation, so it loses its access when another node acquires one.
    const pb::ReservationAction action =
        host.has_nvme_commands() ? pb::RESERVATION_ACTION_PREEMPT_AND_ABORT : pb::RESERVATION_ACTION_ACQUIRE;
    co_await change_reservation(fault_target, attachment, action, kKey, fault_target_key);
    std::ignore = co_await history::read_working_set(**recorded, context_.scenario.workload);
    co_await change_reservation(fault_target, attachment, pb::RESERVATION_ACTION_CLEAR, kKey);
    std::ignore = co_await (*recorded)->detach();
  }

  RunComponents components_;
  RunContext& context_ = components_.context;
  FaultInjector& injector_ = components_.injector;
  Random& random_ = context_.random;
  Process& process_ = components_.cluster.get_administrator();
  Duration request_time_ = context_.scenario.get_request_time();
  Process* preemptor_ = nullptr;
  std::vector<FaultKind> selected_kinds_;
  std::deque<FrontEndMachine> machines_;
  bool refuses_limit_removal_ = context_.options.allowed_faults.contains(kRefusedRemovalFault);
  bool is_throttled_ = false;
  size_t removal_retry_count_ = 0;
  TaskScope limit_removal_{process_};
};

std::span<const FrontEndFaults::FaultKind> FrontEndFaults::get_fault_kinds() {
  static constexpr auto kKinds = std::to_array<FaultKind>({
      {"host_stall", &FrontEndFaults::stall_host},
      {"host_cut", &FrontEndFaults::cut_connection},
      {"host_disconnect", &FrontEndFaults::disconnect_host},
      {"paused_disconnect", &FrontEndFaults::disconnect_from_paused_daemon},
      {"resend_attach", &FrontEndFaults::attach_during_resend},
      {"export_detach", &FrontEndFaults::detach_volume},
      {"export_fence", &FrontEndFaults::fence_export},
      {"export_preempt", &FrontEndFaults::preempt_and_abort},
      {"daemon_stop", &FrontEndFaults::stop_daemon},
      {"daemon_restart", &FrontEndFaults::restart_daemon},
      {"daemon_crash", &FrontEndFaults::crash_daemon},
      {"socket_reuse", &FrontEndFaults::reuse_socket},
  });
  return kKinds;
}

// With the weight 0, FaultInjector only lists the names.
std::vector<ExtensionFault> list_faults() {
  std::vector<ExtensionFault> faults;
  for (const FrontEndFaults::FaultKind& kind : FrontEndFaults::get_fault_kinds())
    faults.push_back({.name = kind.name, .inject = nullptr, .weight = 0});
  faults.push_back(
      {.name = kRefusedRemovalFault, .inject = nullptr, .weight = 0, .min_scenario_version = INT_MAX});
  return faults;
}

const ExtensionRegistration kRegistration({.name = "front_ends",
                                           .create = create_extension<FrontEndFaults>,
                                           .faults = list_faults()});

}  // namespace
}  // namespace twinblock::sim
