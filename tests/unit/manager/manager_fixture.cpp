#include "unit/manager/manager_fixture.h"

#include <google/protobuf/text_format.h>

#include "manager/metadata.pb.h"
#include "protocol/group_record.h"

namespace twinblock::manager {

void parse_text(const std::string& text, google::protobuf::Message& message) {
  TWINBLOCK_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
}

void ManagerFixture::start_cluster(int target_count, int manager_count) {
  start_processes(target_count, manager_count);
  bootstrap_cluster();
}

void ManagerFixture::bootstrap_cluster() {
  expect_admin("bootstrap_cluster {}");
  audit_events.clear();
}

void ManagerFixture::start_processes(int target_count, int manager_count) {
  for (int number = 1; number <= manager_count; ++number) {
    managers.push_back({simulation.add_process(fmt::format("manager-{}", number), Role::kManager), {}, {}});
    addresses.push_back(fmt::format("manager-{}:1", number));
    start_manager_process(number - 1);
  }
  admin_connection =
      std::make_unique<ManagerConnection>(administrator, administrator.get_network(), addresses, nullptr);
  for (int count = 0; count < target_count; ++count) add_target().start();
  simulation.run_for(3s);
}

void ManagerFixture::start_manager_process(size_t index) {
  ManagerProcess& entry = managers[index];
  ManagerOptions manager_options = options;
  manager_options.manager_name = entry.process.get_name();
  manager_options.listen_address = addresses[index];
  manager_options.audit_callback = [this](const PeerIdentity& peer, const pb::AdminRequest& request,
                                          const Status& result) {
    audit_events.push_back({format_principal(peer), request, result.get_code()});
  };
  entry.store = metadata.open(entry.process);
  entry.manager =
      std::move(*start_manager(entry.process, entry.process.get_network(), *entry.store, manager_options));
}

void ManagerFixture::crash_manager(size_t index) {
  managers[index].manager.reset();
  managers[index].store.reset();
}

size_t ManagerFixture::wait_for_leader() {
  const auto is_leader = [](const ManagerProcess& entry) {
    return entry.manager && entry.manager->is_leader() && !entry.process.is_paused();
  };
  TWINBLOCK_CHECK(simulation.run_until([&] { return std::ranges::any_of(managers, is_leader); }));
  return std::ranges::find_if(managers, is_leader) - managers.begin();
}

void ManagerFixture::check_update(const pb::TargetUpdate& update) {
  const auto load_record = [&](const std::string& key, auto record) {
    const auto entry = metadata.content.find(key);
    EXPECT_TRUE(entry != metadata.content.end() && record.ParseFromString(entry->second)) << key;
    return record;
  };
  for (const pb::GroupRecord& record : update.installs()) {
    EXPECT_GE(load_record(fmt::format("group/{}", record.group_id()), pb::StoredGroup()).last_epoch(),
              record.epoch());
  }
  for (const pb::GroupRecord& record : update.activations()) {
    EXPECT_GE(load_record(fmt::format("group/{}", record.group_id()), pb::StoredGroup()).active().epoch(),
              record.epoch());
  }
}

StubTarget& ManagerFixture::add_target(int drive_count) {
  const std::string name = fmt::format("target-{}", targets.size() + 1);
  sim::Process& process = simulation.add_process(name, Role::kTarget);
  StubTarget& target = targets.emplace_back(process, process.get_network(), name, addresses);
  for (int number = 1; number <= drive_count; ++number) {
    target.drives.push_back(
        {.uuid = fmt::format("{}-drive-{}", name, number), .capacity_bytes = drive_bytes});
  }
  target.update_observer = [this](const pb::TargetUpdate& update) { check_update(update); };
  return target;
}

StubTarget& ManagerFixture::get_target(const std::string& name) {
  return *std::ranges::find(targets, name, &StubTarget::name);
}

StubNode& ManagerFixture::add_node(const std::string& name) {
  sim::Process& process = simulation.add_process(name, Role::kClient);
  return nodes.emplace_back(process, process.get_network(), name, addresses);
}

Task<Result<pb::AdminReply>> ManagerFixture::call_admin(const std::string& text) {
  return admin_connection->call_admin(parse_message<pb::AdminRequest>(text), administrator.get_time() + 400s);
}

pb::AdminReply ManagerFixture::expect_admin(const std::string& text) {
  const auto reply = run_admin(text);
  EXPECT_TRUE(reply.is_ok()) << text << ": " << reply.get_status().get_message();
  return reply.is_ok() ? *reply : pb::AdminReply();
}

Result<pb::AdminReply> ManagerFixture::change_target(const std::string& name, const std::string& action) {
  return run_admin(
      fmt::format("change_target {{ target_name: '{}' action: TARGET_ACTION_{} }}", name, action));
}

pb::VolumeState ManagerFixture::create_volume(const std::string& name, uint64_t size_bytes, int copy_count) {
  return expect_admin(fmt::format("create_volume {{ name: '{}' size_bytes: {} copy_count: {} }}", name,
                                  size_bytes, copy_count))
      .volume();
}

pb::AdminReply ManagerFixture::show_volume(const std::string& name) {
  return expect_admin(fmt::format("show_volume {{ name: '{}' }}", name));
}

std::string ManagerFixture::get_target_state(const std::string& name) {
  const pb::ClusterStatus status = get_status();
  const auto target = std::ranges::find(status.targets(), name, &pb::TargetStatus::id);
  return target == status.targets().end() ? "absent" : target->state();
}

bool ManagerFixture::wait_for_health(const std::string& health, Duration timeout) {
  for (const Duration end_time = simulation.get_elapsed_time() + timeout;
       simulation.get_elapsed_time() < end_time;) {
    simulation.run_for(100ms);
    if (get_status().health() == health) return true;
  }
  return false;
}

Result<uint64_t> ManagerFixture::attach(StubNode& node, const std::string& mode,
                                        const std::string& extra_fields) {
  return simulation.run_task(node.attach(parse_message<pb::AttachRequest>(
      fmt::format("volume_name: 'v' mode: ATTACHMENT_MODE_{} {}", mode, extra_fields))));
}

void ManagerFixture::start_with_one_group(int target_count, int manager_count, int copy_count) {
  options.groups_per_volume = 1;
  start_cluster(target_count, manager_count);
  create_volume("v", 64 * kMiB, copy_count);
  simulation.run_for(1s);
}

std::vector<std::string> ManagerFixture::describe_replicas() {
  std::vector<std::string> descriptions;
  for (const pb::GroupRecord group = get_group(); const pb::Replica& replica : group.replicas()) {
    descriptions.push_back(replica.target_name() + (is_in_sync(replica) ? "" : " syncing"));
  }
  return descriptions;
}

void ManagerFixture::set_copies_completing(bool completes_copies) {
  for (StubTarget& target : targets) target.completes_copies = completes_copies;
}

}  // namespace twinblock::manager
