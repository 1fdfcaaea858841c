// A program that never blocks in the library. The setup is that of library_scenarios.cpp.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <liburing.h>
#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <chrono>
#include <functional>
#include <optional>

#include "scenario_support.h"

namespace twinblock {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kWaitTimeoutMs = 60'000;

struct Completion {
  std::optional<twinblock_status> status;
  twinblock_volume* volume = nullptr;
};

void store_attach_result(twinblock_status status, twinblock_volume* volume, void* user_data) {
  auto& completion = *static_cast<Completion*>(user_data);
  EXPECT_FALSE(completion.status.has_value());
  completion = {status, volume};
}

void store_status(twinblock_status status, void* user_data) {
  store_attach_result(status, nullptr, user_data);
}

void check_external_loop(Node& node, const std::function<void()>& wait_until_readable) {
  Completion completion;
  const auto wait_for_status = [&](twinblock_status submit_status) {
    throw_if_error(submit_status);
    EXPECT_FALSE(completion.status.has_value());
    while (!completion.status) {
      wait_until_readable();
      node.poll(0);
    }
    return *std::exchange(completion.status, std::nullopt);
  };
  twinblock_attach_request attach = make_attach_request();
  for (const auto& [name, expected] :
       {std::pair("a/b", TWINBLOCK_INVALID_ARGUMENT), std::pair("missing", TWINBLOCK_NOT_FOUND),
        std::pair("data", TWINBLOCK_OK)}) {
    attach.volume_name = name;
    ASSERT_EQ(wait_for_status(
                  twinblock_submit_attach(node.get_handle(), &attach, store_attach_result, &completion)),
              expected);
    ASSERT_EQ(completion.volume != nullptr, expected == TWINBLOCK_OK);
  }
  twinblock_volume* const volume = completion.volume;

  // A write whose signal is lost waits up to 250 ms for the next timer.
  const Bytes data(kBlock, std::byte{1});
  const twinblock_request write{.operation = TWINBLOCK_OPERATION_WRITE,
                                .size_bytes = kBlock,
                                .data = data.data(),
                                .callback = store_status,
                                .user_data = &completion};
  std::vector<Clock::duration> latencies;
  for (int index = 0; index < 200; ++index) {
    const auto start_time = Clock::now();
    ASSERT_EQ(wait_for_status(twinblock_submit(volume, &write)), TWINBLOCK_OK);
    latencies.push_back(Clock::now() - start_time);
    if (index % 50 == 0) throw_if_error(twinblock_flush(volume));
  }
  std::ranges::sort(latencies);
  EXPECT_LT(latencies[latencies.size() / 2], 100ms);

  // An idle node is readable for its timers, and not permanently.
  int wakeup_count = 0;
  for (const auto end_time = Clock::now() + 1s; Clock::now() < end_time; ++wakeup_count) {
    wait_until_readable();
    node.poll(0);
  }
  EXPECT_LT(wakeup_count, 200);
  EXPECT_EQ(wait_for_status(twinblock_submit_detach(volume, store_status, &completion)), TWINBLOCK_OK);
}

TEST(Library, RunsInAnEpollLoop) {
  for (const uint32_t trigger_flag : {0U, uint32_t{EPOLLET}}) {
    Node node({.threading = TWINBLOCK_THREADING_CALLER});
    const int epoll = epoll_create1(0);
    epoll_event event{.events = EPOLLIN | trigger_flag};
    ASSERT_EQ(epoll_ctl(epoll, EPOLL_CTL_ADD, node.get_poll_descriptor(), &event), 0);
    check_external_loop(
        node, [&] { ASSERT_EQ(TEMP_FAILURE_RETRY(epoll_wait(epoll, &event, 1, kWaitTimeoutMs)), 1); });
    close(epoll);
  }
  EXPECT_THROW(Node().get_poll_descriptor(), Error);
}

TEST(Library, RunsInAnIoUringLoop) {
  Node node({.threading = TWINBLOCK_THREADING_CALLER});
  io_uring ring{};
  ASSERT_EQ(io_uring_queue_init(4, &ring, 0), 0);
  check_external_loop(node, [&] {
    io_uring_prep_poll_add(io_uring_get_sqe(&ring), node.get_poll_descriptor(), POLLIN);
    ASSERT_EQ(io_uring_submit(&ring), 1);
    io_uring_cqe* completion = nullptr;
    __kernel_timespec timeout{.tv_sec = kWaitTimeoutMs / 1000};
    ASSERT_EQ(io_uring_wait_cqe_timeout(&ring, &completion, &timeout), 0);
    EXPECT_EQ(completion->res, POLLIN);
    io_uring_cqe_seen(&ring, completion);
  });
  io_uring_queue_exit(&ring);
}

TEST(Library, CloseCompletesPendingAttachAndDetach) {
  for (const twinblock_threading threading : {TWINBLOCK_THREADING_CALLER, TWINBLOCK_THREADING_LIBRARY}) {
    std::vector<Completion> completions(10);
    {
      Node node({.threading = threading});
      Volume volume(node, "data", kShared);
      throw_if_error(
          volume.submit({TWINBLOCK_OPERATION_WRITE_ZEROES, 0, kVolumeSize}, [&](twinblock_status status) {
            EXPECT_FALSE(completions[1].status.has_value());
            completions[0].status = status;
          }));
      throw_if_error(twinblock_submit_detach(volume.release_handle(), store_status, &completions[1]));
      const twinblock_attach_request request = make_attach_request(TWINBLOCK_MODE_SHARED);
      for (Completion& completion : std::span(completions).subspan(2))
        throw_if_error(
            twinblock_submit_attach(node.get_handle(), &request, store_attach_result, &completion));
    }
    for (const Completion& completion : completions) EXPECT_EQ(completion.status, TWINBLOCK_OK);
    Node node({.node_name = "node-2"});
    EXPECT_NO_THROW(Volume(node, "data"));
  }
}

TEST(Library, BoundsPendingAttachCalls) {
  std::vector<Completion> completions(TWINBLOCK_MAX_PENDING_REQUESTS);
  const Node node({.threading = TWINBLOCK_THREADING_CALLER});
  twinblock_attach_request request = make_attach_request();
  request.volume_name = "invalid/name";
  for (Completion& completion : completions)
    throw_if_error(twinblock_submit_attach(node.get_handle(), &request, store_attach_result, &completion));
  EXPECT_EQ(twinblock_submit_attach(node.get_handle(), &request, store_attach_result, nullptr),
            TWINBLOCK_BUSY);
}

}  // namespace
}  // namespace twinblock
