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
writes also timed out after a target was killed. That case was not repeated with the final queue.

On real processes with 400 nodes, nobody is fenced or removed and a target peaks at about 260 MiB. Light writes take up to 4.6 s
during the first 11 s, while the initial burst drains, and mostly under 1 s afterwards. Letting each connection keep 64 KiB above the
shard's limit was expected to cure that, and did not. The cause is not traced.

## Known weakness

The rebuild's floor of 64 MiB/s per drive is outside the queue, so on a slower drive a copy competes with all volumes.
The volumes of one node share its connections, and wait for each other while one is paused.
