#include "target/last_owner.h"

#include <gtest/gtest.h>

#include "protocol/drive_checksum.h"
#include "target/drive_records.h"
#include "target/record_reader.h"

namespace twinblock::test {
namespace {

constexpr uint64_t kEarlierIncarnation = 1;
constexpr uint64_t kLastIncarnation = 2;
constexpr uint32_t kLastHostId = 10;
constexpr uint32_t kOtherHostId = 11;
constexpr const char* kDriveUuid = "drive";

struct LastOwnerTest : testing::Test {
  LastOwnerTest() {
    pb::IncarnationHistory history;
    history.add_starts()->set_incarnation(kEarlierIncarnation);
    history.add_starts()->set_incarnation(kLastIncarnation);
    history.mutable_host()->set_value(kLastHostId);
    records[kHistoryKey] = history.SerializeAsString();
  }

  void add_replica(uint32_t group_id, const std::string& target_name, uint64_t incarnation) {
    StoredReplica stored;
    stored.report.set_group_id(group_id);
    pb::Replica& replica = *stored.report.mutable_active_record()->add_replicas();
    replica.set_drive_uuid(kDriveUuid);
    replica.set_target_name(target_name);
    replica.set_incarnation(incarnation);
    records[make_replica_key(GroupId{group_id})] = encode_replica(stored, {});
  }

  std::map<std::string, std::string> records;
};

TEST_F(LastOwnerTest, RecordOfTheLastIncarnationDecidesOnAnyHost) {
  add_replica(1, "earlier", kEarlierIncarnation);
  add_replica(2, "last", kLastIncarnation);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "last", kOtherHostId), LastOwner::kThisTarget);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "earlier", kLastHostId), LastOwner::kOtherTarget);
}

TEST_F(LastOwnerTest, EarlierRecordAlsoNeedsTheHostId) {
  add_replica(1, "earlier", kEarlierIncarnation);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "earlier", kLastHostId), LastOwner::kUnrecorded);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "earlier", kOtherHostId), LastOwner::kOtherTarget);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "other", kLastHostId), LastOwner::kOtherTarget);
}

TEST_F(LastOwnerTest, TargetListExcludesOtherTargetsOfTheHost) {
  pb::TargetList list;
  pb::ListedTarget& target = *list.add_targets();
  target.set_name("listed");
  target.add_drive_checksums(compute_drive_checksum(kDriveUuid));
  records[std::string(kTargetListKey)] = encode_target_list(list, {});
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "listed", kLastHostId), LastOwner::kUnrecorded);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "other", kLastHostId), LastOwner::kOtherTarget);
}

TEST_F(LastOwnerTest, UnassignedDriveNeedsAHistoryWithTheHostId) {
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "any", kLastHostId), LastOwner::kUnrecorded);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "any", kOtherHostId), LastOwner::kOtherTarget);
  records.erase(kHistoryKey);
  EXPECT_EQ(identify_last_owner(records, kDriveUuid, "any", kLastHostId), LastOwner::kOtherTarget);
}

}  // namespace
}  // namespace twinblock::test
