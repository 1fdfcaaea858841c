# The link's window

## Problem

Nothing bounded a node's data in its connections. On a link that drops nothing, 25 volumes with 12 writes of 1 MiB each were 5 s of link time, a block lock
waited behind them three times, and the manager fenced the node. With 21 s of link time, 16 to 18% of the writes succeeded, and an idle volume's writes failed.
[link-window.md](../../docs/internals/link-window.md) describes the result.

## Where the time goes

`bench/run B31 B11 --seconds 2` on 32 idle cores, three alternating runs of ec11fdf1 and 463f9862; median (range). A small write alone has a p99 of 0.35 to 0.74 ms here, because
the loops sleep at 500 writes/s. The cells are what bulk IO adds to that, in KiB of link time. The goal is 192 KiB, and 80% of the link.

| Link, Gbit/s | Bulk IO | Small writes of | 1.3.0 | Now | Useful now, % |
|---|---|---|---|---|---|
| 1 | Own writes | The same daemon | 3,350 (2,984 to 3,714) | 5 (-17 to 9) | 97 (97 to 99) |
| | | Another process | 3,797 (3,718 to 3,980) | 18 (17 to 20) | |
| 1 | Own reads | The same daemon | 1,248 (1,230 to 1,338) | -5 (-12 to 23) | 98 |
| | | Another process | 2,389 (2,380 to 2,438) | 20 (18 to 23) | |
| 5 | Own writes | The same daemon | 1,937 (1,828 to 2,188) | 135 (130 to **353**) | 87 (**75** to 89) |
| | | Another process | 5,340 (5,150 to 5,385) | **990** (5 to 1,130) | |
| 5 | Own reads | The same daemon | 882 (762 to 1,008) | **315** (272 to 332) | 82 (80 to 83) |
| | | Another process | 2,825 (2,620 to 2,910) | **1,955** (1,930 to 2,030) | |
| 1 | 16 senders | Another node | 27,089 (27,087 to 27,092) | **24,016** (22,996 to 25,547); see below | 99 |
| 5 | 16 senders | Another node | 27,940 (27,285 to 28,555) | **285** (180 to 290) | 93 (92 to 94) |

| Unlimited link, MiB/s | 1.3.0 | Now |
|---|---|---|
| One daemon writes; reads | 247 (235 to 249); 412 (377 to 444) | 438 (362 to 469); 960 (780 to 991) |
| 16 senders | 2,517 (2,458 to 2,582) | 2,453 (2,268 to 2,477) |
| B11 writes, 4x8; 8x4 | 2,256 (2,192 to 2,455); 2,624 (2,584 to 2,749) | **2,137** (2,092 to 2,164); 2,586 (2,440 to 3,087) |
| B11 reads, 4x8; 8x4 | 4,643 (4,276 to 5,033); 6,317 (6,218 to 6,473) | 4,150 (3,658 to 4,625); 6,777 (5,756 to 6,854) |

The 16 senders at 1 Gbit/s failed because their windows took a new base after four halvings, with most of their bytes still in the queue. A window now shrinks to an eighth in each
further round, and takes a new base only at 64 KiB or less. In the model, that took 16 senders at 600 Mbit/s from 9,127 KiB to 73. **The real case still misses:** three runs on a VM
added 3,130 to 6,464 KiB at 1 Gbit/s, and 90, 370 and 12,740 at 5, with 64 to 95% useful. An earlier version, with once the jitter and no new bases, had 692 and 769 KiB at 1 Gbit/s,
but collapsed on a jittery link in the model. The scenario measures from 1 s after the senders' start, so it may show slow convergence; that is not traced.

The first row is no gain of the window: 1.3.0 was faster on the link of 5 Gbit/s than there, for a reason that is not traced.

In 1.3.0 nearly all of the added time is the link's queue: 4 MiB of chunks for a daemon's writes, and 2 MiB for its reads. What remains at 5 Gbit/s:

- **Another process** waits in the link. 5 Gbit/s is about what one loop encrypts, so the daemon is saturated, and tolerates a queue (see "The signal").
  Sampled with `tc`, that queue had a p99 of 1,248 to 2,135 KiB. IO threads would remove the saturation; socket timestamps would tell the two delays apart.
- **The same daemon** probably waits for its own loop, which still copies 1 MiB and receives 256 KiB at once. 192 KiB are only 315 µs at this rate.

## Where the window sits

| Option | Verdict |
|---|---|
| In `IoQueue`, before a chunk starts | Not built. It does not know which replica a read uses, and sends both copies in one burst. |
| **In the transport, for each replica's request** | Chosen. A timeout cancels a waiting request as it cancels any other. `IoQueue` only cuts chunks into slices. |
| A second connection for bulk data | Not built. It doubles the handshakes, and the link's queue is still shared. |
| A rate without a window | Not built. Nothing stops a burst when the link slows down. |

## The signal

