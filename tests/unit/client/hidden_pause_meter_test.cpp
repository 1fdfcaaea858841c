#include "client/control/hidden_pause_meter.h"

#include <gtest/gtest.h>

#include "protocol/data_message.h"

namespace twinblock {
namespace {

constexpr Duration kTolerance = 50ms;

class HiddenPauseMeterTest : public testing::Test {
 protected:
  HiddenPauseMeterTest() {
    meter.enable({}, now);
    for (const auto& [name, offset] : offsets) exchange_message(name);
  }

  uint32_t read_target_clock(const std::string& name) const {
    return (now + offsets.at(name)).time_since_epoch() / kClockTickInterval;
  }
  void exchange_message(const std::string& name, Duration reply_delay = 1ms) {
    const TimePoint send_time = now += 1ms;
    const uint32_t clock_ticks = read_target_clock(name);
    meter.record_reply({name, incarnations[name], clock_ticks, send_time}, now += reply_delay);
  }
  void pause_machine(Duration duration) {
    for (auto& [name, offset] : offsets) offset += duration;
  }
  void expect_total_pause(Duration expected) const {
    EXPECT_LE(meter.get_total_pause(), expected);
    EXPECT_GE(meter.get_total_pause(), expected - kTolerance);
  }

  std::map<std::string, uint64_t> incarnations{{"first", 1}, {"second", 1}};
  TimePoint now{1h};
  HiddenPauseMeter::Offsets offsets{{"first", 5h}, {"second", -30min}};
  HiddenPauseMeter meter;
};

TEST_F(HiddenPauseMeterTest, PauseThatSeveralTargetsShowCountsOnce) {
  pause_machine(14s);
  for (const char* name : {"first", "second", "first"}) exchange_message(name);
  expect_total_pause(14s);
}

class ReferenceClockTest : public HiddenPauseMeterTest {
 protected:
  ReferenceClockTest() {
    const auto read_clock = [this] {
      ++reading_count;
      return HiddenPauseMeter::Sample{now + reference_offset, 1ns, now, now};
    };
    meter.set_reference_clock({"hypervisor", read_clock});
  }

  void measure_after_reply() {
    exchange_message("first");
    meter.measure_total_pause();
  }

  Duration reference_offset = 1000h;
  int reading_count = 0;
};

TEST_F(ReferenceClockTest, PauseOfAllMachinesCountsAndOneThatTheTargetsShowCountsOnce) {
  reference_offset += 14s;
  measure_after_reply();
  expect_total_pause(14s);
  reference_offset += 10s;
  pause_machine(10s);
  measure_after_reply();
  expect_total_pause(24s);
}

TEST_F(ReferenceClockTest, ClockThatHasSteppedBackHidesNoLaterPause) {
  for (const Duration change : {-3600s, 14s}) {
    reference_offset += change;
    measure_after_reply();
  }
  expect_total_pause(14s);
}

TEST_F(ReferenceClockTest, WritesBetweenTwoBatchesOfRepliesShareOneReading) {
  reading_count = 0;
  for (const char* name : {"first", "second"}) exchange_message(name);
  for (int count = 0; count < 100; ++count) meter.measure_total_pause();
  EXPECT_EQ(reading_count, 1);
}

TEST_F(HiddenPauseMeterTest, ReplyFromBeforeThePauseDoesNotCountItAgain) {
  const TimePoint send_time = now;
  const uint32_t clock_ticks = read_target_clock("second");
  pause_machine(14s);
  exchange_message("first");
  meter.record_reply({"second", incarnations["second"], clock_ticks, send_time}, now);
  exchange_message("second");
  expect_total_pause(14s);
}

TEST_F(HiddenPauseMeterTest, DelayDriftAndRebootAreNoPause) {
  exchange_message("first", 20s);
  exchange_message("first");
  now += 24h;
  offsets["first"] += 40s;
  exchange_message("first");
  offsets["first"] = -24h;
  exchange_message("first");
  expect_total_pause(0s);
  pause_machine(5s);
  exchange_message("first");
  expect_total_pause(5s);
}

TEST_F(HiddenPauseMeterTest, PauseIsUnknownAfterAChangedClockUntilAnotherTargetAnswers) {
  for (const Duration jump : std::initializer_list<Duration>{24h, 60s, -5h}) {
    for (const Duration pause : {0s, 14s}) {
      const Duration earlier_pause = meter.get_total_pause();
      pause_machine(pause);
      ++incarnations["first"];
      offsets["first"] += jump;
      for (int count = 0; count < 2; ++count) exchange_message("first");
      EXPECT_EQ(meter.get_check_time(), TimePoint::min());
      exchange_message("second");
      EXPECT_EQ(meter.get_check_time(), now - 1ms);
      exchange_message("first");
      EXPECT_LE(std::chrono::abs(meter.get_total_pause() - earlier_pause - pause), kTolerance);
    }
  }
  expect_total_pause(3 * 14s);
}

TEST_F(HiddenPauseMeterTest, ClockThatChangedDuringAPauseShowsTheWholeNextOne) {
  pause_machine(14s);
  ++incarnations["first"];
  offsets["first"] = 0s;
  for (const char* name : {"first", "second"}) exchange_message(name);
  pause_machine(5s);
  exchange_message("first");
  expect_total_pause(19s);
}

TEST_F(HiddenPauseMeterTest, RestartedTargetWithItsEarlierClockShowsALaterPause) {
  ++incarnations["first"];
  exchange_message("first");
  pause_machine(14s);
  exchange_message("first");
  EXPECT_EQ(meter.get_check_time(), now - 1ms);
  expect_total_pause(14s);
}

TEST_F(HiddenPauseMeterTest, RebootOfAllTargetsCountsAsOneLongPause) {
  for (auto& [name, incarnation] : incarnations) ++incarnation;
  offsets = {{"first", -50min}, {"second", -50min}};
  for (int count = 0; count < 100; ++count) {
    for (const char* name : {"first", "second"}) exchange_message(name, 20ms);
  }
  expect_total_pause(24h);
  EXPECT_EQ(meter.get_check_time(), now - 20ms);
  pause_machine(5s);
  exchange_message("first");
  expect_total_pause(24h + 5s);
}

TEST_F(HiddenPauseMeterTest, NextProcessSeesAPauseDuringThePlannedRestart) {
  pause_machine(3s);
  exchange_message("first");
  const HiddenPauseMeter::Offsets saved_offsets = meter.get_offsets(now);
  pause_machine(14s);
  meter = {};
  meter.enable(saved_offsets, now);
  exchange_message("second");
  EXPECT_LE(std::chrono::abs(meter.get_total_pause() - 14s), kTolerance);
}

}  // namespace
}  // namespace twinblock
