#include "protocol/volume_id_set.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "protocol/target_control.pb.h"

namespace twinblock {
namespace {

using Records = std::map<std::string, std::string>;

void apply_change(const VolumeIdSet::RecordChange& change, Records& records) {
  records.erase(change.first);
  if (change.second) records[change.first] = *change.second;
}

VolumeIdSet load_set(const Records& records) {
  VolumeIdSet ids;
  EXPECT_TRUE(ids.load_records(records).is_ok());
  return ids;
}

TEST(VolumeIdSetTest, SizeDependsOnlyOnTheRemainingVolumes) {
  VolumeIdSet ids;
  Records records;
  for (uint64_t id = 1; id <= 1'000'000; ++id) {
    if (id % 100'000 != 0) ids.add_id(VolumeId{id});
  }
  for (const auto& change : ids.take_changes()) apply_change(change, records);
  pb::VolumeIdRanges ranges;
  load_set(records).encode_ranges(ranges);
  EXPECT_EQ(records.size(), 10);
  EXPECT_EQ(ranges.gaps_and_lengths_size(), 20);
}

TEST(VolumeIdSetTest, NoPrefixOfTheChangesLosesOrInventsAnId) {
  constexpr uint64_t kFirstId = 960;  // The ids span two records.
  constexpr uint64_t kIdCount = 128;
  Random random(1);
  VolumeIdSet ids;
  Records records;
  for (std::set<uint64_t> expected_ids; expected_ids.size() < kIdCount;) {
    const uint64_t added_id = kFirstId + random.draw_below(kIdCount);
    ids.add_id(VolumeId{added_id});
    for (const auto& change : ids.take_changes()) {
      apply_change(change, records);
      const VolumeIdSet loaded_ids = load_set(records);
      for (uint64_t id = kFirstId - 1; id <= kFirstId + kIdCount; ++id)
        ASSERT_TRUE(id == added_id || loaded_ids.contains(VolumeId{id}) == expected_ids.contains(id)) << id;
    }
    ASSERT_TRUE(load_set(records).contains(VolumeId{added_id}));
    expected_ids.insert(added_id);
  }
}

TEST(VolumeIdSetTest, AssignmentRewritesOnlyTheRecordsThatDiffer) {
  VolumeIdSet ids;
  Records records;
  for (const uint64_t id : {1, 2, 3, 5000}) ids.add_id(VolumeId{id});
  for (const auto& change : ids.take_changes()) apply_change(change, records);
  VolumeIdSet other_ids = ids;
  other_ids.remove_id(VolumeId{2});
  ids.assign_ids(other_ids);
  const auto changes = ids.take_changes();
  ASSERT_EQ(changes.size(), 1);
  apply_change(changes[0], records);
  for (const uint64_t id : {1, 2, 3, 5000}) EXPECT_EQ(load_set(records).contains(VolumeId{id}), id != 2);
}

}  // namespace
}  // namespace twinblock
