// One term of leadership. Work proceeds in rounds:
//
//   reconcile what events have woken -> commit the changed records -> send the messages of the round
//
// Events that arrive during a commit form the next round, so the batches grow with the load.
#pragma once

#include <memory>

#include "manager/metadata/metadata_codec.h"
#include "manager/term_handler.h"

namespace twinblock::manager {

struct TermContext {
  Environment& environment;
  const ManagerOptions& options;
  ChecksummedStore& store;
  SessionTable& sessions;
  Duration startup_timeout;  // How long targets need to register with a new leader.
};

// `state` is the result of load_state().
std::unique_ptr<TermHandler> create_leader(const TermContext& context, std::unique_ptr<ClusterState> state);

}  // namespace twinblock::manager
