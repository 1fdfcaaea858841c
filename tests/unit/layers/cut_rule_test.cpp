// S6 to S9 with real nodes and targets. The rule tests also state what happens without their clause.
#include "manager/snapshots/cut_service.h"
#include "unit/layers/layer_fixture.h"
#include "unit/layers/rule_switch.h"

namespace twinblock {
namespace {

class CutRuleTest : public LayerTest, public RuleSwitch {
 protected:
  void start_cut() {
    manager::CutService& cuts = *manager_->find_cut_service();
    cuts.spawn_task([](manager::CutService& service, PendingStatus& status) -> Task<> {
      status = (co_await service.run_cut({.volume_names = {"data"}, .snapshot_name = "s"})).get_status();
    }(cuts, cut_status_));
  }
  // Runs `action` once, just before the manager sends the release.
  void intercept_release(std::function<void()> action) {
    release_action_ = std::move(action);
    fabric_.send_observer = [this, observe = fabric_.send_observer](const sim::Process& source,
                                                                    const sim::Process& destination,
                                                                    ByteSpan bytes, bool is_from_initiator) {
      observe(source, destination, bytes, is_from_initiator);
      pb::ControlMessage message;
      if (&source == &manager_process_ && release_action_ && bytes.size() > sizeof(uint32_t) &&
          message.ParseFromString(std::string(to_text(bytes.subspan(sizeof(uint32_t))))) &&
          message.hold_request().step() == pb::HOLD_STEP_RELEASE)
        std::exchange(release_action_, nullptr)();
    };
  }

  PendingStatus cut_status_;
  std::function<void()> release_action_;
};

INSTANTIATE_TEST_SUITE_P(DisablesRule, CutRuleTest, list_rule_states());

TEST_P(CutRuleTest, NoNodeUsesALayerThatAReplicaLacks) {
  select_rule(ProtocolRule::kS6WaitStored);
  Client& writer = attach(kExclusive);
  fabric_.block_link(manager_process_, get_replica_target(1).process);
  start_cut();
  simulation_.run_for(300ms);
  expect_result(get_live_layer(writer), 0, 1);
  fabric_.heal();
  EXPECT_EQ(wait_for(cut_status_), ErrorCode::kOk);
}

// `late_node` misses the release. Its write starts when its hold has expired.
TEST_P(CutRuleTest, SharedWriterThatMissesTheReleaseFindsTheReplicasSwitched) {
  select_rule(ProtocolRule::kS8ProbeGroups);
  attach(kShared);
  Client& late_node = attach(kShared);
  intercept_release([&] { fabric_.block_link(manager_process_, late_node.process); });
  start_cut();
  simulation_.run_for(100ms);
  EXPECT_EQ(write_block(late_node, 0, 1), ErrorCode::kOk);
  expect_result(get_live_layer(late_node), 1, 0);
}

TEST_P(CutRuleTest, LayerStaysPreparedWhileAWriterHasNotReportedIt) {
  select_rule(ProtocolRule::kS9AwaitReports);
  Client& writer = attach(kExclusive);
  intercept_release([&] { fabric_.block_link(manager_process_, writer.process); });
  start_cut();
  simulation_.run_for(1500ms);
  expect_result(show_volume().volume().volume().layers().layer_numbers_size(), 1, 2);
}

}  // namespace
}  // namespace twinblock
