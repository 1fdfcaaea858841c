#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "manager/manager.h"
#include "sim_environment/metadata_service.h"
#include "unit/manager/stub_peers.h"

#define EXPECT_OK(expression)                                            \
  do {                                                                   \
    const ::twinblock::Status checked_status = (expression);             \
    EXPECT_TRUE(checked_status.is_ok()) << checked_status.get_message(); \
  } while (false)

namespace twinblock::manager {

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kGiB = 1 << 30;

// Parses the protobuf text format.
void parse_text(const std::string& text, google::protobuf::Message& message);
template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  parse_text(text, message);
  return message;
}

// The result of a task that runs while the test goes on.
template <typename Value>
using Future = std::shared_ptr<std::optional<Value>>;

// Real managers with stub peers, on virtual time.
class ManagerFixture : public testing::Test {
 protected:
  struct ManagerProcess {
    sim::Process& process;
    std::unique_ptr<MetadataStore> store;
    std::unique_ptr<Manager> manager;
  };
  struct AuditEvent {
    std::string principal;
    pb::AdminRequest request;
    ErrorCode code;
  };

  // Returns once all targets have registered.
  void start_processes(int target_count, int manager_count = 1);
  void bootstrap_cluster();
  // Both steps.
  void start_cluster(int target_count = 4, int manager_count = 1);
  void start_manager_process(size_t index);
  void crash_manager(size_t index);
  size_t wait_for_leader();
  // The target is not started. It checks that every epoch that it receives has been committed.
  StubTarget& add_target(int drive_count = 1);
  StubTarget& get_target(const std::string& name);
  StubNode& add_node(const std::string& name);
  static sim::Process& get_process(auto& peer) { return static_cast<sim::Process&>(peer.environment); }

  Task<Result<pb::AdminReply>> call_admin(const std::string& text);
  Result<pb::AdminReply> run_admin(const std::string& text) { return simulation.run_task(call_admin(text)); }
  // Expects success.
  pb::AdminReply expect_admin(const std::string& text);
  Result<pb::AdminReply> change_target(const std::string& name, const std::string& action);
  pb::VolumeState create_volume(const std::string& name, uint64_t size_bytes = 64 * kMiB, int copy_count = 2);
  pb::AdminReply show_volume(const std::string& name);
  pb::ClusterStatus get_status() { return expect_admin("get_status {}").status(); }
  std::string get_target_state(const std::string& name);
  bool wait_for_health(const std::string& health, Duration timeout = 60s);
  Result<uint64_t> attach(StubNode& node, const std::string& mode, const std::string& extra_fields = "");

  // The volume "v" has a single group, whose replicas these tests follow.
  void start_with_one_group(int target_count = 4, int manager_count = 1, int copy_count = 2);
  pb::GroupRecord get_group() { return show_volume("v").groups(0); }
  StubTarget& get_replica_target(int index) { return get_target(get_group().replicas(index).target_name()); }
  // Such as {"target-1", "target-3 syncing"}.
  std::vector<std::string> describe_replicas();
  void set_copies_completing(bool completes_copies);

  template <typename Value>
  Future<Value> start_task(Task<Value> task) {
    auto future = std::make_shared<std::optional<Value>>();
    tasks.spawn(store_result(std::move(task), future));
    return future;
  }
  template <typename Value>
  static Task<> store_result(Task<Value> task, Future<Value> future) {
    future->emplace(co_await task);
  }
  template <typename Value>
  bool wait_for_success(const Future<Value>& future, Duration timeout = 30s) {
    return simulation.run_until([&] { return future->has_value(); }, timeout) && (*future)->is_ok();
  }

  sim::Simulation simulation{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  sim::MetadataService metadata{simulation};
  sim::Process& administrator = simulation.add_process("administrator", Role::kAdministrator);
  ManagerOptions options;
  uint64_t drive_bytes = 4 * kGiB;
  std::vector<std::string> addresses;
  std::vector<AuditEvent> audit_events;
  std::deque<ManagerProcess> managers;
  std::deque<StubTarget> targets;
  std::deque<StubNode> nodes;
  std::unique_ptr<ManagerConnection> admin_connection;
  TaskScope tasks{administrator};

 private:
  void check_update(const pb::TargetUpdate& update);
};

// `first` and `second` hold the replicas of the only group.
class MirrorFixture : public ManagerFixture {
 protected:
  void start(int target_count = 4) {
    start_with_one_group(target_count);
    set_copies_completing(false);
    first = &get_replica_target(0);
    second = &get_replica_target(1);
  }
  // Returns whether the cluster becomes healthy.
  bool complete_copies(Duration timeout = 60s) {
    set_copies_completing(true);
    return wait_for_health("ok", timeout);
  }

  StubTarget* first = nullptr;
  StubTarget* second = nullptr;
};

}  // namespace twinblock::manager
