#include "target/data/opcode_table.h"

#include <algorithm>

#include "target/data/request_handlers.h"

namespace twinblock {
namespace {

// clang-format off
constexpr OpcodeEntry kOpcodeTable[] = {
  {Opcode::kProbe,         PayloadKind::kNone,        LockUse::kNone,      Access::kNone,  AgentUse::kRepairOrVerification, Queuing::kNever,                execute_probe},
  {Opcode::kToken,         PayloadKind::kNone,        LockUse::kNone,      Access::kWrite, AgentUse::kNone,                 Queuing::kNever,                execute_token_request},
  {Opcode::kRead,          PayloadKind::kNone,        LockUse::kNone,      Access::kRead,  AgentUse::kRepairOrVerification, Queuing::kIfForegroundDataRead, execute_read},
  {Opcode::kWrite,         PayloadKind::kRunsAndData, LockUse::kNone,      Access::kWrite, AgentUse::kNone,                 Queuing::kAlways,               execute_write},
  {Opcode::kLockedWrite,   PayloadKind::kRunsAndData, LockUse::kBlockLock, Access::kWrite, AgentUse::kNone,                 Queuing::kNever,                execute_locked_write},
  {Opcode::kRepairWrite,   PayloadKind::kRunsAndData, LockUse::kNone,      Access::kWrite, AgentUse::kRepair,               Queuing::kNever,                execute_repair_write},
  {Opcode::kSettle,        PayloadKind::kRuns,        LockUse::kNone,      Access::kNone,  AgentUse::kRepair,               Queuing::kNever,                execute_settle},
  {Opcode::kLock,          PayloadKind::kNone,        LockUse::kBlockLock, Access::kWrite, AgentUse::kNone,                 Queuing::kNever,                execute_lock},
  {Opcode::kUnlock,        PayloadKind::kNone,        LockUse::kBlockLock, Access::kNone,  AgentUse::kNone,                 Queuing::kNever,                execute_unlock},
  {Opcode::kDigest,        PayloadKind::kNone,        LockUse::kNone,      Access::kRead,  AgentUse::kRepairOrVerification, Queuing::kNever,                execute_digest},
  {Opcode::kRepairingRead, PayloadKind::kNone,        LockUse::kNone,      Access::kRead,  AgentUse::kNone,                 Queuing::kNever,                execute_repairing_read},
  {Opcode::kReserveSpace,  PayloadKind::kRuns,        LockUse::kNone,      Access::kWrite, AgentUse::kNone,                 Queuing::kNever,                execute_reserve_space},
  {Opcode::kReleaseSpace,  PayloadKind::kRuns,        LockUse::kNone,      Access::kNone,  AgentUse::kNone,                 Queuing::kNever,                execute_release_space},
};
// clang-format on
static_assert(std::size(kOpcodeTable) == to_integer(kLastOpcode) &&
              std::ranges::is_sorted(kOpcodeTable, {}, &OpcodeEntry::opcode));

}  // namespace

const OpcodeEntry& get_opcode_entry(Opcode opcode) {
  TWINBLOCK_CHECK(opcode >= Opcode::kProbe && opcode <= kLastOpcode);
  return kOpcodeTable[to_integer(opcode) - 1];
}

}  // namespace twinblock
