# An acceptance skipped an acknowledged write that it had

**Found by** a tester, which is a model, on real processes.

**Symptom.** A write reached one mirror, which crashed. Its resend was acknowledged, and the writer detached. After the loss of both members,
`--accept-unproven-blocks` selected the content before that write, although the returned mirror had it.

**Cause.** The members reported their received writes only when the mirror left. A write that was missing then counted as dropped by any later fence.

**Fix.** Each `in_sync` member reports again after the repair of a fence that leaves no writer from an earlier epoch. Only then does the record list the volume as
completely reported, and only then is a missing write taken as dropped. A set that may have overflowed, a restart of all replicas and a rejoin each leave it unknown.

**Rejected.** A second report at any fence: the fence of one shared writer does not stop the resend of another.

**Not covered.** A write that a member got only by a repair is in no report. It was never acknowledged, but a read may have returned it. The last 128 such writes are known.

**Cost.** One report per fence in a group that lacks a copy. Where the evidence is unknown, an acceptance now selects the highest version, which may be a fenced write.
A salvage whose destination runs release 1.2.0 keeps the old rule.

**Test.** `HalfWriteTest` in `tests/unit/client/half_write_recovery_test.cpp`.