| Option | Verdict |
|---|---|
| TCP's round trip from `TCP_INFO` | Not built. The acknowledgement of a read request is delayed until the reply, and the simulator has no such value. |
| A probe ahead of each transfer | Not built. A shard flushes its reply only after the transfer behind it. |
| **The transfer's own round trip, less the target's reported times** | Chosen. It also contains both event loops. |

Those loops are the main difficulty, because a busy loop delays replies exactly as a link does. MiB/s of 1 MiB IO on an unlimited link, one run each on a 32-core VM:

| Clients and depth | Writes 1x8 | 4x8 | 8x4 | Reads 1x8 | 4x8 | 8x4 |
|---|---|---|---|---|---|---|
| 1.3.0 | 464 | 1,815 | 3,475 | 1,508 | 5,717 | 5,683 |
| The window alone | 357 | 1,308 | 2,355 | 1,109 | 2,856 | 3,563 |
| A saturated loop explains 10 ms | 490 | 1,768 | 3,222 | 1,434 | 4,957 | 5,674 |

That rule has a price where the link is about as fast as the loop. At 5 Gbit/s, the p99 of the link's queue under one daemon's writes was 228 KiB without it, and 2,135 with it.
So a node that has small IO of its own does not use it for its own loop.

## Tuning

A throwaway discrete-event model drove the real scheduler with FIFO links. Cells are the link's utilization and the p99 of its queue in KiB.

| Step | Case | Before | After |
|---|---|---|---|
| Start at 256 KiB and not at 4 MiB; let all transfers complete once a second | 16 senders, 1 Gbit/s | 100%; 15,309 | 99%; 270 |
| Shrink to 0.9 and not 0.95 of what empties the queue | The same | 99%; 270 | 97%; 162 |
| Tolerate twice the jitter, as RFC 3550 estimates it, and not once | A round trip of 4 ms with uniform jitter of 50% | 1% | 84% |
| The same | Targets that stall for 1.5 ms a quarter of the time | 68% | 83% |
| Only once for a local sender below one transfer | 16 senders, 1 Gbit/s | 99%; 152 | 92%; 136 |
| The node's window has one base for all targets | 160 targets, 5 Gbit/s | 99%; 7,134 | 95%; 145 |
| The first reply of a connection bounds the base | The second second of 16 senders | 100%; 526 | 91%; 110 |

Most failures were one: a sender takes a standing queue for its base, as late LEDBAT flows do. With 160 targets, one such base sufficed, because a round uses its shortest delay.

What failed:

- **Waiting 20 ms for a large delay to persist,** to tell a stall from a queue. The stalling targets stayed at 56%, and the queue of 64 senders doubled.
- **A base that rises only at the minimum window.** It gained little, and a base from a polling loop could then hold the window down for 30 s once the loops sleep.
- **Longer rounds.** With 8 replies, the queue of 16 real senders reached 3 to 4 MiB, because it was no longer empty within the base's period.
- **A tolerance of 10 to 20% of the base** in place of the jitter. It did not save the jittery link, and senders with a wrong base kept it.
- **Limiting an attachment's IO from a backlog of 1 s on.** That mechanism serves the newest IO first, so a backlog of 5 s, which fits in the timeout, had errors. A start at 70% of the timeout still failed a sixth of the requests of an 8.5 s backlog. It now starts at 90%.
- **Slices of 32 KiB that each took a sixteenth of the chunk window** would have cut an attachment's data in flight to a quarter. That window now counts bytes.

**A contended host costs throughput.** With sleeping loops on 8 shared cores, 25 volumes used 40 to 85% of a link of 1 Gbit/s from run to run, and part of their
backlog then timed out. A target delay of 160 or 300 µs changed nothing in one run each, so the cause is not shown. The likely one is that waits for a core look like a queue.

**Mixed IO on one loop is slower.** `history record` on 12 volumes with `--max-request-blocks 256 --queue-depth 8`, on an unlimited link and an idle VM, three alternating runs:
7,245 IO/s (6,830 to 7,813) against 10,921 (9,376 to 11,248) for a node of 1.3.0, and a p99 of 172 ms against 69. A model that tested the release found it. Letting a saturated node with
small IO ignore its own loop's delay gave 7,624, so that rule is not the cause. The slices of 32 KiB and their steps probably are; IO threads should repay them.

## The fence

The window removes the cause. F2 also gained two exceptions for a running node, each bounded in time: its report of a long link delay, and its return from an outage
([short-cuts.md](short-cuts.md)). Revoking the lock instead was rejected, because a revocation can fail the update of a running holder. No safety property depends on
when a fence starts, so `model/` is unchanged. The counterexample is `FullLinkFenceTest`, and the simulator's fault is `full_link`.

## A small writer beside bulk writers of its volume

`SixteenSendersShareTheLinkOfOneTarget` failed with 218 KiB once the shard's scheduler had changed. That scheduler demoted any flow that found two others of its volume
waiting, so 16 bulk writers demoted the one small writer. It now counts only flows with small requests. Six seeds then gave 135 to 166 KiB, including the failed one. The old
code had passed seven of eight, so the margin is small, and the gain on real links is not measured.
