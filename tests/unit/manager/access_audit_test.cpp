// The audit entries of attaches and reservation commands.
#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AccessAuditTest : public ManagerFixture {
 protected:
  void SetUp() override { start_with_one_group(); }

  // The entries since the last call, such as "client:b attach_volume b preempts a".
  std::vector<std::string> take_entries() {
    std::vector<std::string> entries;
    for (const AuditEvent& audit_event : std::exchange(audit_events, {})) {
      const pb::AdminRequest& request = audit_event.request;
      if (!request.has_attach_volume() && !request.has_preempt_reservation()) continue;
      last_event = request.has_attach_volume() ? request.attach_volume() : request.preempt_reservation();
      std::string& entry = entries.emplace_back(fmt::format(
          "{} {} {}", audit_event.principal,
          request.has_attach_volume() ? "attach_volume" : "preempt_reservation", last_event.node_name()));
      for (const std::string& name : last_event.preempted_node_names()) entry += " preempts " + name;
    }
    return entries;
  }
  ErrorCode change_reservation(StubNode& node, const std::string& fields) {
    const auto request = parse_message<pb::ControlMessage>(
        fmt::format("reservation_request {{ attachment_id: {} action: RESERVATION_ACTION_{} }}",
                    node.attachments.begin()->first, fields));
    return simulation.run_task(node.call(request)).get_code();
  }

  pb::AccessEvent last_event;
};

TEST_F(AccessAuditTest, OnlyTheFirstAttachOfANodeHasAnEntryAlsoUnderANewLeader) {
  StubNode& node = add_node("a");
  const uint64_t attachment_id = *attach(node, "READ_ONLY");
  EXPECT_THAT(take_entries(), ElementsAre("client:a attach_volume a"));
  EXPECT_EQ(last_event.name(), "v");
  EXPECT_EQ(last_event.attachment_id(), attachment_id);
  EXPECT_EQ(last_event.mode(), pb::ATTACHMENT_MODE_READ_ONLY);

  const uint64_t second_id = *attach(node, "SHARED");
  for (const uint64_t id : {attachment_id, second_id}) EXPECT_OK(simulation.run_task(node.detach(id)));
  crash_manager(0);
  start_manager_process(0);
  EXPECT_OK(attach(node, "EXCLUSIVE").get_status());
  EXPECT_THAT(take_entries(), IsEmpty());
}

TEST_F(AccessAuditTest, RefusedAttachDoesNotHideTheFirstSuccessfulOne) {
  StubNode& holder = add_node("a");
  StubNode& other = add_node("b");
  const uint64_t attachment_id = *attach(holder, "EXCLUSIVE");
  EXPECT_EQ(attach(other, "EXCLUSIVE").get_code(), ErrorCode::kBusy);
  EXPECT_THAT(take_entries(), ElementsAre("client:a attach_volume a"));
  EXPECT_OK(simulation.run_task(holder.detach(attachment_id)));
  EXPECT_OK(attach(other, "EXCLUSIVE").get_status());
  EXPECT_THAT(take_entries(), ElementsAre("client:b attach_volume b"));
}

TEST_F(AccessAuditTest, AttachThatFencesAnotherNodeAlwaysHasAnEntry) {
  StubNode& first = add_node("a");
  StubNode& second = add_node("b");
  EXPECT_OK(attach(first, "EXCLUSIVE").get_status());
  EXPECT_OK(attach(second, "EXCLUSIVE", "preempt: true").get_status());
  EXPECT_OK(attach(first, "EXCLUSIVE", "preempt: true").get_status());
  EXPECT_THAT(take_entries(), ElementsAre("client:a attach_volume a", "client:b attach_volume b preempts a",
                                          "client:a attach_volume a preempts b"));
  first.connection.reset();
  simulation.run_for(1s);
  EXPECT_OK(attach(second, "EXCLUSIVE").get_status());
  EXPECT_THAT(take_entries(), ElementsAre("client:b attach_volume b preempts a"));
}

TEST_F(AccessAuditTest, EntryNamesSixteenOfManyPreemptedNodes) {
  for (int number = 0; number < 20; ++number)
    EXPECT_OK(attach(add_node(fmt::format("node-{}", number)), "SHARED").get_status());
  EXPECT_OK(attach(add_node("last"), "EXCLUSIVE", "preempt: true").get_status());
  EXPECT_EQ(take_entries().size(), 21);
  EXPECT_EQ(last_event.preempted_node_names_size(), 16);
  EXPECT_EQ(last_event.preempted_node_count(), 20);
}

TEST_F(AccessAuditTest, ReservationCommandThatRemovesAnotherNodesKeyHasOneEntry) {
  StubNode& first = add_node("a");
  StubNode& second = add_node("b");
  for (StubNode* node : {&first, &second}) EXPECT_OK(attach(*node, "SHARED").get_status());
  take_entries();
  EXPECT_EQ(change_reservation(first, "REGISTER other_key: 1"), ErrorCode::kOk);
  EXPECT_EQ(change_reservation(second, "REGISTER other_key: 2"), ErrorCode::kOk);
  EXPECT_EQ(change_reservation(first, "ACQUIRE current_key: 1 type: 1"), ErrorCode::kOk);
  EXPECT_EQ(change_reservation(second, "PREEMPT current_key: 9 other_key: 1 type: 1"),
            ErrorCode::kReservationConflict);
  EXPECT_THAT(take_entries(), IsEmpty());

  for (int transmission = 0; transmission < 2; ++transmission) {
    EXPECT_EQ(change_reservation(second, "PREEMPT current_key: 2 other_key: 1 type: 1 idempotency_key: 7"),
              ErrorCode::kOk);
  }
  EXPECT_THAT(take_entries(), ElementsAre("client:b preempt_reservation b preempts a"));

  EXPECT_EQ(change_reservation(first, "REGISTER other_key: 1"), ErrorCode::kOk);
  EXPECT_EQ(change_reservation(first, "UNREGISTER current_key: 1"), ErrorCode::kOk);
  EXPECT_THAT(take_entries(), IsEmpty());
  EXPECT_EQ(change_reservation(first, "REGISTER other_key: 1"), ErrorCode::kOk);
  EXPECT_EQ(change_reservation(first, "CLEAR current_key: 1"), ErrorCode::kOk);
  EXPECT_THAT(take_entries(), ElementsAre("client:a preempt_reservation a preempts b"));
}

}  // namespace
}  // namespace twinblock::manager
