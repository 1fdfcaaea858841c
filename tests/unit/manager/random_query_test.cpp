// The read-only commands in random states of a cluster: each must answer, and change nothing.
#include <random>

#include "manager/commands/command_table.h"
#include "unit/manager/layout_fixture.h"

namespace twinblock::manager {
namespace {

class RandomQueryTest : public LayoutFixture, public testing::WithParamInterface<int> {
 protected:
  size_t draw_below(size_t limit) { return random_() % limit; }

  void create_random_volume() {
    const std::array settings = {"",
                                 "stripe_width: 1",
                                 "stripe_width: 1",
                                 "stripe_width: 2",
                                 "affinity: 'a'",
                                 "stripe_width: 1 copy_count: 3"};
    const std::string name = fmt::format("v{}", volume_sizes_.size());
    volume_sizes_.push_back((1 + draw_below(4)) * 100 * kMiB);
    start_command(fmt::format("create_volume {{ name: '{}' size_bytes: {} {} }}", name, volume_sizes_.back(),
                              settings[draw_below(settings.size())]));
  }

  // It may be refused, or wait for a later step.
  void start_command(const std::string& text) { start_task(call_admin(commands_.emplace_back(text))); }

  void change_cluster() {
    StubTarget& target = targets[draw_below(targets.size())];
    const size_t volume_index = draw_below(volume_sizes_.size());
    const auto start_target_command = [&](const char* action) {
      start_command(
          fmt::format("change_target {{ target_name: '{}' action: TARGET_ACTION_{} }}", target.name, action));
    };
    const std::function<void()> changes[] = {
        [&] { create_random_volume(); },
        [&] {
          for (size_t index = 0; index < volume_sizes_.size(); index += 1 + draw_below(2)) {
            start_command(fmt::format("update_volume {{ name: 'v{}' size_bytes: {} }}", index,
                                      volume_sizes_[index] += 100 * kMiB));
          }
        },
        [&] { start_command(fmt::format("delete_volume {{ name: 'v{}' }}", volume_index)); },
        [&] { start_command(fmt::format("update_volume {{ name: 'v{}' copy_count: 3 }}", volume_index)); },
        [&] { start_target_command("PREPARE_STOP"); },
        [&] { start_target_command(draw_below(2) == 0 ? "DRAIN" : "RESUME"); },
        [&] { target.crash(); },
        [&] {
          target.crash();
          target.start();
        },
        [&] { add_target(1 + static_cast<int>(draw_below(2))).start(); },
        [&] { set_copies_completing(draw_below(3) != 0); },
        [&] { start_command(draw_below(2) == 0 ? "rebalance {}" : "cancel_rebalance {}"); },
    };
    changes[draw_below(std::size(changes))]();
    simulation.run_for(draw_below(2) == 0 ? 50ms : 3s);
  }

  void run_queries() {
    for (const char* query :
         {"get_status {}", "list_volumes { settings: true }", "list_volumes { deleted: true }",
          "list_volumes { target: 'target-1' }", "list_nodes {}", "list_busiest {}",
          "list_busiest { by: 'node' }", "list_busiest { by: 'target' }", "list_slow_requests {}",
          "check_drive_content { drive_uuid: 'target-1-drive-1' }"})
      expect_answer(query);
    const size_t volume_index = draw_below(volume_sizes_.size());
    expect_answer(fmt::format("show_volume {{ name: 'v{}' }}", volume_index));
    expect_answer(fmt::format("get_status {{ volume: 'v{}' }}", volume_index));
    const Result<pb::AdminReply> reply = run_admin("plan_rebalance {}");
    ASSERT_TRUE(reply.is_ok()) << reply.get_status().get_message();
    for (const pb::PlannedMove& move : reply->rebalance_plan().moves())
      EXPECT_NE(move.source_drive_uuid(), move.destination_drive_uuid());
  }

  // Adds what change_cluster() omits: nodes, retained volumes, and the loss of the leader or its metadata.
  void change_clients_or_manager() {
    const size_t volume_index = draw_below(volume_sizes_.size());
    const std::function<void()> changes[] = {
        [&] {
          start_command(fmt::format("retain_volume {{ name: 'v{}' retention_seconds: 30 }}", volume_index));
        },
        [&] {
          start_task(add_node(fmt::format("node-{}", ++node_count_))
                         .attach(parse_message<pb::AttachRequest>(
                             fmt::format("volume_name: 'v{}' mode: ATTACHMENT_MODE_SHARED", volume_index))));
        },
        [&] {
          start_command(fmt::format("fence_whole_node {{ name: 'node-{}' }}", draw_below(node_count_ + 1)));
        },
        [&] {
          crash_manager(0);
          if (draw_below(4) == 0) metadata.content.clear();
          start_manager_process(0);
        },
        [&] { start_command("recover_metadata { allow_missing_targets: true }"); },
    };
    changes[draw_below(std::size(changes))]();
    simulation.run_for(draw_below(2) == 0 ? 50ms : 3s);
  }

