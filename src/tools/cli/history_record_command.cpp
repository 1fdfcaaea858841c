// twinblock history record, and twinblock history fence.
#include <spdlog/spdlog.h>

#include <fstream>

#include "config/cluster_config.h"
#include "io/task_scope.h"
#include "protocol/manager_connection.h"
#include "protocol/volume_descriptor.h"
#include "server/process/process_support.h"
#include "server/transport/cluster_transport.h"
#include "tools/cli/command.h"
#include "tools/cli/output.h"
#include "tools/history/foreign_data.h"
#include "tools/history/history_file.h"
#include "tools/history/workload.h"

namespace twinblock {
namespace {

using namespace history;

constexpr Duration kFenceTimeout = 60s;

struct OutputOptions {
  std::string path;
  ClockKind clock = ClockKind::kMonotonic;
};

struct RecordOptions {
  OutputOptions output;
  std::vector<std::string> volume_names;
  std::string node_name;
  uint32_t node_count = 1;
  size_t volumes_per_node = 0;
  pb::AttachmentMode mode = pb::ATTACHMENT_MODE_SHARED;
  bool preempt = false;
  bool reattach = false;
  bool is_read_back = false;
  bool overwrites_unreadable_blocks = false;
  double duration_seconds = 0;
  std::string ready_path;
  WorkloadOptions workload;
};

struct FenceOptions {
  OutputOptions output;
  std::string volume_name;
  std::string node_name;
};

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

nlohmann::ordered_json format_error_counts(const std::map<ErrorCode, uint64_t>& counts) {
  auto object = nlohmann::ordered_json::object();
  for (const auto& [code, count] : counts) object[std::string(get_error_name(code))] = count;
  return object;
}

class RecordingRun {
 public:
  RecordingRun(UringEnvironment& environment, const RecordOptions& options, Recorder& recorder)
      : environment_(environment), options_(options), recording_{recorder, environment.get_random()() >> 1} {}

  Status create_nodes(const std::string& cluster_path) {
    for (uint32_t index = 0; index < options_.node_count; ++index) {
      const std::string name =
          options_.node_count == 1
              ? options_.node_name
              : fmt::format("{}-{}", options_.node_name.empty() ? get_host_name() : options_.node_name,
                            index + 1);
      const Result<NodeConfig> config = load_node_config(cluster_path, name);
      if (!config.is_ok()) return config.get_status();
      auto transport = ClusterTransport::create(environment_, config->cluster);
      if (!transport.is_ok()) return transport.get_status();
      auto client = create_client_node(environment_, (*transport)->get_networks(),
                                       {config->node_name, config->cluster.manager_addresses});
      nodes_.push_back({config->node_name, std::move(*transport), std::move(client)});
    }
    return {};
  }

  Task<Status> record_history(const SignalReceiver& signals) {
    const size_t volume_count = options_.volume_names.size();
    const size_t per_node_count =
        options_.volumes_per_node == 0 ? volume_count : std::min(options_.volumes_per_node, volume_count);
    unattached_count_ = nodes_.size() * per_node_count;
    start_time_ = environment_.get_time();
    TaskScope signal_tasks(environment_);
    signal_tasks.spawn(stop_on_signal(signals));
    TaskScope sessions(environment_);
    if (!options_.is_read_back && options_.mode != pb::ATTACHMENT_MODE_READ_ONLY) {
      for (size_t index = 0; index < std::min(volume_count, unattached_count_); ++index)
        sessions.spawn(check_volume(nodes_[index / per_node_count], options_.volume_names[index]));
      co_await sessions.wait_for_all();
      TWINBLOCK_CO_RETURN_IF_ERROR(failure_);
    }
    for (size_t index = 0; index < nodes_.size() * per_node_count; ++index) {
      sessions.spawn(
          run_session(nodes_[index / per_node_count], options_.volume_names[index % volume_count]));
    }
    co_await sessions.wait_for_all();
    if (recording_.statistics.corrupt_sector_count > 0) {
      co_return make_error(ErrorCode::kDataLoss,
                           "{} sectors were read with content that no recorder wrote there",
                           recording_.statistics.corrupt_sector_count);
    }
    co_return failure_;
  }

