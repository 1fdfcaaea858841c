#pragma once

#include "base/status.h"
#include "io/network.h"
#include "protocol/control.pb.h"

namespace twinblock::manager {

// Both fail with kPermissionDenied. The ownership of attachments is checked where they are looked up.
Status authorize_admin_request(const PeerIdentity& peer, const pb::AdminRequest& request);
Status authorize_message(const PeerIdentity& peer, const pb::ControlMessage& message);

}  // namespace twinblock::manager