  // Every command of the protocol that is a query, with empty arguments and with those that select something.
  std::vector<pb::AdminRequest> list_all_queries() {
    std::vector<pb::AdminRequest> queries;
    const google::protobuf::OneofDescriptor& commands =
        *pb::AdminRequest::descriptor()->FindOneofByName("command");
    for (int index = 0; index < commands.field_count(); ++index) {
      auto request = parse_message<pb::AdminRequest>(commands.field(index)->name() + " {}");
      if (is_query(request)) queries.push_back(std::move(request));
    }
    const size_t volume_index = draw_below(volume_sizes_.size());
    for (const char* query :
         {"get_status {{ volume: 'v{}' }}", "show_volume {{ name: 'v{}' }}",
          "list_slow_requests {{ volume: 'v{}' }}", "list_volumes {{ node: 'node-{}' }}",
          "list_volumes {{ volume_id: {} settings: true }}", "list_volumes {{ problem_id: {} }}",
          "list_volumes {{ deleted: true offset: {} }}", "list_nodes {{ offset: {} limit: 1 }}",
          "list_busiest {{ by: 'target' limit: {} }}", "show_credential_use {{ certificate_serial: {} }}",
          "check_drive_content {{ drive_uuid: 'target-1-drive-1' volumes {{ volume_id: {} }} }}"})
      queries.push_back(parse_message<pb::AdminRequest>(fmt::format(fmt::runtime(query), volume_index)));
    return queries;
  }

  void run_queries_with_every_role() {
    for (const pb::AdminRequest& query : list_all_queries()) {
      for (const auto& [role, may_query] : {std::pair(Role::kAdministrator, true),
                                            {Role::kProvisioner, true},
                                            {Role::kViewer, true},
                                            {Role::kManager, true},
                                            {Role::kTarget, false},
                                            {Role::kClient, false},
                                            {Role::kReader, false},
                                            {Role::kAnonymous, false}}) {
        const ErrorCode code =
            simulation
                .run_task(managers[0].manager->execute_admin_request({.role = role, .name = "peer"}, query))
                .get_code();
        EXPECT_EQ(code != ErrorCode::kPermissionDenied, may_query)
            << get_role_name(role) << ": " << query.ShortDebugString();
      }
    }
  }

  // Each drive is charged for exactly the groups that it was charged for before.
  void expect_plan_to_change_nothing() {
    const auto list_provisioned_bytes = [this] {
      std::vector<uint64_t> sizes;
      for (const pb::ClusterStatus status = get_status(); const pb::TargetStatus& target : status.targets()) {
        for (const pb::DriveStatus& drive : target.drives()) sizes.push_back(drive.provisioned_bytes());
      }
      return sizes;
    };
    expect_admin("cancel_rebalance {}");
    set_copies_completing(false);
    simulation.run_for(400s);
    const std::vector<uint64_t> expected_sizes = list_provisioned_bytes();
    expect_admin("plan_rebalance {}");
    EXPECT_EQ(list_provisioned_bytes(), expected_sizes);
  }

 private:
  void expect_answer(const std::string& query) {
    EXPECT_THAT(run_admin(query).get_code(), testing::AnyOf(ErrorCode::kOk, ErrorCode::kNotFound)) << query;
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::vector<uint64_t> volume_sizes_;
  size_t node_count_ = 0;
  std::deque<std::string> commands_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomQueryTest, testing::Range(0, 24));

TEST_P(RandomQueryTest, QueriesAnswerAndChangeNothing) {
  start_pool(3, 1);
  for (int count = 0; count < 8; ++count) create_random_volume();
  simulation.run_for(3s);
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    change_cluster();
    run_queries();
  }
  expect_plan_to_change_nothing();
  tasks.cancel_all();
}

TEST_P(RandomQueryTest, EveryRoleGetsAnAnswerOrItsRefusal) {
  start_pool(3, 1);
  for (int count = 0; count < 8; ++count) create_random_volume();
  simulation.run_for(3s);
  for (int step = 0; step < 30 && !HasFailure(); ++step) {
    draw_below(2) == 0 ? change_cluster() : change_clients_or_manager();
    run_queries_with_every_role();
  }
  tasks.cancel_all();
}

}  // namespace
}  // namespace twinblock::manager
