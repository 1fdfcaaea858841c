// Sends one data request for the first block of a volume to each of its replicas, and prints the replies as
// JSON. The cluster is the local one in TWINBLOCK_CLUSTER. See tests/cluster/target/test_raw_protocol.py.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "config/cluster_config.h"
#include "protocol/manager_connection.h"
#include "protocol/volume_layout.h"
#include "server/transport/cluster_transport.h"
#include "target_support/raw_client.h"

namespace twinblock::test {
namespace {

struct Options {
  std::string volume_name;
  std::string node_name;
  Opcode opcode = Opcode::kWrite;
  uint64_t attachment_id = 0;
  int epoch_offset = 0;
  uint32_t first_block = 0;
  bool has_wrong_checksum = false;
};

Task<Result<pb::AdminReply>> show_volume(Environment& environment, Network& network,
                                         const ClusterConfig& config, std::string name) {
  ManagerConnection connection(environment, network, config.manager_addresses, nullptr);
  pb::AdminRequest request;
  request.mutable_show_volume()->set_name(name);
  co_return co_await connection.call_admin(request, environment.get_time() + 30s);
}

Task<RawReply> call_replica(Environment& environment, Network& network, std::string address,
                            RawRequest request) {
  auto stream = co_await network.connect(address, environment.get_time() + 30s);
  if (!stream.is_ok()) co_return RawReply{{.code = stream.get_code()}};
  RawClient client(environment, std::move(*stream));
  co_return co_await client.receive(client.send(request));
}

RawRequest make_request(const Options& options, const SegmentId& segment, const pb::GroupRecord& group) {
  RawRequest request{{.opcode = options.opcode,
                      .epoch = Epoch{group.epoch() + options.epoch_offset},
                      .attachment_id = AttachmentId{options.attachment_id},
                      .range = {segment, options.first_block, 1}}};
  if (options.opcode == Opcode::kRead) return request;
  // Above every version that the client library has used.
  request.add_run(options.first_block, 1, make_version(make_token(Epoch{group.epoch() + 1}, 0), 0), 'R');
  if (options.has_wrong_checksum) request.data[0] = 'X';
  return request;
}

Result<nlohmann::json> send_requests(const Options& options) {
  const auto environment = create_uring_environment();
  if (!environment.is_ok()) return environment.get_status();
  UringEnvironment& loop = **environment;
  const auto administrator = load_cluster_config("");
  if (!administrator.is_ok()) return administrator.get_status();
  ClusterConfig sender = *administrator;
  if (!options.node_name.empty()) {
    const auto node = load_node_config("", options.node_name);
    if (!node.is_ok()) return node.get_status();
    sender = node->cluster;
  }
  const auto admin_transport = ClusterTransport::create(loop, *administrator);
  const auto transport = ClusterTransport::create(loop, sender);
  const auto layout = run_task(loop, show_volume(loop, (*admin_transport)->get_networks().control,
                                                 *administrator, options.volume_name));
  if (!layout.is_ok()) return layout.get_status();

  const SegmentId segment = VolumeLayout(layout->volume().volume()).locate_blocks(0, 1).segment;
  const auto group =
      std::ranges::find(layout->groups(), to_integer(segment.group_id), &pb::GroupRecord::group_id);
  nlohmann::json replies = nlohmann::json::array();
  for (const pb::Replica& replica : group->replicas()) {
    const RawReply reply =
        run_task(loop, call_replica(loop, (*transport)->get_networks().data, replica.address(),
                                    make_request(options, segment, *group)));
    nlohmann::json& entry = replies.emplace_back(nlohmann::json{{"code", get_error_name(reply.header.code)}});
    if (pb::GroupRecord record;
        reply.header.code == ErrorCode::kStaleEpoch && record.ParseFromString(reply.data)) {
      entry["epoch"] = record.epoch();
    } else {
      entry["data"] = reply.data;
    }
  }
  return replies;
}

}  // namespace
}  // namespace twinblock::test

int main(int argument_count, char** arguments) {
  using twinblock::Opcode;
  const std::map<std::string, Opcode> opcodes{
      {"read", Opcode::kRead}, {"write", Opcode::kWrite}, {"repair-write", Opcode::kRepairWrite}};
  twinblock::test::Options options;
  CLI::App app;
  app.add_option("VOLUME", options.volume_name)->required();
  app.add_option("--node", options.node_name, "The sender; by default the administrator");
  app.add_option("--opcode", options.opcode)->transform(CLI::CheckedTransformer(opcodes));
  app.add_option("--attachment-id", options.attachment_id);
  app.add_option("--epoch-offset", options.epoch_offset, "Added to the active epoch");
  app.add_option("--first-block", options.first_block, "Within the first segment");
  app.add_flag("--wrong-checksum", options.has_wrong_checksum);
  CLI11_PARSE(app, argument_count, arguments);
  const auto replies = twinblock::test::send_requests(options);
  if (!replies.is_ok()) {
    fmt::print(stderr, "{}\n", replies.get_status());
    return 1;
  }
  fmt::print("{}\n", replies->dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  return 0;
}
