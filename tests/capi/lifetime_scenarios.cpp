// The library inside a process that forks, exits or closes a node. The setup is that of
// library_scenarios.cpp.
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <functional>
#include <list>
#include <thread>
#include <vector>

#include "scenario_support.h"

namespace twinblock {
namespace {

using namespace std::chrono_literals;
using Block = std::array<std::byte, TWINBLOCK_BLOCK_SIZE>;

Block make_block(uint8_t value) {
  Block block{};
  block.fill(std::byte{value});
  return block;
}

Block read_block(Volume& volume, uint64_t offset_bytes = 0) {
  Block block = make_block(0xee);
  throw_if_error(volume.read(offset_bytes, block));
  return block;
}

void ignore_completion(twinblock_status /*status*/, void* /*user_data*/) {}

void run_in_forked_child(const std::function<void()>& function) {
  const pid_t process_id = fork();
  if (process_id == 0) {
    alarm(20);
    function();
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  int wait_status = -1;
  ASSERT_EQ(waitpid(process_id, &wait_status, 0), process_id);
  EXPECT_EQ(wait_status, 0);
}

void expect_every_call_to_fail(twinblock_node* node, twinblock_volume* volume) {
  Block block = make_block(9);
  const twinblock_request request{.operation = TWINBLOCK_OPERATION_WRITE,
                                  .size_bytes = block.size(),
                                  .data = block.data(),
                                  .callback = ignore_completion};
  const twinblock_reservation_change change{.action = TWINBLOCK_ACTION_REGISTER};
  twinblock_reservation reservation{};
  twinblock_volume* other_volume = nullptr;
  const twinblock_attach_request attach_request = make_attach_request();
  const twinblock_attach_callback ignore_attach = [](twinblock_status, twinblock_volume*, void*) {};
  twinblock_statistics statistics{sizeof(statistics)};
  int file_descriptor = -1;
  for (const twinblock_status status :
       {twinblock_submit_attach(node, &attach_request, ignore_attach, nullptr),
        twinblock_submit_detach(volume, ignore_completion, nullptr),
        twinblock_get_poll_descriptor(node, &file_descriptor), twinblock_get_statistics(node, &statistics),
        twinblock_fence_node(node, "data", "node-1", 0),
        twinblock_write(volume, 0, block.data(), block.size()), twinblock_submit(volume, &request),
        twinblock_read(volume, 0, block.data(), block.size()), twinblock_discard(volume, 0, block.size()),
        twinblock_compare_and_write(volume, 0, block.data(), block.data(), block.size()),
        twinblock_flush(volume), twinblock_change_reservation(volume, &change),
        twinblock_get_reservation(volume, &reservation, nullptr, 0), twinblock_poll(node, 0, nullptr),
        twinblock_attach(node, "data", &kShared, &other_volume), twinblock_detach(volume),
        twinblock_close_node(node)}) {
    EXPECT_EQ(status, TWINBLOCK_INVALID_ARGUMENT);
  }
  EXPECT_NE(std::strstr(twinblock_get_last_error(), "fork"), nullptr);
  EXPECT_TRUE(twinblock_is_fenced(volume));
  EXPECT_EQ(twinblock_get_size_bytes(volume), 0);
}

TEST(Library, ForkedChildCannotUseInheritedNode) {
  for (const twinblock_threading threading : {TWINBLOCK_THREADING_CALLER, TWINBLOCK_THREADING_LIBRARY}) {
    Node node({.node_name = "node-1", .threading = threading});
    Volume volume(node, "data");
    ASSERT_EQ(volume.write(0, make_block(1)), TWINBLOCK_OK);
    run_in_forked_child([&] { expect_every_call_to_fail(node.get_handle(), volume.get_handle()); });
    EXPECT_TRUE(read_block(volume) == make_block(1));
    ASSERT_EQ(volume.write(0, make_block(2)), TWINBLOCK_OK);
    EXPECT_TRUE(read_block(volume) == make_block(2));
  }
}

TEST(Library, ForkedChildOpensItsOwnNode) {
  Node node({.node_name = "node-1", .threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data", kShared);
  run_in_forked_child([] {
    Node child_node({.node_name = "node-2", .threading = TWINBLOCK_THREADING_CALLER});
    EXPECT_EQ(Volume(child_node, "data", kShared).write(0, make_block(1)), TWINBLOCK_OK);
  });
  EXPECT_TRUE(read_block(volume) == make_block(1));
}

TEST(Library, CallbacksMayUseEveryVolumeDuringClose) {
  struct CopyState {
    twinblock_volume* destination = nullptr;
    int callback_count = 0;
    twinblock_status last_submit_status = TWINBLOCK_OK;
    std::list<std::vector<std::byte>> allocations;
  } state;
  const twinblock_callback submit_to_destination = [](twinblock_status /*status*/, void* user_data) {
    auto& copy = *static_cast<CopyState*>(user_data);
    // Overwrites memory that this thread has freed, so that a build without a sanitizer notices too.
    for (size_t size_bytes = 8; size_bytes <= 256; size_bytes += 8)
      copy.allocations.emplace_back(size_bytes, std::byte{0x5a});
    const twinblock_request flush{.operation = TWINBLOCK_OPERATION_FLUSH, .callback = ignore_completion};
    copy.last_submit_status = twinblock_submit(copy.destination, &flush);
    ++copy.callback_count;
  };
  twinblock_node* node = nullptr;
  twinblock_volume* source = nullptr;
  throw_if_error(twinblock_open_node(nullptr, &node));
  throw_if_error(twinblock_attach(node, "data", &kShared, &source));
  throw_if_error(twinblock_attach(node, "data", &kShared, &state.destination));
  // Writes to one sector run one at a time, so they outlast the detach of the destination.
  const Block block = make_block(1);
  const twinblock_request write{.operation = TWINBLOCK_OPERATION_WRITE,
                                .size_bytes = TWINBLOCK_SECTOR_SIZE,
                                .data = block.data(),
                                .callback = submit_to_destination,
                                .user_data = &state};
  constexpr int kWriteCount = 1000;
  for (int index = 0; index < kWriteCount; ++index) throw_if_error(twinblock_submit(source, &write));
  EXPECT_EQ(twinblock_close_node(node), TWINBLOCK_OK);
  EXPECT_EQ(state.callback_count, kWriteCount);
  EXPECT_EQ(state.last_submit_status, TWINBLOCK_FENCED);
}

[[noreturn]] void exit_during_handshakes(std::chrono::microseconds delay) {
  static std::array<twinblock_node*, 4> nodes;
  for (twinblock_node*& node : nodes) throw_if_error(twinblock_open_node(nullptr, &node));
  std::this_thread::sleep_for(delay);
  std::exit(0);
}

TEST(Library, ExitsWithOpenNodes) {
  for (auto delay = 0us; delay < 2ms; delay += 40us)
    ASSERT_EXIT(exit_during_handshakes(delay), testing::ExitedWithCode(0), "");
}

[[noreturn]] void exit_from_callback() {
  Node node({.node_name = "node-1"});
  Volume volume(node, "data");
  const twinblock_request flush{.operation = TWINBLOCK_OPERATION_FLUSH,
                                .callback = [](twinblock_status status, void*) { std::exit(status); }};
  alarm(20);
  throw_if_error(twinblock_submit(volume.get_handle(), &flush));
  for (;;) pause();
}

TEST(Library, ExitsFromACallback) { EXPECT_EXIT(exit_from_callback(), testing::ExitedWithCode(0), ""); }

[[noreturn]] void write_in_exit_handler() {
  static twinblock_node* node = nullptr;
  const auto write_and_close = [] {
    twinblock_volume* volume = nullptr;
    throw_if_error(twinblock_attach(node, "data", nullptr, &volume));
    throw_if_error(twinblock_write(volume, 0, make_block(7).data(), TWINBLOCK_BLOCK_SIZE));
    throw_if_error(twinblock_close_node(node));
  };
  const int registration_result = std::atexit(write_and_close);
  throw_if_error(twinblock_open_node(nullptr, &node));
  std::exit(registration_result);
}

TEST(Library, ExitHandlerMayCloseANode) {
  EXPECT_EXIT(write_in_exit_handler(), testing::ExitedWithCode(0), "");
  Node node({.node_name = "node-2"});
  Volume volume(node, "data");
  EXPECT_TRUE(read_block(volume) == make_block(7));
}

}  // namespace
}  // namespace twinblock
