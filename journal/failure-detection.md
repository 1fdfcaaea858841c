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

The design lets a cold start wait a minute for all replicas before it replaces any. That would stall a group for a
minute whenever one target does not come back. The wait is split instead: the group serves after 2 s, with a
`syncing` replacement as G1 requires, and only the full copy waits, for 30 s. An original that returns in that time
catches up in place of the replacement.

## Keeping the replacement

When the original returns, dropping the replacement at once would save a third write. But the replacement and the
survivor are the only holders of the writes acknowledged while degraded, so it stays until the original is `in_sync`.
