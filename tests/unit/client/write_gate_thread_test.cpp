// S7 on real threads. The plain variables of the test are ordered only by the gate, so ThreadSanitizer
// reports any chunk that overlaps a confirmed hold.
#include <gtest/gtest.h>

#include <condition_variable>
#include <thread>

#include "client/queues/shared_attachment.h"
#include "io/task_scope.h"

namespace twinblock {
namespace {

class ThreadLoop final : public Environment {
 public:
  ThreadLoop() : Environment(1) {}

  TimePoint get_time() const override {
    return TimePoint(std::chrono::steady_clock::now().time_since_epoch());
  }
  void post(std::function<void()> function) {
    const std::lock_guard lock(mutex_);
    messages_.push_back(std::move(function));
    arrival_.notify_one();
  }
  void run_until_empty(const TaskScope& tasks) {
    while (!tasks.is_empty()) {
      std::unique_lock lock(mutex_);
      if (messages_.empty() && !has_ready_work())
        arrival_.wait_for(lock, std::min<Duration>(get_next_deadline() - get_time(), 1s));
      const std::vector<std::function<void()>> messages = std::exchange(messages_, {});
      lock.unlock();
      for (const auto& message : messages) message();
      run_ready_work();
    }
  }

 private:
  std::mutex mutex_;
  std::condition_variable arrival_;
  std::vector<std::function<void()>> messages_;
};

// What an AttachmentControl has of the gate.
struct GateThread {
  GateThread(const std::shared_ptr<SharedAttachment>& shared, bool is_queue)
      : link(shared, is_queue, std::bind_front(&ThreadLoop::post, &loop), [this] {
          if (link.take_change()) gate.notify_waiters();
        }) {
    link.take_change();
  }

  ThreadLoop loop;
  AttachmentLink link;
  WriteGate gate{loop, &link};
  PauseClock clock{loop, [] {}};
  Requester requester;
};

class WriteGateThreadTest : public testing::Test {
 protected:
  static constexpr size_t kQueueCount = 3;
  static constexpr uint64_t kHoldCount = 300;

  Task<> write_chunks(GateThread& thread, uint64_t& chunk_count) {
    const IoContext io(thread.requester, thread.clock, kNoDeadline);
    for (int index = 0; index < 50 && !should_stop; ++index) {
      WriteGate::Pass pass;
      while (!pass.try_enter(thread.gate)) EXPECT_TRUE((co_await thread.gate.wait_until_open(io)).is_ok());
      const uint64_t layer = live_layer;
      if (++chunk_count % 4 == 0) co_await sleep_for(thread.loop, 20us);
      EXPECT_EQ(live_layer, layer);
      total_chunk_count.fetch_add(1, std::memory_order_relaxed);
    }
  }

  // Each queue has two writers, and is closed and opened again while holds run.
  void run_queues(uint64_t& chunk_count) {
    while (!should_stop) {
      GateThread thread(shared, true);
      TaskScope tasks(thread.loop);
      for (int count = 0; count < 2; ++count) tasks.spawn(write_chunks(thread, chunk_count));
      thread.loop.run_until_empty(tasks);
    }
  }

  Task<> wait_for_next_chunk() {
    for (const uint64_t count = total_chunk_count.load(std::memory_order_relaxed);
         total_chunk_count.load(std::memory_order_relaxed) == count;)
      co_await sleep_for(node.loop, 50us);
  }

  Task<> hold_and_drain(const WriteHold& hold) {
    co_await wait_for_next_chunk();
    node.gate.start_hold(hold, drain_notification);
    while (node.gate.has_running_chunks() && node.gate.has_hold(hold.attempt_id))
      co_await drain_notification.wait();
  }

  Task<> release_or_cancel_holds() {
    for (uint64_t attempt_id = 1; attempt_id <= kHoldCount; ++attempt_id) {
      co_await hold_and_drain({attempt_id, kNoDeadline, kNoDeadline});
      const std::array held_counts = chunk_counts;
      co_await sleep_for(node.loop, 100us);
      EXPECT_EQ(chunk_counts, held_counts);
      if (attempt_id % 3 == 0) {
        node.gate.end_hold(attempt_id);
      } else {
        EXPECT_TRUE(node.gate.release_hold(attempt_id, [this] { ++live_layer; }));
      }
    }
  }

  // The queues end a hold at about the time at which the node releases it.
  Task<> release_expiring_holds(uint64_t& accepted_count) {
    for (uint64_t attempt_id = 1; attempt_id <= kHoldCount || accepted_count == 0; ++attempt_id) {
      co_await wait_for_next_chunk();
      const TimePoint end_time = node.loop.get_time() + attempt_id * 10us;
      co_await hold_and_drain({attempt_id, end_time, end_time});
      co_await sleep_until(node.loop, end_time - 200us);
      if (node.gate.release_hold(attempt_id, [this] { ++live_layer; })) ++accepted_count;
    }
    co_await wait_for_next_chunk();
  }

  void run_with_queues(Task<> task) {
    std::vector<std::jthread> threads;
    threads.reserve(kQueueCount);
    for (uint64_t& count : chunk_counts) threads.emplace_back([this, &count] { run_queues(count); });
    TaskScope tasks(node.loop);
    tasks.spawn(std::move(task));
    node.loop.run_until_empty(tasks);
    should_stop = true;
  }

  const std::shared_ptr<SharedAttachment> shared =
      std::make_shared<SharedAttachment>(AttachOptions(), AttachmentId{1});
  GateThread node{shared, false};
  WaitQueue drain_notification{node.loop};
  std::array<uint64_t, kQueueCount> chunk_counts{};
  uint64_t live_layer = 0;
  std::atomic<uint64_t> total_chunk_count = 0;  // Relaxed, so that it orders nothing.
  std::atomic<bool> should_stop = false;
};

TEST_F(WriteGateThreadTest, NoChunkRunsBetweenTheDrainAndTheEndOfAHold) {
  run_with_queues(release_or_cancel_holds());
  EXPECT_EQ(live_layer, kHoldCount / 3 * 2);
}

TEST_F(WriteGateThreadTest, EitherAQueueEndsAHoldOrTheNodeReleasesIt) {
  uint64_t accepted_count = 0;
  run_with_queues(release_expiring_holds(accepted_count));
  EXPECT_EQ(live_layer, accepted_count);
}

}  // namespace
}  // namespace twinblock
