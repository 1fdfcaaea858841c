# Overload

## Problem

400 nodes with 16 writes of 128 KiB each, on drives of 35 MB/s, got healthy light writers fenced. 100 nodes on slower drives got
healthy targets removed. The code showed three causes:

- A shard admitted 64 MiB, which the store serves in order. Each step under a block lock waited behind all of it.
- A connection over its limit is not read, so the node's probe stayed unanswered and it reported the target.
- A sent request cannot be taken back. Once the backlog exceeds the IO timeout, the drives work only on failed IO.

## Options

| Option | Result |
|---|---|
| Refuse with `kBusy` instead of pausing | Not built: every refusal makes the node send the data again. |
| A deadline in each request, and targets drop expired ones | Not built: two mirrors would keep different fifths of the writes. |
| A fixed window for the store | Not built: 4 MiB are 1 ms on NVMe, where queueing costs a copy, and 8 s at 100 reads/s. |
| An adaptive window, a fair queue, busy notices and a window per attachment (chosen) | A notice is a reply with request id 0, so it also ends the silence for a node of release 1.0.0. |

## Steps

`OverloadTest` offers five times the drives' bandwidth in an open loop, from 30 nodes. The share is of the raw bandwidth, so it
includes the store's own writes. The last row changes two things at once.

| Variant | Delivered | Least to most served volume | Slowest light write |
|---|---|---|---|
| Self-clocked fair queuing; drives of 2 MiB/s | 79% | 0.43 | 6.8 s |
| R3 waits 15 s under overload | 83% | 0.33 | 5.4 s |
| Virtual time advances by the fair share; drives of 8 MiB/s | 94% | 0.69 | 0.6 s |

With self-clocking, the first requests of 200 volumes have one finish time. The clock jumps there when the first of them starts, and
a small request then waits for the other 199. The remaining spread has two levels, 3.5 and 4.9 MiB per volume, because the
drives hold different numbers of volumes. The test first bounded that ratio, which failed with another placement. It now requires 85% of
an equal share of each volume's most crowded drive.

The test's drives were made faster after it had failed at 2 MiB/s, where the initial window alone is 2 s of work. There, light
writes also timed out after a target was killed. The next section restores that case.

On real processes with 400 nodes, nobody is fenced or removed and a target peaks at about 260 MiB. Light writes take up to 4.6 s
during the first 11 s, while the initial burst drains, and mostly under 1 s afterwards. Letting each connection keep 64 KiB above the
shard's limit was expected to cure that, and did not. The cause is not traced. Another guess was that 200 volumes use their credit
of 512 KiB at once. Limiting the total credit to 16 MiB gave 2.3 and 6.2 s, against 5.4 s without it, so it was dropped.

## Drives of 2 MiB/s

The test was right and the product wrong, in three ways. Each row adds to the one above.

| Variant | Delivered | Light writes after a killed target |
|---|---|---|
| Unchanged | 84% | 6 time out |
| An attachment that has to drop IO sends its newest IO first | 82% | 5 time out |
| The store's latency may reach 2.5 commits, not 4 (68% without the row above) | 91% | Pass |
| The commit latency is the lowest since the window was at its minimum | 93% | Pass |
| The first completion after a busy notice limits the running IO | 96% | Pass |

A larger window made the commits longer, which justified a larger window: it held over 1 s of work, and each step under a block
lock waited for all of it. The oldest IO that still seemed viable was sent with 2 s left, and often expired in the queue.

Rejected: 1.5 commits, which nearly halves the throughput of a drive with 100 ms of latency (the chosen rule costs 2% there);
a minimum of two running IOs (1 to 3 points less); fewer copy transfers under overload (not needed; the rebuild was the first suspect).

The bound of 2/3 between the least and the most served of all volumes was wrong. The drives hold 23, 19 and 18 volumes. With exactly
equal shares, 23 volumes get 1/23 of a drive, and the other 7 divide the remaining 11/23 of the second drive: a ratio of 0.636. So
the bound now applies among the volumes with the same most crowded drive, beside the bound of 85%. At 2 MiB/s, 10 s are only 7 writes
per volume, and 10 of 12 seeds miss one of the two bounds. Fairness is therefore measured over 80 MiB per drive at both speeds, and
throughput still over 10 s. With 12 seeds at both speeds, throughput (92 to 96%), failover and the ratio always pass. In three seeds at
2 MiB/s, one or two volumes get 84.5% of their share.

## Drive format 2

The delivered share fell from 94% to 90% at 2 MiB/s, and from 92% to 88.9% at 8 MiB/s, which failed the bound of 90%. The drives were 97.5% busy, and
a window of 150 or 200 ms gave 87 to 90% on six seeds. The test was first changed to count 60 bytes per block as delivered, which only lowered its bound.

Part of the loss was avoidable: a settle took one log entry per block, in both copies. It now takes one per write, which gains 2 points. Nine seeds
deliver 91 to 94% at 2 MiB/s, and 89.7 to 92% at 8 MiB/s; the lowest is the test's own seed, so the original bound still fails.

The test therefore measures a store alone, without overload, in both formats: 96.6% of the drive in format 1, and 93.4 or 94.8% in format 2. The cluster must
deliver the same share of its store's throughput as the original bound required, 93.1%. That is 87.0 or 88.2% of the drives. The store alone must deliver 93%,
and the cluster still 88.7%. The original 90% remains an open goal.

## Shared volumes

With equal bytes for each volume, the 64 writers of a shared volume divided one share. A stress test found it: on drives of 4 MB/s beside
384 exclusive volumes, 115 of 146 shared writes timed out, and no exclusive write took over 0.9 s.

`fair_share_test.cpp` runs that load, and its opposite: 64 shared writers beside one exclusive volume with 1 MiB in flight.

| Division of the drive | Beside 384 volumes: slowest shared write | The exclusive volume's share beside one shared volume | Beside four, of 16 writers each |
|---|---|---|---|
| By volume | 115 timeouts | 50% | 20% |
| By attachment | 1.1 s | 1.2%, 105 timeouts | 1.5%, 100 timeouts |
| By attachment, at most 8 shares for a volume | 3.2 s | 11% | 3.0%, 91 timeouts |
| Half by volume, half by attachment (chosen) | 1.4 s | 25% | 11% |

The prototype divided by attachment, which only moves the timeouts to the other volumes. A cap is wrong for some number of volumes. The
chosen division gives each volume and each attachment at least half of an equal share in any mix, and has no parameter. Without
shared volumes it equals the first.

On real processes, the slowest shared write went from 111 timeouts in 147 writes to 1.3 s. With one volume for each writer it is 1.0 s.

## Known weakness

The rebuild's floor of 64 MiB/s per drive is outside the queue, so on a slower drive a copy competes with all volumes.
The volumes of one node share its connections, and wait for each other while one is paused.
