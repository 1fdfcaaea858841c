// The library in a program that shares threads, locks and spdlog with it. The setup is that of
// library_scenarios.cpp.
#include <gmock/gmock.h>
#include <sched.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "scenario_support.h"

namespace twinblock {
namespace {

int count_failed_children() {
  int failure_count = 0;
  for (int wait_status = 0; wait(&wait_status) > 0;) failure_count += wait_status != 0 ? 1 : 0;
  return failure_count;
}

// The parent's event loop is in its first handshake during these forks.
[[noreturn]] void fork_workers_after_opening_a_node() {
  const Node node({.node_name = "parent"});
  for (int count = 0; count < 6; ++count) {
    if (fork() != 0) continue;
    alarm(30);
    Node worker({.node_name = "worker", .threading = TWINBLOCK_THREADING_CALLER});
    _exit(Volume(worker, "data", kShared).flush());
  }
  _exit(count_failed_children());
}

TEST(Library, ChildrenForkedDuringAHandshakeOpenNodes) {
  for (int count = 0; count < 15; ++count)
    ASSERT_EXIT(fork_workers_after_opening_a_node(), testing::ExitedWithCode(0), "");
}

TEST(Library, ChildrenForkedBesideOpeningThreadsOpenNodes) {
  const auto reopen_node = [](const std::stop_token& stop, twinblock_threading threading) {
    for (int count = 1; !stop.stop_requested(); ++count) {
      Node node({.node_name = "parent", .threading = threading});
      if (count % 8 == 0) EXPECT_EQ(Volume(node, "data", kShared).flush(), TWINBLOCK_OK);
    }
  };
  std::array<std::jthread, 6> threads;
  for (size_t index = 0; index < threads.size(); ++index)
    threads.at(index) =
        std::jthread(reopen_node, index % 2 == 0 ? TWINBLOCK_THREADING_LIBRARY : TWINBLOCK_THREADING_CALLER);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  while (std::chrono::steady_clock::now() < deadline) {
    for (int count = 0; count < 4; ++count) {
      if (fork() != 0) continue;
      alarm(30);
      const Node worker({.node_name = "worker"});
      _exit(0);
    }
    ASSERT_EQ(count_failed_children(), 0);
  }
}

TEST(Library, ForkDoesNotWaitForThePollOfAnotherThread) {
  std::atomic<bool> is_polling = false;
  const std::jthread poller([&] {
    Node node({.node_name = "parent", .threading = TWINBLOCK_THREADING_CALLER});
    is_polling = true;
    EXPECT_EQ(twinblock_poll(node.get_handle(), 3'000'000, nullptr), TWINBLOCK_OK);
    is_polling = false;
  });
  while (!is_polling) std::this_thread::yield();
  for (int count = 0; count < 10; ++count) {
    if (fork() == 0) _exit(0);
    wait(nullptr);
  }
  EXPECT_TRUE(is_polling);
}

TEST(Library, IoContinuesDuringSuccessiveForks) {
  constexpr int kFlushCount = 50;
  // The loop's thread then cannot run between two forks, unless the forking thread waits for it.
  cpu_set_t cores{};
  CPU_SET(sched_getcpu(), &cores);
  const sched_param parameters{};
  ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
  ASSERT_EQ(sched_setscheduler(0, SCHED_BATCH, &parameters), 0);
  Node node({.node_name = "node-1"});
  Volume volume(node, "data", kShared);
  const std::string heap(256 << 20, 'x');  // Makes each fork slow.
  std::atomic<int> flush_count = 0;
  std::thread flusher([&] {
    for (; flush_count < kFlushCount; ++flush_count) EXPECT_EQ(volume.flush(), TWINBLOCK_OK);
  });
  for (int fork_count = 0; fork_count < 20 * kFlushCount && flush_count < kFlushCount; ++fork_count) {
    if (fork() == 0) _exit(heap[fork_count]);
  }
  EXPECT_EQ(flush_count, kFlushCount);
  flusher.join();
  while (wait(nullptr) > 0) {
  }
}

void cause_log_message(Node& node) {
  Volume fenced(node, "data");
  const Volume successor(node, "data", {.preempt = true});
  EXPECT_EQ(fenced.flush(), TWINBLOCK_FENCED);
}

TEST(Library, LogsAfterTheProgramDropsItsLogger) {
  Node node({.node_name = "node-1"});
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(10);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("program", sink));
  cause_log_message(node);
  EXPECT_THAT(sink->last_formatted(), testing::Contains(testing::HasSubstr("was fenced")));
  spdlog::shutdown();
  cause_log_message(node);
}

[[noreturn]] void close_node_of_ended_thread() {
  twinblock_node* node = nullptr;
  const twinblock_node_options options{.threading = TWINBLOCK_THREADING_CALLER};
  std::thread([&] { throw_if_error(twinblock_open_node(&options, &node)); }).join();
  twinblock_status status = TWINBLOCK_OK;
  std::thread([&] { status = twinblock_close_node(node); }).join();
  _exit(status);
}

TEST(Library, RefusesAThreadWithAReusedId) {
  EXPECT_EXIT(close_node_of_ended_thread(), testing::ExitedWithCode(TWINBLOCK_INVALID_ARGUMENT), "");
}

}  // namespace
}  // namespace twinblock
