// The drive images in tests/fixtures/drives, which the store of each release has written.
#pragma once

#include "unit/store/store_harness.h"

namespace twinblock {

// The last release that writes one copy of the log and of the checkpoint, and no watermark.
constexpr std::string_view kSingleCopyRelease = "7ba0b0d";

// Stops the store, and replaces its disk.
void load_image(StoreHarness& harness, std::string_view release, std::string_view name);

}  // namespace twinblock
