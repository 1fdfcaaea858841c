#include "manager/volumes/reservation.h"

#include "unit/manager/manager_fixture.h"

namespace twinblock::manager {
namespace {

// Nodes a and b are registered with the keys 1 and 2. Node c is not.
class ReservationTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"a", "b", "c"}) {
      pb::AttachmentRecord& attachment = *state.add_attachments();
      attachment.set_node_name(name);
      attachment.set_mode(pb::ATTACHMENT_MODE_SHARED);
      update_access(state.reservation(), attachment);
    }
    ASSERT_EQ(apply("a", "REGISTER", "other_key: 1"), ErrorCode::kOk);
    ASSERT_EQ(apply("b", "REGISTER", "other_key: 2"), ErrorCode::kOk);
  }

  ErrorCode apply(const std::string& node, const std::string& action, const std::string& fields) {
    const std::string previous_state = state.DebugString();
    const auto request = parse_message<pb::ReservationRequest>(
        fmt::format("action: RESERVATION_ACTION_{} {}", action, fields));
    const Status status = apply_reservation_request(node, request, state);
    if (!status.is_ok()) EXPECT_EQ(state.DebugString(), previous_state);
    return status.get_code();
  }
  // The access of a, b and c, such as "rw r- r-".
  std::string describe_access() const {
    std::string text;
    for (const pb::AttachmentRecord& attachment : state.attachments()) {
      text += fmt::format(" {}{}", attachment.can_read() ? 'r' : '-', attachment.can_write() ? 'w' : '-');
    }
    return text.substr(1);
  }

  pb::VolumeState state;
};

TEST_F(ReservationTest, EachTypeGrantsSpecifiedAccess) {
  const char* expected_access[] = {"rw r- r-", "rw -- --", "rw rw r-", "rw rw --", "rw rw r-", "rw rw --"};
  for (int type = 1; type <= 6; ++type) {
    const std::string fields = fmt::format("current_key: 1 type: {}", type);
    EXPECT_EQ(apply("a", "ACQUIRE", fields), ErrorCode::kOk);
    EXPECT_EQ(apply("a", "ACQUIRE", fields), ErrorCode::kOk);
    EXPECT_EQ(describe_access(), expected_access[type - 1]);
    EXPECT_EQ(apply("b", "ACQUIRE", fmt::format("current_key: 2 type: {}", type)),
              type >= 5 ? ErrorCode::kOk : ErrorCode::kReservationConflict);
    EXPECT_EQ(apply("a", "RELEASE", fields), ErrorCode::kOk);
    EXPECT_EQ(describe_access(), "rw rw rw");
    EXPECT_EQ(state.attachments(2).access_generation(), type);
  }
  EXPECT_EQ(state.reservation().generation(), 2);
}

