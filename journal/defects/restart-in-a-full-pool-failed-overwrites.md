# A restart of a target failed overwrites in a full pool

**Found by** a tester, which is a model, on real processes.

**Symptom.** During `cluster restart`, up to a quarter of the overwrites got "no space". A crash with a prompt restart did the same.

**Cause.** Each group gets a replacement at once, on which every overwrite is a new block. Its refusal failed the write, although the original was back a second later.

**Fix.** A write whose reservation a replacement refuses waits, until 8 s after its node has first seen a replacement in that group, and at most until shortly before its timeout.

| Option | Result |
|---|---|
| Each write waits for its whole timeout | Rejected on paper. If the target stays dead, such writes would fill the node's queues for good. |
| A planned stop is refused, or adds no full replacement | Rejected on paper. The first prevents upgrades, and the second stalls the writes that fit. |
| Admission keeps one target's capacity free | Rejected. It fails valid writes with no fault, and half of a pool of two targets. |

**Cost.** If the target stays absent, writes that do not fit stall once for up to 8 s, and large requests can wait behind them.

**What remains.** A longer absence, such as the start of a drive of several TB, and shared partial writes, which hold a lock. For a dead target [no fix exists](../decisions/space.md#a-returned-original-that-stayed-degraded): two copies do not fit.

**Tests.** `FullReplacementTest`, which fails without the wait.
