// Sized structures, events, lists, administration and diagnostics. The setup is that of
// library_scenarios.cpp.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <future>
#include <list>

#include "scenario_support.h"

namespace twinblock {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Pair;

struct ListedAttachment {
  uint64_t attachment_id;
  std::string volume_name;
  std::string node_name;
  twinblock_mode mode;
};

void append_attachment(const twinblock_attachment_info* info, void* user_data) {
  static_cast<std::vector<ListedAttachment>*>(user_data)->push_back(
      {info->attachment_id, info->volume_name, info->node_name, info->mode});
}

std::vector<ListedAttachment> list_attachments(decltype(twinblock_list_node_attachments) function, Node& node,
                                               const char* name) {
  std::vector<ListedAttachment> attachments;
  throw_if_error(function(node.get_handle(), name, 0, append_attachment, &attachments));
  return attachments;
}

Node open_administrator_node() {
  const std::string path = std::string(std::getenv("TWINBLOCK_CLUSTER")) + "/client.toml";
  return Node({.cluster_path = path.c_str(), .node_name = "coordinator"});
}

twinblock_attach_request make_conditional_preemption(uint64_t expected_attachment_id) {
  twinblock_attach_request request = make_attach_request();
  request.flags = TWINBLOCK_ATTACH_PREEMPT;
  request.expected_attachment_id = expected_attachment_id;
  return request;
}

// The node keeps the volume until it is closed.
twinblock_status try_attach(Node& node, const twinblock_attach_request& request) {
  twinblock_volume* volume = nullptr;
  return twinblock_attach_volume(node.get_handle(), &request, &volume);
}

template <typename Struct>
struct Extended {
  Struct known;
  uint64_t later_member = 1;
};

TEST(Library, AcceptsStructuresOfLaterReleases) {
  EXPECT_EQ(twinblock_get_api_level(), TWINBLOCK_API_LEVEL);
  Node node;
  Extended<twinblock_attach_request> request{make_attach_request()};
  for (const size_t invalid_size : {size_t{0}, sizeof(request.known) - 1, SIZE_MAX}) {
    request.known.struct_size = invalid_size;
    EXPECT_EQ(try_attach(node, request.known), TWINBLOCK_INVALID_ARGUMENT);
    EXPECT_THAT(twinblock_get_last_error(), HasSubstr("struct_size"));
  }
  request.known.struct_size = sizeof(request);
  EXPECT_EQ(try_attach(node, request.known), TWINBLOCK_UNSUPPORTED_VERSION);
  request.later_member = 0;
  EXPECT_EQ(try_attach(node, request.known), TWINBLOCK_OK);
  request.known.flags = 2;
  EXPECT_EQ(try_attach(node, request.known), TWINBLOCK_INVALID_ARGUMENT);

  Extended<twinblock_statistics> statistics{};
  EXPECT_EQ(twinblock_get_statistics(node.get_handle(), &statistics.known), TWINBLOCK_INVALID_ARGUMENT);
  statistics.known.struct_size = sizeof(statistics);
  ASSERT_EQ(twinblock_get_statistics(node.get_handle(), &statistics.known), TWINBLOCK_OK);
  EXPECT_EQ(statistics.known.struct_size, sizeof(statistics.known));
  EXPECT_EQ(statistics.known.attachment_count, 1);
  EXPECT_EQ(statistics.later_member, 0);
}

TEST(Library, ReportsResizeAndFenceWithoutIo) {
  std::vector<std::pair<twinblock_event_type, uint64_t>> events;
  twinblock_attach_request request = make_attach_request();
  request.event_callback = [](const twinblock_event* event, void* user_data) {
    EXPECT_EQ(twinblock_is_fenced(event->volume), event->type == TWINBLOCK_EVENT_FENCED);
    EXPECT_EQ(twinblock_flush(event->volume), TWINBLOCK_INVALID_ARGUMENT);
    static_cast<decltype(events)*>(user_data)->emplace_back(event->type, event->size_bytes);
  };
  request.event_user_data = &events;
  Node node({.node_name = "node-1", .threading = TWINBLOCK_THREADING_CALLER});
  EXPECT_EQ(Volume(node, request).detach(), TWINBLOCK_OK);  // A detach is no event.
  Volume volume(node, request);
  const Node administrator = open_administrator_node();
  ASSERT_EQ(twinblock_resize_volume(administrator.get_handle(), "data", 2 * kVolumeSize, 0), TWINBLOCK_OK);
  node.poll(60'000'000);
  EXPECT_EQ(volume.write(kVolumeSize, Bytes(kBlock)), TWINBLOCK_OK);
  ASSERT_EQ(twinblock_fence_node(administrator.get_handle(), "data", "node-1", 0), TWINBLOCK_OK);
  EXPECT_EQ(node.poll(60'000'000), 1);
  EXPECT_EQ(volume.write(0, Bytes(kBlock)), TWINBLOCK_FENCED);
  EXPECT_EQ(node.get_statistics().fenced_attachment_count, 1);
  EXPECT_EQ(volume.detach(), TWINBLOCK_OK);
  EXPECT_THAT(events, ElementsAre(Pair(TWINBLOCK_EVENT_RESIZED, 2 * kVolumeSize),
                                  Pair(TWINBLOCK_EVENT_FENCED, 2 * kVolumeSize)));
}

TEST(Library, ListsARequestThatItsProgramPollsLate) {
  Node node({.node_name = "node-1", .threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data");
  Bytes data(kBlock);
  const twinblock_request request{
      .operation = TWINBLOCK_OPERATION_WRITE,
      .offset_bytes = kBlock,
      .size_bytes = kBlock,
      .data = data.data(),
      .callback = [](twinblock_status status, void* /*user_data*/) { EXPECT_EQ(status, TWINBLOCK_OK); }};
  ASSERT_EQ(twinblock_submit(volume.get_handle(), &request), TWINBLOCK_OK);
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  ASSERT_EQ(node.poll(60'000'000), 1);
  std::vector<std::string> descriptions;
  const twinblock_slow_request_visitor describe_request = [](const twinblock_slow_request* entry,
                                                             void* list) {
    EXPECT_GE(entry->latency_us, 5000);
    EXPECT_EQ(entry->offset_bytes, kBlock);
    static_cast<decltype(descriptions)*>(list)->push_back(std::string(entry->volume_name) + " " +
                                                          entry->operation + " " + entry->target_name);
  };
  ASSERT_EQ(twinblock_list_slow_requests(node.get_handle(), describe_request, &descriptions), TWINBLOCK_OK);
  EXPECT_THAT(descriptions, ElementsAre(testing::StartsWith("data write target-")));
  EXPECT_EQ(twinblock_list_slow_requests(node.get_handle(), nullptr, nullptr), TWINBLOCK_INVALID_ARGUMENT);
}

TEST(Library, FenceEventMayDetachTheVolume) {
  std::promise<twinblock_status> detach_status;
  twinblock_attach_request request = make_attach_request();
  request.event_callback = [](const twinblock_event* event, void* user_data) {
    const twinblock_callback store_status = [](twinblock_status status, void* promise) {
      static_cast<decltype(detach_status)*>(promise)->set_value(status);
    };
    EXPECT_EQ(twinblock_submit_detach(event->volume, store_status, user_data), TWINBLOCK_OK);
    EXPECT_EQ(twinblock_submit_detach(event->volume, store_status, user_data), TWINBLOCK_INVALID_ARGUMENT);
  };
  request.event_user_data = &detach_status;
  Node node;
  ASSERT_EQ(try_attach(node, request), TWINBLOCK_OK);
  const Volume successor(node, "data", {.preempt = true});
  EXPECT_EQ(detach_status.get_future().get(), TWINBLOCK_OK);
  EXPECT_EQ(node.get_statistics().attachment_count, 1);
}

TEST(Library, AdministersAndListsWithinItsPermissions) {
  Node first({.node_name = "node-1"});
  Node second({.node_name = "node-2"});
  const Node administrator = open_administrator_node();
  const char* const allowed_node = "node-1";
  const twinblock_volume_definition definition{.struct_size = sizeof(definition),
                                               .volume_name = "private",
                                               .size_bytes = 1 << 20,
                                               .allowed_nodes = &allowed_node,
                                               .allowed_node_count = 1};
  EXPECT_EQ(twinblock_create_volume(first.get_handle(), &definition, 0), TWINBLOCK_PERMISSION_DENIED);
  ASSERT_EQ(twinblock_create_volume(administrator.get_handle(), &definition, 0), TWINBLOCK_OK);
  EXPECT_EQ(twinblock_create_volume(administrator.get_handle(), &definition, 0), TWINBLOCK_ALREADY_EXISTS);
  EXPECT_EQ(twinblock_resize_volume(administrator.get_handle(), "data", kBlock, 0),
            TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_fence_node(administrator.get_handle(), "data", "\xff", 0), TWINBLOCK_INVALID_ARGUMENT);
  EXPECT_EQ(twinblock_fence_node(administrator.get_handle(), nullptr, "node-1", 0),
            TWINBLOCK_INVALID_ARGUMENT);

  const Volume restricted(first, "private");
  const Volume writer(first, "data", kShared);
  const Volume reader(second, "data", {.mode = TWINBLOCK_MODE_READ_ONLY});
  EXPECT_EQ(restricted.get_size_bytes(), definition.size_bytes);
  EXPECT_EQ(twinblock_resize_volume(second.get_handle(), "data", 2 * kVolumeSize, 0),
            TWINBLOCK_PERMISSION_DENIED);
  EXPECT_EQ(twinblock_fence_node(second.get_handle(), "data", "node-1", 0), TWINBLOCK_PERMISSION_DENIED);
  const auto is_writer = FieldsAre(writer.get_attachment_id(), "data", "node-1", TWINBLOCK_MODE_SHARED);
  EXPECT_THAT(list_attachments(twinblock_list_volume_attachments, second, "data"),
              ElementsAre(is_writer,
                          FieldsAre(reader.get_attachment_id(), "data", "node-2", TWINBLOCK_MODE_READ_ONLY)));
  EXPECT_THAT(
      list_attachments(twinblock_list_node_attachments, first, "node-1"),
      ElementsAre(FieldsAre(restricted.get_attachment_id(), "private", "node-1", TWINBLOCK_MODE_EXCLUSIVE),
                  is_writer));
  EXPECT_THAT(list_attachments(twinblock_list_node_attachments, second, "node-1"), ElementsAre(is_writer));
  EXPECT_THAT(list_attachments(twinblock_list_node_attachments, second, "absent"), ElementsAre());
  for (const auto& [name, expected] :
       {std::pair("private", TWINBLOCK_PERMISSION_DENIED), std::pair("missing", TWINBLOCK_NOT_FOUND)})
    EXPECT_EQ(twinblock_list_volume_attachments(second.get_handle(), name, 0, append_attachment, nullptr),
              expected);
}

TEST(Library, OneConditionalPreemptionSucceeds) {
  Node owner({.node_name = "owner"});
  Volume volume(owner, "data");
  const twinblock_attach_request request = make_conditional_preemption(volume.get_attachment_id());
  {
    std::list<Node> nodes;
    for (const char* name : {"node-1", "node-2", "node-3"})
      nodes.emplace_back(twinblock_node_options{.node_name = name});
    std::list<std::future<twinblock_status>> attempts;
    for (Node& node : nodes)
      attempts.push_back(std::async(std::launch::async, try_attach, std::ref(node), request));
    std::list<twinblock_status> statuses;
    for (auto& attempt : attempts) statuses.push_back(attempt.get());
    EXPECT_THAT(statuses, testing::UnorderedElementsAre(TWINBLOCK_OK, TWINBLOCK_BUSY, TWINBLOCK_BUSY));
    EXPECT_EQ(volume.flush(), TWINBLOCK_FENCED);
    const auto holders = list_attachments(twinblock_list_volume_attachments, owner, "data");
    ASSERT_EQ(holders.size(), 1);
    EXPECT_EQ(try_attach(owner, request), TWINBLOCK_BUSY);
    EXPECT_THAT(twinblock_get_last_error(), HasSubstr(holders.front().node_name));
  }
  EXPECT_EQ(try_attach(owner, request), TWINBLOCK_NOT_FOUND);
}

TEST(Library, PassesMessagesToTheLogCallback) {
  struct LogState {
    Node node{{.threading = TWINBLOCK_THREADING_CALLER}};
    std::vector<std::pair<twinblock_log_level, std::string>> messages;
  } state;
  const twinblock_log_callback append_message = [](twinblock_log_level level, const char* message,
                                                   void* user_data) {
    auto& log = *static_cast<LogState*>(user_data);
    log.messages.emplace_back(level, message);
    EXPECT_EQ(twinblock_poll(log.node.get_handle(), 0, nullptr), TWINBLOCK_INVALID_ARGUMENT);
    EXPECT_EQ(twinblock_set_log_callback(nullptr, nullptr), TWINBLOCK_INVALID_ARGUMENT);
  };
  for (const twinblock_log_callback callback : {append_message, twinblock_log_callback{}}) {
    ASSERT_EQ(twinblock_set_log_callback(callback, &state), TWINBLOCK_OK);
    Volume preempted(state.node, "data");
    const Volume successor(state.node, "data", {.preempt = true});
    EXPECT_EQ(preempted.flush(), TWINBLOCK_FENCED);
    EXPECT_THAT(state.messages,
                testing::Contains(Pair(TWINBLOCK_LOG_WARNING, HasSubstr("was fenced"))).Times(1));
  }
}

TEST(Library, CountsIo) {
  Node node({.node_name = "node-1", .threading = TWINBLOCK_THREADING_CALLER});
  Volume volume(node, "data", kShared);
  for (int index = 0; index < 3; ++index) ASSERT_EQ(volume.write(0, Bytes(kBlock)), TWINBLOCK_OK);
  read_bytes(volume, 0, kSector);
  Node other_node({.node_name = "node-2"});
  Volume holder(other_node, "data", kShared);
  ASSERT_EQ(holder.change_reservation({.action = TWINBLOCK_ACTION_REGISTER, .other_key = 1}), TWINBLOCK_OK);
  ASSERT_EQ(holder.change_reservation({TWINBLOCK_ACTION_ACQUIRE, TWINBLOCK_RESERVATION_WRITE_EXCLUSIVE, 1}),
            TWINBLOCK_OK);
  ASSERT_EQ(volume.write(0, Bytes(kBlock)), TWINBLOCK_RESERVATION_CONFLICT);
  ASSERT_EQ(volume.submit({TWINBLOCK_OPERATION_FLUSH}, [](twinblock_status) {}), TWINBLOCK_OK);
  const twinblock_statistics statistics = node.get_statistics();
  EXPECT_THAT((std::array{statistics.read_count, statistics.read_bytes, statistics.read_error_count}),
              ElementsAre(1, kSector, 0));
  EXPECT_THAT((std::array{statistics.write_count, statistics.write_bytes, statistics.write_error_count}),
              ElementsAre(3, 3 * kBlock, 1));
  EXPECT_GT(statistics.write_latency_sum_ns, 0);
  EXPECT_GE(3 * statistics.write_latency_p99_ns, statistics.write_latency_sum_ns);
  EXPECT_EQ(statistics.pending_request_count, 1);
}

}  // namespace
}  // namespace twinblock
