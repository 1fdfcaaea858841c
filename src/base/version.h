#pragma once

namespace twinblock {

// The release of this build.
const char* get_version();

// Follows the name of a process that cannot run in one cluster with this release.
constexpr const char* kUnsupportedReleaseText =
    "runs a release before 1.1.0; upgrade the cluster to 1.1.0 first, or stop all processes of that release "
    "and upgrade them";

}  // namespace twinblock
