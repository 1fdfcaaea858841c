#include "client/control/load_meter.h"

#include <gtest/gtest.h>

#include "manager/status/load_table.h"

namespace twinblock {
namespace {

class LoadMeterTest : public testing::Test {
 protected:
  void run_ticks(int tick_count, int write_count, bool has_outstanding_io) {
    for (int tick = 0; tick < tick_count; ++tick) {
      for (int index = 0; index < write_count; ++index) meter_.record_completion(true, 4096, 100us);
      meter_.run_tick(time_ += 250ms, has_outstanding_io);
    }
  }

  pb::Load take_load() {
    pb::PeerReport report;
    meter_.add_to_report(AttachmentId{1}, VolumeId{1}, report);
    manager::LoadSum sum;
    for (const pb::VolumeLoad& load : report.volume_loads()) {
      sum.add_rates(load, 1000);
      sum.add_latencies(load);
    }
    return sum.get_load();
  }

  LoadMeter meter_;
  TimePoint time_;
};

TEST_F(LoadMeterTest, IdleTimeIsNoStall) {
  run_ticks(4, 2500, true);
  run_ticks(1, 1, false);
  run_ticks(8, 0, false);
  run_ticks(1, 0, true);
  const pb::Load load = take_load();
  EXPECT_EQ(load.write_iops(), 10001);
  EXPECT_EQ(load.bytes_per_second(), 10001 * 4096);
  EXPECT_EQ(load.p99_us(), 100);
  EXPECT_EQ(take_load().write_iops(), 0);
}

TEST_F(LoadMeterTest, StallOfOneRequestReachesTheP99) {
  run_ticks(8, 2500, true);
  run_ticks(3, 0, true);
  meter_.record_completion(true, 4096, 1s);
  run_ticks(8, 2500, true);
  const pb::Load load = take_load();
  EXPECT_EQ(load.p99_us(), 1'000'000);
  EXPECT_EQ(load.write_iops(), 40001);
}

TEST_F(LoadMeterTest, StallIsReportedBeforeItEnds) {
  run_ticks(9, 0, true);
  EXPECT_EQ(take_load().p99_us(), 2'000'000);
}

TEST_F(LoadMeterTest, ReportOfFewRequestsDoesNotGrowWithTheirLatencyRange) {
  const auto get_report_size = [&](Duration max_latency) {
    run_ticks(1, 4, false);
    meter_.record_completion(true, 4096, max_latency);
    pb::PeerReport report;
    meter_.add_to_report(AttachmentId{1}, VolumeId{1}, report);
    return report.ByteSizeLong();
  };
  const size_t narrow_size = get_report_size(100us);
  EXPECT_LE(get_report_size(1s), narrow_size + 10);
}

TEST_F(LoadMeterTest, FastRequestsOfSparseReportsCountTowardsTheP99) {
  manager::LoadSum sum;
  for (const Duration last_latency : {Duration(100us), Duration(1s)}) {
    run_ticks(1, 60, false);
    meter_.record_completion(true, 4096, last_latency);
    pb::PeerReport report;
    meter_.add_to_report(AttachmentId{1}, VolumeId{1}, report);
    sum.add_latencies(report.volume_loads(0));
  }
  EXPECT_NEAR(sum.get_load().p99_us(), 100, 13);
  EXPECT_EQ(sum.get_load().max_latency_us(), 1'000'000);
}

}  // namespace
}  // namespace twinblock
