#pragma once

namespace twinblock {

// The release of this build.
const char* get_version();

// The only release that does not report its version to peers.
constexpr const char* kUnreportedVersion = "1.0.0";

}  // namespace twinblock