  void print_summary(bool is_json) const {
    const RecordingStatistics& statistics = recording_.statistics;
    const uint64_t success_count =
        statistics.read_count + statistics.write_count + statistics.miscompare_count;
    const double seconds = std::max(to_milliseconds(end_time_ - start_time_) / 1000, 1e-6);
    const nlohmann::ordered_json summary = {
        {"seconds", seconds},
        {"operations", success_count},
        {"reads", statistics.read_count},
        {"writes", statistics.write_count},
        {"miscompares", statistics.miscompare_count},
        {"iops", static_cast<double>(success_count) / seconds},
        {"p99_us", to_milliseconds(statistics.latencies.get_quantile(0.99)) * 1000},
        {"longest_stall_ms", to_milliseconds(statistics.latencies.get_maximum())},
        {"error_count", statistics.latencies.get_count() - success_count},
        {"errors", format_error_counts(statistics.error_counts)},
        {"attachments", statistics.attach_count},
        {"fenced_attachments", fenced_count_},
        {"attach_errors", format_error_counts(statistics.attach_error_counts)},
        {"corrupt_sectors", statistics.corrupt_sector_count},
        {"last_error", statistics.last_error.is_ok() ? "" : statistics.last_error.get_message()},
    };
    if (!is_json) {
      for (const auto& [key, value] : summary.items())
        print_line(fmt::format("{:<20}{}", key,
                               value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace)));
      return;
    }
    nlohmann::ordered_json details = summary;
    for (const Node& node : nodes_) {
      const ClientStatistics client = node.client->get_statistics();
      details["nodes"][node.name] = {{"manager_messages", client.manager_message_count},
                                     {"connection_attempts", client.connection_attempt_counts}};
    }
    print_json(details);
  }

 private:
  struct Node {
    std::string name;
    std::unique_ptr<ClusterTransport> transport;
    std::unique_ptr<ClientNode> client;
  };

  Task<> stop_on_signal(const SignalReceiver& signals) {
    co_await signals.wait_for_signal(environment_);
    stop_.request_stop();
  }

  Task<> stop_after_duration() {
    co_await sleep_for(environment_, std::chrono::duration_cast<Duration>(options_.duration_seconds * 1.0s));
    stop_.request_stop();
  }

  // The load starts when every volume is attached.
  Task<> wait_for_other_sessions() {
    if (--unattached_count_ == 0) {
      start_time_ = environment_.get_time();
      if (!options_.ready_path.empty() && failure_.is_ok() &&
          !std::ofstream(options_.ready_path, std::ios::app)) {
        record_failure(make_system_error(errno, "create " + options_.ready_path));
      }
      if (options_.duration_seconds > 0) timer_tasks_.spawn(stop_after_duration());
      start_.request_stop();
    }
    co_await start_.wait_until(kNoDeadline);
  }

  void record_failure(const Status& status) {
    if (!status.is_ok() && failure_.is_ok()) failure_ = status;
  }

  Task<> check_volume(Node& node, std::string volume_name) {
    const auto inspection =
        co_await check_no_foreign_data(*node.client, volume_name, options_.overwrites_unreadable_blocks);
    record_failure(inspection.get_status());
    if (inspection.is_ok()) inspections_[volume_name] = *inspection;
  }

  // A metadata recovery loses the record of the applications that have attached since the inspection.
  Task<Status> renew_inspection(Attachment& attachment, std::string volume_name) {
    VolumeInspection& inspection = inspections_.at(volume_name);
    if (attachment.get_volume_state().volume().volume_id() != inspection.volume_id)
      co_return make_error(ErrorCode::kAlreadyExists, "another volume has taken the name {}", volume_name);
    const auto get_generation = [](AttachmentId id) { return to_integer(id) >> kGenerationShift; };
    if (get_generation(attachment.get_id()) == get_generation(inspection.attachment_id)) co_return Status();
    TWINBLOCK_CO_RETURN_IF_ERROR(
        co_await check_data_blocks(attachment, options_.overwrites_unreadable_blocks));
    inspection.attachment_id = attachment.get_id();
    co_return Status();
  }

  // Ends the run if the volume is no longer the one in which the inspection has found no foreign data.
  Task<Result<std::unique_ptr<RecordedAttachment>>> attach_volume(Node& node, std::string volume_name) {
    const VolumeInspection inspection = inspections_[volume_name];
    const AttachOptions attach_options{
        .volume_name = volume_name,
        .mode = options_.is_read_back ? pb::ATTACHMENT_MODE_READ_ONLY : options_.mode,
        .preempt = options_.preempt,
        .inspecting_attachment_id = inspection.attachment_id};
    auto attachment =
        co_await RecordedAttachment::attach(*node.client, node.name, attach_options, recording_);
    if (attachment.is_ok() && inspection.volume_id != 0) {
      const Status status = co_await renew_inspection((*attachment)->get_attachment(), volume_name);
      if (!status.is_ok()) {
        std::ignore = co_await (*attachment)->detach();
        attachment = status;
      }
    }
    if (attachment.get_code() == ErrorCode::kAlreadyExists || attachment.get_code() == ErrorCode::kDataLoss) {
      record_failure(attachment.get_status());
      stop_.request_stop();
    }
    co_return attachment;
  }

