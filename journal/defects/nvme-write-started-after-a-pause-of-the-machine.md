# An NVMe write started after its controller had expired in a pause of the daemon's machine

**Found by** a tester, which is a model, in a QEMU guest.

**Symptom.** The daemon's virtual machine was stopped for 14 s with a remote host's write unread. Another node waited for the controller's expiry, and overwrote the block.
When the machine continued, the old write replaced that.

**Cause.** The expiry used only the daemon's monotonic clock, which stops with the machine.

**Fix.** A target puts its clock into the replies to tokens, locks and probes. The daemon keeps an upper bound on each target's lead, so a reply beyond it proves a hidden pause.
Such pauses count towards the expiry of a remote host's controller, which F4 checks after a write's order is fixed.

| The newer write is from | The check follows a target's reply because |
|---|---|
| Another node | The old write needs a token or a lock to order after it. That write has revoked any range lock. |
| Another client of the same export | After each change of the writing client, the write waits for a probe. |

Each Keep Alive probes one group, which bounds the allowance for drift. A planned restart passes the bounds on.

**Rejected.** A deadline in each write, which the target enforces. It needs the same bounds, and a target without one would accept the write on one replica. A target's report of
silence cannot tell a pause from a cut. The manager's clock would put a manager into the path of each write.

**Wrong guess.** That only the resumed process matters. An idle node sees yesterday's pause at its next probe, which would have ended a controller that had just connected. So a
controller counts pauses only from its first probe of all groups.

**What remains.** No target that answers has a clock that the daemon knew before the pause and that ran during it. That takes a pause of all those machines, or the reboot or
replacement of all replicas of the group during the pause. A [reference clock](pause-with-the-targets-was-hidden.md) has since covered that.

**Cost.** A probe for each Keep Alive of a remote host. If a remote host and another client write through one export in turn, each write of the host takes a probe and about 1 ms more.
A target whose clock jumps ahead makes remote hosts reconnect.

**Tests.** `tests/guest/test_paused_machine.py` was the expected failure. `tests/cluster/frontend/test_hidden_pause.py` stops the clocks with libfaketime, and its three tests of
an expired controller failed before the fix. `HiddenPauseMeterTest` covers drift, reboots and the planned restart.
