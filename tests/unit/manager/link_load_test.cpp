// Delays that the cluster's own copies or bulk IO explain evict no target.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class LinkLoadTest : public MirrorFixture {
 protected:
  void SetUp() override {
    start(6);
    for (const char* name : {"node-1", "node-2"}) ASSERT_TRUE(attach(add_node(name), "SHARED").is_ok());
  }

  // Returns the destination of a move from `first`.
  StubTarget& start_copy() {
    EXPECT_OK(change_target(first->name, "DRAIN").get_status());
    simulation.run_for(3s);
    StubTarget& destination = get_replica_target(2);
    destination.copied_bytes_per_second = 50 * kMiB;
    return destination;
  }

  // Both nodes report `target` in each window in which `is_delayed` holds. Returns whether it is evicted.
  bool is_evicted_within(Duration duration, const StubTarget& target,
                         const std::function<bool()>& is_delayed) {
    const auto message = parse_message<pb::ControlMessage>(fmt::format(
        "node_report {{ slow_replicas {{ group_id: {} target_name: '{}' mean_delay_us: 20000 }} }}",
        get_group().group_id(), target.name));
    for (; duration > 0s; duration -= kLatencyWindow) {
      for (const StubNode& node : nodes) {
        if (is_delayed()) node.connection->send(message);
      }
      simulation.run_for(kLatencyWindow);
    }
    return std::ranges::count(get_status().problems(), pb::PROBLEM_CAUSE_DRIVE_SLOW, &pb::Problem::cause) > 0;
  }
  bool is_evicted_within(Duration duration, const StubTarget& target) {
    return is_evicted_within(duration, target, [] { return true; });
  }
};

TEST_F(LinkLoadTest, DestinationOfACopyStaysAndPausesRarely) {
  const StubTarget& destination = start_copy();
  int paused_window_count = 0;
  EXPECT_FALSE(is_evicted_within(600s, destination, [&] {
    paused_window_count += destination.is_copy_paused() ? 1 : 0;
    return !destination.is_copy_paused();
  }));
  EXPECT_GT(paused_window_count, 0);
  EXPECT_LT(paused_window_count, 600s / kLatencyWindow / 20);
}

TEST_F(LinkLoadTest, SourceOfACopyStays) {
  const StubTarget& destination = start_copy();
  EXPECT_FALSE(is_evicted_within(120s, *second, [&] { return !destination.is_copy_paused(); }));
}

TEST_F(LinkLoadTest, DestinationThatIsSlowDuringThePauseIsEvicted) {
  EXPECT_TRUE(is_evicted_within(10s, start_copy()));
}

TEST_F(LinkLoadTest, SourceThatIsSlowDuringThePauseIsEvicted) {
  start_copy();
  EXPECT_TRUE(is_evicted_within(10s, *second));
}

TEST_F(LinkLoadTest, DestinationThatCannotPauseStaysUntilItsCopyEnds) {
  StubTarget& destination = start_copy();
  destination.can_pause_copies = false;
  EXPECT_FALSE(is_evicted_within(60s, destination));
  destination.copied_bytes_per_second = 0;
  EXPECT_TRUE(is_evicted_within(10s, destination));
}

TEST_F(LinkLoadTest, BulkIoExplainsTheDelayUnlessAnotherLinkCarriesMuchMore) {
  first->has_bulk_traffic = true;
  first->drives[0].traffic_bytes_per_second = second->drives[0].traffic_bytes_per_second = 40 * kMiB;
  EXPECT_FALSE(is_evicted_within(60s, *first));
  second->drives[0].traffic_bytes_per_second = 80 * kMiB;
  EXPECT_TRUE(is_evicted_within(8s, *first));
}

TEST_F(LinkLoadTest, SmallIoOfTheSameRateExplainsNothing) {
  first->drives[0].traffic_bytes_per_second = second->drives[0].traffic_bytes_per_second = 40 * kMiB;
  simulation.run_for(3s);
  EXPECT_TRUE(is_evicted_within(5s, *first));
}

}  // namespace
}  // namespace twinblock::manager
