// R5: the history of a replacement that rejoins more often than the metadata lists intervals.
#include <gtest/gtest-spi.h>

#include "io/commit_counters.h"
#include "protocol/salvage_record.h"
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

class ReceivedIntervalsTest : public MirrorFixture {
 protected:
  void remove_first_replica(int target_count) {
    start(target_count);
    complete_through_epoch = get_group().epoch();
    first->crash();
    simulation.run_for(3s);
  }

  void restart_replacement(void (StubTarget::*stop)() = &StubTarget::crash) {
    StubTarget& replacement = get_replica_target(1);
    (replacement.*stop)();
    simulation.run_for(1s);
    // A real target limits its history.
    auto& starts = *replacement.drives.front().history.mutable_starts();
    if (starts.size() >= kMaxWitnessedIncarnationCount) starts.DeleteSubrange(0, 1);
    replacement.start();
    simulation.run_for(70s);
  }

  // Returns whether the sources of a salvage without `second` have received the writes of all epochs.
  bool has_salvage_complete_history() {
    second->crash();
    simulation.run_for(3s);
    first->start();
    simulation.run_for(70s);
    expect_admin("confirm_drives {}");
    start_task(call_admin(fmt::format("salvage_volume {{ name: 'v' assumed_lost: '{}' }}", second->name)));
    simulation.run_for(2s);
    const pb::GroupRecord record = get_group();
    EXPECT_EQ(record.phase(), pb::GROUP_PHASE_SALVAGING);
    std::set<std::pair<uint32_t, uint32_t>> intervals;
    for (const pb::Replica& replica : record.replicas()) {
      intervals.emplace(0, replica.salvage_source().complete_through_epoch());
      for (const pb::EpochInterval& interval : replica.salvage_source().received_intervals())
        intervals.emplace(interval.first_epoch(), get_final_epoch(interval));
      if (const uint32_t epoch = replica.salvage_source().continuous_since_epoch(); epoch != 0)
        intervals.emplace(epoch, record.epoch());
    }
    uint32_t covered_epoch = 0;
    for (const auto& [first_epoch, last_epoch] : intervals) {
      if (first_epoch <= covered_epoch + 1) covered_epoch = std::max(covered_epoch, last_epoch);
    }
    EXPECT_GE(covered_epoch, complete_through_epoch);
    return covered_epoch == record.epoch();
  }

  uint32_t complete_through_epoch = 0;
};

TEST_F(ReceivedIntervalsTest, TwentyRestartsOfTheOnlyReplacementLeaveNoGap) {
  remove_first_replica(3);
  for (int count = 0; count < 20; ++count) restart_replacement();
  EXPECT_TRUE(has_salvage_complete_history());
}

TEST_F(ReceivedIntervalsTest, SeventyRebootsOfTheOnlyReplacementLeaveNoGap) {
  remove_first_replica(3);
  for (int count = 0; count < 70; ++count) restart_replacement(&StubTarget::lose_power);
  EXPECT_TRUE(has_salvage_complete_history());
}

TEST_F(ReceivedIntervalsTest, TwoReplacementsThatAlternateFortyTimesLeaveNoGap) {
  remove_first_replica(5);
  for (int count = 0; count < 40; ++count) restart_replacement();
  EXPECT_TRUE(has_salvage_complete_history());
}

using KnownIssueOfReceivedIntervals = ReceivedIntervalsTest;

TEST_F(KnownIssueOfReceivedIntervals, TwoReplacementsThatAlternate140TimesLeaveNoGap) {
  remove_first_replica(5);
  for (int count = 0; count < 140; ++count) restart_replacement();
  const bool has_gap = !has_salvage_complete_history();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_gap), "has_gap");
}

}  // namespace
}  // namespace twinblock::manager