  Task<> run_session(Node& node, std::string volume_name) {
    auto attachment = co_await attach_volume(node, volume_name);
    if (!attachment.is_ok()) {
      record_failure(attachment.get_status());
      stop_.request_stop();
    }
    co_await wait_for_other_sessions();
    while (true) {
      if (attachment.is_ok()) co_await use_attachment(**attachment);
      if (!options_.reattach || options_.is_read_back) break;
      co_await stop_.wait_until(environment_.get_time() + environment_.get_random().add_jitter(200ms));
      if (stop_.is_requested()) break;
      attachment = co_await attach_volume(node, volume_name);
    }
  }

  Task<> use_attachment(RecordedAttachment& attachment) {
    if (options_.is_read_back) {
      record_failure(co_await read_working_set(attachment, options_.workload));
    } else {
      co_await run_workload(attachment, options_.workload, stop_);
    }
    end_time_ = environment_.get_time();
    if (attachment.get_attachment().is_fenced()) ++fenced_count_;
    if (const Status status = co_await attachment.detach();
        !status.is_ok() && status.get_code() != ErrorCode::kFenced) {
      spdlog::warn("cannot detach attachment {}: {}", to_integer(attachment.get_attachment().get_id()),
                   status);
    }
  }

  UringEnvironment& environment_;
  const RecordOptions& options_;
  Recording recording_;
  std::vector<Node> nodes_;
  std::map<std::string, VolumeInspection> inspections_;  // By volume name. Zero if the run only reads.
  size_t unattached_count_ = 0;
  uint64_t fenced_count_ = 0;
  TimePoint start_time_;
  TimePoint end_time_;
  Status failure_;
  StopSignal start_{environment_};
  StopSignal stop_{environment_};
  TaskScope timer_tasks_{environment_};
};

Status run_record(const GlobalOptions& global, const RecordOptions& options) {
  if (options.workload.mix.get_total_weight() == 0) throw CLI::ValidationError("all operation weights are 0");
  const SignalReceiver signals;
  const auto environment = create_uring_environment();
  if (!environment.is_ok()) return environment.get_status();
  const auto recorder = create_history_file(options.output.path, options.output.clock);
  if (!recorder.is_ok()) return recorder.get_status();
  RecordingRun run(**environment, options, **recorder);
  TWINBLOCK_RETURN_IF_ERROR(run.create_nodes(global.cluster_path));
  Status status = run_task(**environment, run.record_history(signals));
  run.print_summary(global.is_json);
  return status;
}

Task<Status> fence_node(Environment& environment, ManagerConnection& manager, const FenceOptions& options,
                        Recorder& recorder) {
  const TimePoint deadline = environment.get_time() + kFenceTimeout;
  pb::AdminRequest request;
  request.mutable_show_volume()->set_name(options.volume_name);
  const Result<pb::AdminReply> volume = co_await manager.call_admin(request, deadline);
  if (!volume.is_ok()) co_return volume.get_status();
  request.mutable_fence_node()->set_volume_name(options.volume_name);
  request.mutable_fence_node()->set_node_name(options.node_name);
  const int64_t invoke_ns = recorder.get_time_ns();
  TWINBLOCK_CO_RETURN_IF_ERROR((co_await manager.call_admin(request, deadline)).get_status());
  recorder.add_fence(
      {volume->volume().volume().volume_id(), 0, options.node_name, invoke_ns, recorder.get_time_ns()});
  co_return Status();
}

Status run_fence(const GlobalOptions& global, const FenceOptions& options) {
  const Result<ClusterConfig> config = load_cluster_config(global.cluster_path);
  if (!config.is_ok()) return config.get_status();
  const auto runtime = create_cluster_runtime(*config);
  if (!runtime.is_ok()) return runtime.get_status();
  UringEnvironment& environment = *runtime->environment;
  const auto recorder = create_history_file(options.output.path, options.output.clock);
  if (!recorder.is_ok()) return recorder.get_status();
  ManagerConnection manager(environment, runtime->transport->get_networks().control,
                            config->manager_addresses, nullptr);
  return run_task(environment, fence_node(environment, manager, options, **recorder));
}

void add_output_options(CLI::App& command, OutputOptions& options) {
  command.add_option("--output", options.path, "History file to create")->required();
  const std::map<std::string, ClockKind> clocks = {{"monotonic", ClockKind::kMonotonic},
                                                   {"realtime", ClockKind::kRealtime}};
  command.add_option("--clock", options.clock, "monotonic (one machine, the default) or realtime (several)")
      ->transform(CLI::CheckedTransformer(clocks).description(""));
}

void add_workload_options(CLI::App& command, WorkloadOptions& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--blocks", options.block_count, "Blocks in the working set, from block 0")
      ->check(CLI::PositiveNumber);
  command.add_option("--hot-blocks", options.hot_block_count, "Number of hot blocks: 0, 31, 62 and so on");
  command.add_option("--hot-fraction", options.hot_fraction, "Share of requests on hot blocks")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--max-request-blocks", options.max_request_block_count, "Size limit of a request")
      ->check(CLI::Range(1, 1024));
  command.add_option("--queue-depth", options.queue_depth, "Requests in flight per attachment")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--rate", options.requests_per_second, "Requests per second per attachment; 0 is unlimited")
      ->check(CLI::IsMember({0.0}) | CLI::Range(0.001, 1e9));
  command.add_option("--read-weight", options.mix.read, "Relative frequency of reads");
  command.add_option("--write-weight", options.mix.write, "Relative frequency of full-block writes");
  command.add_option("--sector-write-weight", options.mix.sector_write,
                     "Relative frequency of partial writes");
  command.add_option("--discard-weight", options.mix.discard, "Relative frequency of full-block discards");
  command.add_option("--sector-discard-weight", options.mix.sector_discard,
                     "Relative frequency of partial discards");
  command.add_option("--compare-and-write-weight", options.mix.compare_and_write,
                     "Relative frequency of a read with compare-and-write");
}

const CommandRegistration kRecordRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<RecordOptions>();
  CLI::App& command = command_line.add_command(
      "history record", "Overwrite new volumes with a random workload, and record every request",
      [options](const GlobalOptions& global) { return run_record(global, *options); });
  command.add_option("volume", options->volume_names, "Volumes that only recorders have written")
      ->required()
      ->check(make_name_validator("volume"));
  add_output_options(command, options->output);
  command.add_option("--node", options->node_name, "Node name; with --nodes N, NAME-1 to NAME-N")
      ->check(make_name_validator("node"));
  command.add_option("--nodes", options->node_count, "Client nodes in this process")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--volumes-per-node", options->volumes_per_node,
                     "Deal this many volumes to each node, in rotation (default: all)");
  const std::map<std::string, pb::AttachmentMode> modes = {{"exclusive", pb::ATTACHMENT_MODE_EXCLUSIVE},
                                                           {"shared", pb::ATTACHMENT_MODE_SHARED},
                                                           {"read-only", pb::ATTACHMENT_MODE_READ_ONLY}};
  command.add_option("--mode", options->mode, "exclusive, shared (the default) or read-only")
      ->transform(CLI::CheckedTransformer(modes).description(""));
  command.add_flag("--preempt", options->preempt, "Fence conflicting attachments");
  command.add_flag("--reattach", options->reattach, "Attach again after a fence");
  command.add_flag("--overwrite-unreadable-blocks", options->overwrites_unreadable_blocks,
                   "Accept a volume with lost or damaged blocks, which then cannot be recovered");
  command.add_flag("--read-back", options->is_read_back, "Only read the working set once; fail on any error");
  command.add_option("--seconds", options->duration_seconds, "Duration (default: until SIGTERM or SIGINT)")
      ->check(CLI::Range(0.0, 1e9));
  command.add_option("--ready-file", options->ready_path, "File to create when all volumes are attached");
  add_workload_options(command, options->workload);
});

const CommandRegistration kFenceRegistration([](CommandLine& command_line) {
  auto options = std::make_shared<FenceOptions>();
  CLI::App& command = command_line.add_command(
      "history fence", "Fence a node as 'volume fence' does, and record when",
      [options](const GlobalOptions& global) { return run_fence(global, *options); });
  command.add_option("volume", options->volume_name, "Volume")
      ->required()
      ->check(make_name_validator("volume"));
  command.add_option("--node", options->node_name, "Node to fence")
      ->required()
      ->check(make_name_validator("node"));
  add_output_options(command, options->output);
});

}  // namespace
}  // namespace twinblock
