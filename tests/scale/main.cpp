// The client side of scripts/test-scale.
//
//   create  creates the volumes and writes the plan.
//   run     hosts client nodes. It prints a JSON report when they are attached and on each SIGUSR1. SIGUSR2
//           starts the load or aims it at the next fault target, and SIGTERM ends it.
//   check   compares the copies of a part of the volumes, and then records a read of every block in use.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "client/mirror/mirror_client.h"
#include "client/verification/volume_verifier.h"
#include "scale/node_fleet.h"
#include "scale/parallel.h"
#include "server/process/process_support.h"
#include "server/transport/cluster_transport.h"
#include "tools/history/history_file.h"

namespace twinblock::scale {
namespace {

struct Options {
  std::string command;
  std::string plan_path;
  std::string history_path;
  bool is_realtime_clock = false;
  size_t volume_count = 0;
  std::vector<std::string> fault_targets;
  FleetOptions fleet;
  size_t part = 0;
  size_t part_count = 1;
};

struct Driver {
  const Options& options;
  const SignalReceiver& signals;
  UringEnvironment& environment;
  const ClusterConfig& config;
  ClusterNetworks networks;

  Task<Status> create_plan() const {
    ManagerConnection manager(environment, networks.control, config.manager_addresses, nullptr);
    auto plan = co_await create_volumes(environment, manager, options.volume_count, options.fault_targets);
    if (!plan.is_ok()) co_return plan.get_status();
    std::ofstream(options.plan_path) << nlohmann::json(*plan);
    co_return Status();
  }

  Task<Status> run_nodes(const Plan& plan, history::Recorder& recorder) const {
    NodeFleet fleet(environment, networks, config, plan, recorder, options.fleet);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await fleet.attach_volumes());
    for (int signal = SIGUSR1; signal != SIGTERM; signal = co_await signals.wait_for_signal(environment)) {
      if (signal == SIGUSR1) std::cout << fleet.take_report() << '\n' << std::flush;
      if (signal == SIGUSR2) fleet.advance_fault_target();
    }
    co_await fleet.stop_load();
    co_return Status();
  }

  Task<Status> compare_copies(ManagerConnection& manager, MirrorClient& mirror,
                              const PlannedVolume& volume) const {
    pb::AdminRequest request;
    request.mutable_show_volume()->set_name(volume.name);
    auto topology = co_await manager.call_admin(request, environment.get_time() + 60s);
    if (!topology.is_ok()) co_return topology.get_status();
    const auto report = co_await verify_volume(environment, mirror, *topology);
    if (!report.is_ok()) co_return report.get_status();
    if (report->are_copies_identical() && report->lost_block_count == 0) co_return Status();
    co_return make_error(
        ErrorCode::kDataLoss, "{} has {} differing and {} lost blocks, and {} incomplete groups", volume.name,
        report->differing_block_count, report->lost_block_count, report->incomplete_group_count);
  }

  static Task<Status> read_volume(ClientNode& node, history::Recording& recording,
                                  const PlannedVolume& volume) {
    auto attachment = co_await history::RecordedAttachment::attach(
        node, "reader", {.volume_name = volume.name, .mode = pb::ATTACHMENT_MODE_READ_ONLY}, recording);
    if (!attachment.is_ok()) co_return attachment.get_status();
    for (const uint64_t block : volume.group_blocks) {
      TWINBLOCK_CO_RETURN_IF_ERROR(
          co_await (*attachment)
              ->execute_request(history::OperationKind::kRead,
                                {block * history::kSectorCount, kBlocksPerGroup * history::kSectorCount}));
    }
    if (volume.is_shared) {
      TWINBLOCK_CO_RETURN_IF_ERROR(
          co_await history::read_working_set(**attachment, {.block_count = kSharedBlockCount}));
    }
    co_return co_await (*attachment)->detach();
  }

  Task<Status> check_volumes(const Plan& plan, history::Recorder& recorder) const {
    const size_t first = plan.volumes.size() * options.part / options.part_count;
    const size_t count = plan.volumes.size() * (options.part + 1) / options.part_count - first;
    ManagerConnection manager(environment, networks.control, config.manager_addresses, nullptr);
    const auto mirror = create_mirror_client(environment, networks.data);
    TWINBLOCK_CO_RETURN_IF_ERROR(co_await run_in_parallel(environment, count, 16, [&](size_t index) {
      return compare_copies(manager, *mirror, plan.volumes[first + index]);
    }));
    const auto node = create_client_node(environment, networks, {"reader", config.manager_addresses});
    history::Recording recording{recorder, 0, {}};
    co_return co_await run_in_parallel(environment, count, 64, [&](size_t index) {
      return read_volume(*node, recording, plan.volumes[first + index]);
    });
  }

  Task<Status> run_command() const {
    if (options.command == "create") co_return co_await create_plan();
    const Plan plan = nlohmann::json::parse(std::ifstream(options.plan_path));
    auto recorder = history::create_history_file(options.history_path, options.is_realtime_clock
                                                                           ? history::ClockKind::kRealtime
                                                                           : history::ClockKind::kMonotonic);
    if (!recorder.is_ok()) co_return recorder.get_status();
    co_return co_await (options.command == "run" ? run_nodes(plan, **recorder)
                                                 : check_volumes(plan, **recorder));
  }
};

Status run_driver(const Options& options) {
  spdlog::set_default_logger(spdlog::stderr_logger_st("scale_driver"));
  raise_open_file_limit();
  const SignalReceiver signals({SIGUSR1, SIGUSR2, SIGTERM});
  const auto config = load_cluster_config("");
  if (!config.is_ok()) return config.get_status();
  const auto environment = create_uring_environment();
  if (!environment.is_ok()) return environment.get_status();
  const auto transport = ClusterTransport::create(**environment, *config);
  if (!transport.is_ok()) return transport.get_status();
  const Driver driver{options, signals, **environment, *config, (*transport)->get_networks()};
  return run_task(**environment, driver.run_command());
}

}  // namespace
}  // namespace twinblock::scale

int main(int argument_count, char** arguments) {
  twinblock::scale::Options options;
  CLI::App application("Client nodes of the scale test. TWINBLOCK_CLUSTER names the cluster.");
  application.add_option("command", options.command)
      ->required()
      ->check(CLI::IsMember({"create", "run", "check"}));
  application.add_option("--plan", options.plan_path)->required();
  application.add_option("--history", options.history_path);
  application.add_flag("--realtime-clock", options.is_realtime_clock, "For histories from several machines");
  application.add_option("--volumes", options.volume_count);
  application.add_option("--fault-targets", options.fault_targets);
  application.add_option("--first-node", options.fleet.first_node);
  application.add_option("--nodes", options.fleet.node_count);
  application.add_option("--total-nodes", options.fleet.total_node_count);
  application.add_option("--part", options.part);
  application.add_option("--parts", options.part_count);
  CLI11_PARSE(application, argument_count, arguments);

  const twinblock::Status status = twinblock::scale::run_driver(options);
  if (!status.is_ok()) fmt::print(stderr, "scale_driver: {}\n", status);
  return status.is_ok() ? 0 : 1;
}
