# Slow targets and partial partitions

## Problem

Release 1.0.0 judged a target by its heartbeats and its own commit latency. A delayed or lossy link, a stuttering process and slow
reads went unnoticed for 44 to 150 s, at as little as 7% of the throughput. A slow drive was drained, which kept it in the write path
and read the copy from it.

## What is measured

| Option | Verdict |
|---|---|
| Each node sends latency histograms | Not built: 10,000 messages per second in a healthy cluster of full size. |
| The reply's queue-delay field | Not used: it cannot show a slow link, nor the time in the socket of a stopped process. |
| Targets probe each other all the time | Not built: constant traffic, and it misses a path that only nodes use. |
| Each reply is compared with the first reply of its step; probes start on suspicion | Chosen. A node's own pause cancels out. It costs one clock read and three additions per reply, which has not been timed. |

The probes confirm the word of a single node, tell a shard from a drive, and end the probation of a drive that no node uses any more.

## Results

Five targets, three nodes, about 600 writes/s. The fault starts at second 3.

| Fault | Writes in seconds 3 to 7 |
|---|---|
| 20 ms of link delay | 220, 209, 517, 647, 604 |
| Stopped for 400 of every 500 ms | 140, 141, 135, 425, 645 |
| Commits of 2 s | 11, 0, 174, 531, 560 |
| Reads of 100 ms | 305, 473, 515, 478, 577 |

These precede the stricter rules below. With those, the cluster tests evict after 3.1 to 3.8 s. A stuttering target with one node once
took 5.3 s, so the windows between the first report and the first probe result now count.

## False evictions

The hardest case was a cluster with 20 ms drives and 2% loss everywhere, three nodes and one group, for 15 s.

| Version | Runs with an eviction |
|---|---|
| First | The first seed. The exemption for load hid the equally slow mirror from the comparison. |
| Busy windows count in the comparison; token rounds, which sampled only the non-owner, do not count | 17 of 60 |
| Without a probe's confirmation, any report about another target counts against the eviction | 2 of 60 |
| The outlier factor is 5, not 3 | 5 of 300 |
| Without two confirmations, 7 consecutive windows | 0 of 300 |

On six real targets and a machine with a load average near 90, 20 s each of saturation, hot blocks and open-loop load evicted nothing.

Passive measurements cannot tell a saturated drive from a slow one at equal throughput: both always have a commit in flight, and larger
batches. The rules therefore spare any drive whose traffic would also saturate a peer. Where all drives commit constantly, a slow one is
left to the old rule of 30 s. A gray shard that carries heavy traffic, and more than all others, is spared too.

## A failure after the eviction

A is evicted, C is copying, and B dies. A's unsettled versions may have been acknowledged or dropped, so C copies those blocks first.

| Option | Verdict |
|---|---|
| A merge epoch with A as `in_sync` | Rejected on review: A has stayed up, so it would count as proven and serve alone if C died during the merge. |
| An ordinary salvage, started automatically | Rejected: it marks blocks as lost that a rebooting B still has, and switches off the clients' rollback check. |
| A salvage that stops at the first block that it cannot prove | Chosen. R5 decides each block, so a wrong handover costs only availability. |

The simulator had never interrupted a salvage, and two of the first 800 targeted seeds failed to heal. In one, a metadata recovery
forgot until when A was complete; the salvage record now supplies that. In the other, A was destroyed during the salvage and B returned
intact; B now completes it. The oracle took both sources for full copies, and now allows a wait if one of them is lost.

A review found three gaps in these checks. B only ever crashed, so no seed let it answer reads in its old epoch after the salvage; it is now
also paused or cut off. The oracle allowed the wait even if B was intact and had a witness. And `r9_handover` was listed as a rule that no
fault needs, although the third seed fails to heal without it.

Half a million seeds then showed three ways in which a repeated salvage could not prove what the first had. None returned wrong data.

| Cause | Fix |
|---|---|
| B counted as complete only through the epoch before its first salvage. | Each automatic salvage epoch extends that. |
| A version that the first attempt had copied to A looked like a dropped or resent write. | What a source has applied since it joined is proven. |
| A restarted, and the settles that its log had dropped at the end of a zone were gone. | The handover starts a checkpoint. Waiting for it, on a slow drive, would prolong the time without any protection. |

In a later seed B had joined the salvage when A was erased, and the salvage waited for A. B now continues alone. The removed sources rejoin
only if B cannot prove a block, because their unsettled versions can make other blocks unprovable.

Three seeds corrupted the only current copy of a block on A or C, while B was erased or had no witness. R9 waits there, and the oracle now
allows that. Two alternatives were not built: taking data from an unproven B, and passing on the damaged version as R8 does. The second would
serve the other blocks at once, but a salvage has no rollback of torn blocks (R7) yet.

If B dies before the handover, or a write that reached only A is never resent, the group still waits.

## Partial partitions

- Only a `syncing` replica left when two mirrors could not reach each other. Now an `in_sync` one does too.
- The copies differed for seconds after the link returned. By the code, the agent's connect timeout had doubled to 20 s, in which TCP
  resends its SYN after 1, 3, 7 and 15 s. Agents now start a new attempt every 5 s. This was not confirmed with a packet trace.
- Reports about two of six targets counted as overload. A storm keeps reaching further targets and a cut does not, so up to half of
  the targets are excluded once the set has not grown for 2 s.
- With three targets, the only prober was the target that had complained, and so confirmed itself. It now needs a node's report.