TEST_F(ReservationTest, KeysAndFieldsAreChecked) {
  EXPECT_EQ(apply("a", "REGISTER", "other_key: 9"), ErrorCode::kReservationConflict);
  EXPECT_EQ(apply("a", "UNREGISTER", "current_key: 9"), ErrorCode::kReservationConflict);
  EXPECT_EQ(apply("c", "ACQUIRE", "type: 1"), ErrorCode::kReservationConflict);
  EXPECT_EQ(apply("c", "CLEAR", ""), ErrorCode::kReservationConflict);
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 1 type: 7"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(apply("a", "ACQUIRE", "ignore_current_key: true type: 1"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(apply("a", "REPLACE", "ignore_current_key: true other_key: 9"), ErrorCode::kOk);
  EXPECT_EQ(apply("c", "REPLACE", "ignore_current_key: true other_key: 3"), ErrorCode::kOk);
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 9 type: 1"), ErrorCode::kOk);
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 9 type: 2"), ErrorCode::kReservationConflict);
  EXPECT_EQ(apply("a", "RELEASE", "current_key: 9 type: 2"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(apply("b", "RELEASE", "current_key: 2 type: 1"), ErrorCode::kOk);
  EXPECT_EQ(apply("b", "PREEMPT", "current_key: 2 type: 1 other_key: 0"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(describe_access(), "rw r- r-");
}

TEST_F(ReservationTest, PreemptingAnUnknownKeyConflictsOnlyWithAnAllRegistrantsType) {
  const std::string fields = "current_key: 2 type: 2 other_key: 77";
  EXPECT_EQ(apply("b", "PREEMPT", fields), ErrorCode::kOk);
  EXPECT_EQ(describe_access(), "rw rw rw");
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 1 type: 1"), ErrorCode::kOk);
  EXPECT_EQ(apply("b", "PREEMPT", fields), ErrorCode::kOk);
  EXPECT_EQ(describe_access(), "rw r- r-");
  EXPECT_EQ(apply("a", "PREEMPT", "current_key: 1 other_key: 1 type: 5"), ErrorCode::kOk);
  EXPECT_EQ(apply("b", "PREEMPT", fields), ErrorCode::kReservationConflict);
  EXPECT_EQ(state.reservation().registrants_size(), 2);
}

TEST_F(ReservationTest, PreemptingHolderTransfersReservation) {
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 1 type: 1"), ErrorCode::kOk);
  EXPECT_EQ(apply("b", "PREEMPT", "current_key: 2 other_key: 1 type: 2"), ErrorCode::kOk);
  EXPECT_EQ(describe_access(), "-- rw --");
  EXPECT_EQ(state.reservation().registrants_size(), 1);
  EXPECT_EQ(state.attachments(0).access_generation(), 1);
  EXPECT_EQ(apply("b", "PREEMPT", "current_key: 2 other_key: 2 type: 1"), ErrorCode::kOk);
  EXPECT_EQ(describe_access(), "r- rw r-");
}

TEST_F(ReservationTest, PreemptingRegistrantKeepsReservation) {
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 1 type: 3"), ErrorCode::kOk);
  EXPECT_EQ(apply("a", "PREEMPT", "current_key: 1 other_key: 2 type: 2"), ErrorCode::kOk);
  EXPECT_EQ(state.reservation().type(), 3);
  EXPECT_EQ(describe_access(), "rw r- r-");
}

TEST_F(ReservationTest, AbortInvalidatesWritesEvenWithoutReservation) {
  EXPECT_EQ(apply("a", "PREEMPT_AND_ABORT", "current_key: 1 other_key: 2 type: 1"), ErrorCode::kOk);
  EXPECT_EQ(describe_access(), "rw rw rw");
  EXPECT_EQ(state.attachments(1).access_generation(), 1);
  EXPECT_EQ(state.attachments(2).access_generation(), 0);
}

TEST_F(ReservationTest, AllRegistrantsReservationEndsWithLastRegistrant) {
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 1 type: 6"), ErrorCode::kOk);
  EXPECT_EQ(apply("a", "UNREGISTER", "current_key: 1"), ErrorCode::kOk);
  EXPECT_EQ(apply("c", "REGISTER", "other_key: 3"), ErrorCode::kOk);
  EXPECT_EQ(describe_access(), "-- rw rw");
  EXPECT_EQ(apply("c", "PREEMPT", "current_key: 3 other_key: 0 type: 5"), ErrorCode::kOk);
  EXPECT_EQ(describe_access(), "r- r- rw");
  EXPECT_EQ(apply("c", "UNREGISTER", "current_key: 3"), ErrorCode::kOk);
  EXPECT_EQ(state.reservation().type(), pb::RESERVATION_TYPE_NONE);
}

TEST_F(ReservationTest, ClearRemovesEverything) {
  EXPECT_EQ(apply("a", "ACQUIRE", "current_key: 1 type: 2"), ErrorCode::kOk);
  EXPECT_EQ(apply("b", "CLEAR", "current_key: 2"), ErrorCode::kOk);
  EXPECT_EQ(state.reservation().DebugString(), "generation: 3\n");
  EXPECT_EQ(describe_access(), "rw rw rw");
}

}  // namespace
}  // namespace twinblock::manager
