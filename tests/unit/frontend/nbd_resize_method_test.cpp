#include <gtest/gtest.h>

#include "frontend/nbd/nbd_device.h"

namespace twinblock {
namespace {

TEST(NbdResizeMethodTest, OnlyATestedKernelResizesAnAttachedDeviceUnlessThatIsForced) {
  using enum NbdResizeMethod;
  EXPECT_EQ(select_nbd_resize_method("6.1.0-42-amd64", false), kDirect);
  EXPECT_EQ(select_nbd_resize_method("6.12.57+deb12-amd64", false), kWithEmptyQueue);
  for (const char* release : {"", "5.14.0-570.el9.x86_64", "6.10.1", "6.13.0", "6.120.0", "7.2.0"}) {
    EXPECT_EQ(select_nbd_resize_method(release, false), kAtNextAttach) << release;
    EXPECT_EQ(select_nbd_resize_method(release, true), kWithEmptyQueue) << release;
  }
}

}  // namespace
}  // namespace twinblock
