// F3: a daemon that has lost its state, in a cluster whose metadata recovery has lost the manager's record of
// it, cannot know which export names the clients of its predecessors still hold. That looks like the first
// start at a new socket, so renaming every export would break too much. Instead, a name that an earlier
// export could have had admits only the clients that cannot be those of an earlier daemon.
#pragma once

#include "frontend/daemon/daemon_platform.h"
#include "frontend/resend/peer_process.h"

namespace twinblock {

// The restriction of NbdNames::kAnyName: a client that precedes this process is unknown.
pb::NbdNameRestriction make_unknown_client_restriction(const DaemonPlatform& platform);
bool may_be_unknown_client(const DaemonPlatform& platform, const pb::NbdNameRestriction& restriction,
                           const std::optional<PeerProcess>& peer);

}  // namespace twinblock
