#include <gtest/gtest.h>

#include "target/drive_witness.h"

namespace twinblock {
namespace {

TEST(HardwareIdTest, FirstBackingValueIsAdoptedAndALaterOneIsAChange) {
  pb::HardwareId id;
  id.set_value(1);  // As release 1.2.0 stores it for an encrypted drive.
  update_hardware_id(id, 1, 7, 100);
  update_hardware_id(id, 1, 7, 200);
  EXPECT_EQ(id.change_commit_sequence(), 0);
  update_hardware_id(id, 1, 8, 300);
  update_hardware_id(id, 1, 8, 400);
  EXPECT_EQ(id.change_commit_sequence(), 300);
}

}  // namespace
}  // namespace twinblock
