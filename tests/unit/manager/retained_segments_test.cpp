#include <gmock/gmock.h>

#include "manager/metadata/forked_volumes.h"

namespace twinblock::manager {
namespace {

using testing::HasSubstr;

TEST(RetainedSegmentsTest, NeedFeatureLevel3AndFitInARecord) {
  EXPECT_TRUE(check_retained_segment_count(0, FeatureLevel::kLevel2).is_ok());
  EXPECT_THAT(check_retained_segment_count(1, FeatureLevel::kLevel2).get_message(),
              HasSubstr("feature level 3"));
  EXPECT_TRUE(check_retained_segment_count(256, FeatureLevel::kLevel3).is_ok());
  EXPECT_THAT(check_retained_segment_count(257, FeatureLevel::kLevel3).get_message(),
              HasSubstr("limit is 256"));
}

}  // namespace
}  // namespace twinblock::manager
