#include "unit/client/client_fixture.h"

namespace twinblock {
namespace {

constexpr const char* kManagerAddress = "manager-1:7000";

Task<> store_status(Task<Status> operation, std::optional<Status>& status) { status = co_await operation; }

}  // namespace

void ClientTest::restart_manager() {
  manager_.reset();
  metadata_store_ = metadata_.open(manager_process_);
  manager_ = std::move(*start_manager(manager_process_, manager_process_.get_network(), *metadata_store_,
                                      {.manager_name = "manager-1",
                                       .listen_address = kManagerAddress,
                                       .overcommit_ratio = 100'000,
                                       .groups_per_volume = groups_per_volume_}));
}

void ClientTest::SetUp() {
  restart_manager();
  admin_connection_ = std::make_unique<ManagerConnection>(administrator_, administrator_.get_network(),
                                                          std::vector<std::string>{kManagerAddress}, nullptr);
  for (const char* name : {"target-1", "target-2", "target-3"}) add_target(name);
  simulation_.run_for(2s);
  pb::AdminRequest bootstrap_request;
  bootstrap_request.mutable_bootstrap_cluster();
  run_admin(bootstrap_request);
  create_volume("data", 16 << 20);
  fabric_.send_observer = [this](const sim::Process& source, const sim::Process& destination, ByteSpan bytes,
                                 bool /*is_from_initiator*/) { record_requests(source, destination, bytes); };
}

void ClientTest::record_requests(const sim::Process& source, const sim::Process& destination,
                                 ByteSpan bytes) {
  if (!source.get_name().starts_with("node") || !destination.get_name().starts_with("target")) return;
  for (DataRequest request;; bytes = bytes.subspan(request.size_bytes)) {
    const Result<bool> is_complete = parse_message(bytes, request);
    if (!is_complete.is_ok() || !*is_complete) return;
    requests_.push_back({&destination, request.header});
  }
}

void ClientTest::add_target(const std::string& name) {
  targets_.push_back(
      {simulation_.add_process(name, Role::kTarget), simulation_.create_disk(name, 256 << 20)});
  start_target(targets_.back());
}

void ClientTest::start_target(Target& target, const std::shared_ptr<sim::Disk>& second_disk) {
  std::vector<std::unique_ptr<Drive>> drives;
  drives.push_back(target.disk->open(target.process));
  if (second_disk != nullptr) drives.push_back(second_disk->open(target.process));
  const std::string& name = target.process.get_name();
  target.shard =
      std::move(*start_target_shard(target.process, target.process.get_networks(), std::move(drives),
                                    {.target_name = name,
                                     .cluster_id = "test",
                                     .incarnation = simulation_.get_random()(),
                                     .listen_address = name + ":7100",
                                     .manager_addresses = {kManagerAddress},
                                     .commit_counters = target.commit_counters,
                                     .format_blank_drives = true}));
}

std::unique_ptr<TargetShard> ClientTest::start_second_shard(int replica_index) {
  sim::Process& process = get_replica_target(replica_index).process;
  auto shard =
      start_target_shard(process, process.get_networks(), {},
                         {.target_name = process.get_name(),
                          .cluster_id = "test",
                          .incarnation = show_volume().groups(0).replicas(replica_index).incarnation(),
                          .shard_index = 1,
                          .shard_count = 2,
                          .listen_address = process.get_name() + ":7101",
                          .manager_addresses = {kManagerAddress}});
  simulation_.run_for(1s);
  return std::move(*shard);
}

pb::AdminReply ClientTest::run_admin(const pb::AdminRequest& request) {
  const auto reply =
      simulation_.run_task(admin_connection_->call_admin(request, administrator_.get_time() + 30s));
  EXPECT_TRUE(reply.is_ok()) << reply.get_status().get_message();
  return *reply;
}

void ClientTest::create_volume(const std::string& name, uint64_t size_bytes) {
  pb::AdminRequest request;
  request.mutable_create_volume()->set_name(name);
  request.mutable_create_volume()->set_size_bytes(size_bytes);
  request.mutable_create_volume()->set_copy_count(2);
  run_admin(request);
}

void ClientTest::update_volume(pb::UpdateVolume update) {
  update.set_name("data");
  pb::AdminRequest request;
  *request.mutable_update_volume() = std::move(update);
  run_admin(request);
  simulation_.run_for(100ms);
}

pb::AdminReply ClientTest::show_volume(const std::string& name) {
  pb::AdminRequest request;
  request.mutable_show_volume()->set_name(name);
  return run_admin(request);
}

ClientTest::Target& ClientTest::get_replica_target(int replica_index) {
  const std::string name = show_volume().groups(0).replicas(replica_index).target_name();
  return *std::ranges::find_if(targets_,
                               [&](const Target& target) { return target.process.get_name() == name; });
}

VerificationReport ClientTest::verify_copies(const std::string& name) {
  const auto report =
      simulation_.run_task(verify_volume(administrator_, administrator_.get_network(), show_volume(name)));
  EXPECT_TRUE(report.is_ok()) << report.get_status().get_message();
  return *report;
}

void ClientTest::damage_blocks(Target& target, uint8_t value) {
  Bytes page(kBlockSize);
  for (const uint64_t offset : target.disk->list_written_pages()) {
    target.disk->read_bytes(offset, page);
    const auto match = std::ranges::search_n(page, kSectorSize, std::byte{value});
    if (!match.empty()) target.disk->flip_bit(offset + (match.begin() - page.begin()) + 100);
  }
}

void ClientTest::wait_until_healthy() {
  pb::AdminRequest request;
  request.mutable_get_status();
  for (int attempt = 0; attempt < 120; ++attempt) {
    simulation_.run_for(1s);
    if (run_admin(request).status().health() == "ok") return;
  }
  FAIL() << "the cluster did not become healthy";
}

ClientTest::Client& ClientTest::attach(pb::AttachmentMode mode, Duration io_timeout,
                                       const std::string& volume_name) {
  const std::string name = fmt::format("node-{}", clients_.size() + 1);
  sim::Process& process = simulation_.add_process(name, Role::kClient);
  clients_.push_back(
      {process, create_client_node(process, process.get_networks(), {name, {kManagerAddress}})});
  Client& client = clients_.back();
  auto attachment = simulation_.run_task(
      client.node->attach({.volume_name = volume_name, .mode = mode, .io_timeout = io_timeout}));
  EXPECT_TRUE(attachment.is_ok()) << attachment.get_status().get_message();
  client.volume = std::move(*attachment);
  requests_.clear();
  return client;
}

const ClientTest::PendingStatus& ClientTest::start_io(Task<Status> operation) {
  tasks_.spawn(store_status(std::move(operation), statuses_.emplace_back()));
  return statuses_.back();
}

const ClientTest::PendingStatus& ClientTest::start_attach(Client& client, AttachOptions options) {
  return start_io([](ClientNode& node, AttachOptions request) -> Task<Status> {
    co_return (co_await node.attach(request)).get_status();
  }(*client.node, std::move(options)));
}

ErrorCode ClientTest::wait_for(const PendingStatus& status) {
  TWINBLOCK_CHECK(simulation_.run_until([&status] { return status.has_value(); }));
  return status->get_code();
}

ErrorCode ClientTest::write_bytes(Client& client, uint64_t offset_bytes, const Bytes& data) {
  return wait_for(start_io(client.volume->write(offset_bytes, data)));
}

Bytes ClientTest::read_bytes(Client& client, uint64_t offset_bytes, size_t size_bytes) {
  Bytes data = make_bytes(0xee, size_bytes);
  return wait_for(start_io(client.volume->read(offset_bytes, data))) == ErrorCode::kOk ? data : Bytes();
}

size_t ClientTest::count_requests(Opcode opcode, const Target* destination) const {
  return std::ranges::count_if(requests_, [&](const SentRequest& request) {
    return request.header.opcode == opcode &&
           (destination == nullptr || request.destination == &destination->process);
  });
}

}  // namespace twinblock
