// What each stage of the request pipeline needs to know about an opcode.
#pragma once

#include "target/data/admitted_request.h"

namespace twinblock {

enum class PayloadKind : uint8_t { kNone, kRuns, kRunsAndData };
enum class LockUse : uint8_t { kNone, kBlockLock };
// What an attachment needs. One that has lost its access still cleans up after itself.
enum class Access : uint8_t { kNone, kRead, kWrite };
// Who may send it without an attachment.
enum class AgentUse : uint8_t { kNone, kRepair, kRepairOrVerification };
// T8. The steps under a block lock do not wait, because other nodes wait for them. Agents pace themselves.
enum class Queuing : uint8_t { kNever, kIfForegroundDataRead, kAlways };

struct OpcodeEntry {
  Opcode opcode;
  PayloadKind payload_kind;
  LockUse lock_use;
  Access access;
  AgentUse agent_use;
  Queuing queuing;
  // Replies, or starts the task that will.
  void (*execute)(AdmittedRequest& request, RequestPayload payload);
};

// Precondition: `opcode` is from kProbe to kLastOpcode.
const OpcodeEntry& get_opcode_entry(Opcode opcode);

}  // namespace twinblock
