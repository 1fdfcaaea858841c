# Failure detection

## Problem

The goals are a stall of 0.1 s for a killed target and 1.2 s for a frozen one. Every false eviction costs a copy,
and copies add load, which causes more false evictions.

## Choice

A closed connection fails over at once: the first run on real processes stalled for 14 ms. Silence takes 1 s,
measured on a clock that advances at most 200 ms per tick of the manager, so the manager's own pause or clock step
makes nobody look silent. A phi-accrual detector was considered and not built: with a floor of 1 s it can only
lengthen the timeout for one target that is often late, and the false evictions that we saw were all cluster-wide.

## What went wrong

Each row has a regression test in `tests/unit/manager/failover_test.cpp`.

| First version | Failure | Found by | Now |
|---|---|---|---|
| After a cut of the manager, a grace period began only when a target returned on its old session. | After 12 s the targets had given up their sessions. The first to reconnect evicted the others: epochs 1 to 4. | `test_partitions.py`, and the unit test at 40 s | The period also begins with a registration or a long pause, lasts up to 6 s, and covers resets. |
| A reachable drive was trusted to confirm an install. | A drive on a full file system could not store the record. Its group stopped for good while the health said `ok`. | The simulator | 5 s without any confirmation excludes the drive. A change that takes 2 s makes the group degraded. |
| Any shard's report of an old lock fenced its holder. | A former replica came back from a 12 s cut and got a healthy node fenced. | A run on 10 machines | Only a shard that runs a replica of the volume, and has been back for 5 s, counts. |
| Two nodes' reports excluded a target. | Nodes that returned from a cut delivered old reports and evicted three healthy targets. | The same run | A node is ignored for 10 s after its own silence. Also requiring a report to persist for 0.9 s was tried and withdrawn: it raised the stall from 1.5 to 2.5 s, and a first report already means 1.25 s without an answer. |
| The same, at full size on an overloaded machine. | Starved clients reported 142 of 160 targets. There were 931 exclusions and 249 silences, 246 of which ended by themselves, and no convergence in 5 minutes. | The scale test | See below. |

A cap of one exclusion per 8 targets was the first answer to the reports. It was wrong: it limits the size of a
storm but lets it run for ever. Reports now exclude only outliers, so widespread reports exclude nobody. The silence
timeout likewise stretches only when over a seventh of the targets are late, which leaves a dead rack (a tenth)
at 1 s. The price is that a target that freezes within 10 s of such an episode stalls its groups for up to 6 s.

## Cold start

R6 lets a cold start wait a minute for all replicas before it replaces any. The first version waited 2 s, because a
minute fails the IO of a group whenever one of its targets does not come back. But servers take different times to boot,
so after a power loss nearly every group would be replaced and then moved back. The two cases are now told apart. If
fewer than half of the targets stayed up during the last minute, the group waits 60 s. Otherwise it serves after 2 s,
with a `syncing` replacement as G1 requires, and only the full copy waits, for 30 s. Restart times are not stored, so a
leader that takes over during the wait falls back to the 2 s.

## The stall at the deployment's load (B9)

A traced run at half of B4's size (600 nodes, 4 targets of 2 shards, 100,000 writes/s), in ms after the fault:

| | Killed | Frozen |
|---|---|---|
| The manager notices | 22; the kernel frees the process's memory before it closes its sockets | 968 |
| Epochs installed and committed | 24 to 29 | 969 to 974 |
| Replicas serve | 40 to 44 | 987 to 993 |
| Nodes have the epoch | 40 to 82 | 988 to 1,120 |
| Longest stall, with the backlog | 186 | 1,409 |

The full size needs 30 cores, and its traces come from an overloaded machine. They showed three more terms:

| Term | Before | Change |
|---|---|---|
| The sockets of the dead target's shards closed at different times | Proposals from 73 to 164 ms | One closed shard fails the whole target over: all proposals in one round |
| About 480 handshakes with shards that a node had not used. Each of their records waited for one iteration of a loop with a backlog. | The last ended after 2.7 s | Handshakes get as much time per iteration as all other work: 0.96 s. Nodes now connect in advance to all shards of their targets, which adds an eighth to the connections in B4. |
| The frozen target resumed and rejoined, and every node shook hands with it again | A second stall, of 1.0 s at half size | Its connections stay open for 10 s, and are reused if it has answered |

These were not timed one by one. Together with the cheaper write path and preallocated drives, on an idle machine, three
alternating runs gave:

| Commit | Killed | Frozen |
|---|---|---|
| `8dad99e` | 663 ms (476 to 9,882) | 1.97 s (1.61 to 2.12) |
| `a4e4dc0` | 229 ms (147 to 257) | 1.42 s (1.32 to 1.61) |

What remains of the frozen case is the second of silence and the backlog that it builds.

## Failing within the timeout

IO expired at 10 s, and its timer fired up to 58 ms late under load, although G5 says within 10 s. It now expires at
97.5% of the timeout.

## Keeping the replacement

When the original returns, dropping the replacement at once would save a third write. But the replacement and the
survivor are the only holders of the writes acknowledged while degraded, so it stays until the original is `in_sync`.
