#pragma once

#include "sim/hold_audit.h"
#include "sim/resume_audit.h"
#include "sim/write_audit.h"

namespace twinblock::sim {

// Decodes the traffic of the cluster, without changing it. It fires the fault triggers, prints the messages
// at trace level, feeds the write audit, and checks that no block data reaches a manager (G7).
class WireMonitor {
 public:
  WireMonitor(RunContext& context, WriteAudit& audit);
  ~WireMonitor();

 private:
  void observe_bytes(const Process& source, const Process& destination, ByteSpan bytes,
                     bool is_from_initiator);
  void observe_control_message(const Process& destination, const pb::ControlMessage& message);
  void observe_request(const Process& destination, const DataRequest& request);

  RunContext& context_;
  WriteAudit& audit_;
  std::set<const Process*> handover_successors_;  // The messages of other targets are not parsed.
  ResumeAudit resume_audit_{context_};
  HoldAudit hold_audit_{context_};
};

}  // namespace twinblock::sim
