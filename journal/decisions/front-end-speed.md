# Speed of the socket front ends

All on tmpfs, on an otherwise idle 32-core VM, with 2 s loads. Medians, with ranges.

## fio through NBD (`bench/run B10`)

Two commits, alternately, three runs each:

| | Depth 32, thousand IOPS | p99 at 20,000 writes/s, µs |
|---|---|---|
| `nbdkit memory`, all six runs | 96 (86 to 109) | 252 (247 to 297) |
| 0290f31: spin for up to 200 µs | 85 (83 to 94) | 897 (856 to 938) |
| 3cd3cde: spin for up to 1 ms | 89 (83 to 96) | 913 (586 to 1,335) |

IOPS is about 0.9x, and fio is probably the limit, since `initiator_load` gets 140,000 from the same server. The
p99 is 3.6x, against a goal of 2x.

One exploratory run at e88ee98, not repeated, located the tail in the event loop's waiting:

| Daemon | Targets | p50 / p99, µs |
|---|---|---|
| adaptive | adaptive | 216 / 774 |
| adaptive, with it and fio pinned to separate cores | adaptive | 160 / 452 |
| always polling | adaptive | 177 / 464 |
| adaptive | always polling | 156 / 387 |
| always polling | always polling | 122 / 259 |

Wrong guess: fio sends bursts whose gaps exceed the spin time, so a longer spin would close the gap. The first
table shows no gain. The pinned row suggests another cause: a woken thread lands on a spinning one's core, and
the policy then stops spinning. Commit a76f737 changes that back-off; docs/reference/performance.md has the later figures.

### Where the slow 1% is

A later measurement had a p99 of 598 µs, 2.3 times nbdkit's, after 255 µs with sparse drives. No cause was found in Twinblock:

| Suspect | Evidence |
|---|---|
| Loops fall asleep | A trace of every loop shows them asleep in the first 2 ms of a run and hardly ever later. That start had 49 of the 392 writes over 300 µs. |
| fio shares a core with a polling loop | In two scheduler traces of 0.5 s no loop was preempted for more than 30 µs. A wake-up of fio takes 39 µs, with a p99 of 81 to 111. |
| Checkpoints or reclaim | The store has the same share of the profile in slow and fast periods. |
| The hold of a flush; the 40 µs sleep; reads of at most 32 KiB; `sched_yield` | Switched every 20 ms in one run of 14 s, all variants had a p50 of 111 to 115 µs and a p99 of 432 to 530. |

Only 76 of those 392 writes took over 300 µs inside the daemon. For the rest, fio's own time decides: after any delay it
submits all overdue writes before it collects a reply.

Within one run, the p99 of single seconds ranged from 226 to 931 µs with an unchanged load and profile. nbdkit's ranged from 264
to 840 µs in runs of 0.6 s. In most runs Twinblock's first 3 to 4 s were the worst, which is the period that B10 measured. The cause of
that is unknown. Repeating the load at depth 32, or allocating another 8 GiB, did not clearly reproduce it, and the guest's profile
shows nothing, so the host is the likely source.

B10 measured nbdkit about ten seconds before Twinblock. It now alternates the two in six rounds, which include that first
period, and takes the p99 of all samples of each. Three runs gave 635 µs (545 to 954) against 522 (436 to 553). This is a change
of method: the product did not become faster. Eleven earlier pairs of 0.6 s had ratios from 0.44 to 1.73.

Wrong guess: that fio's submission time would show the slow periods. Its correlation with the p50 was only 0.3.

## NVMe/TCP beside NBD (`bench/run frontends`)

Exploratory: three runs of 9e89a04 alone.

| | NBD, Unix socket | NVMe/TCP, loopback | Library |
|---|---|---|---|
| Depth-1 write p50, µs | 53 (51 to 76) | 50 (48 to 52) | 37 (30 to 39) |
| Depth-32 writes, thousand IOPS | 140 (123 to 151) | 130 (127 to 132) | 194 (169 to 208) |
| Depth-32 reads, thousand IOPS | 172 (123 to 173) | 135 (115 to 171) | 210 (199 to 226) |

The ranges overlap, but NVMe/TCP's median throughput is lower. A profile on a busy machine put 72% of the daemon's
time in system calls with either protocol, mostly TCP sends, so the protocol code has little left to gain.

### A paired comparison

Single runs vary by 25% on this VM, so each figure below is the geometric mean of 22 to 24 ratios between runs of 80 ms
that alternate, with its standard error. 4 KiB at depth 32 on tmpfs, relative to unchanged NBD, which had medians of
136,000 to 144,000 writes and 154,000 reads per second. Emulated guests ran on other cores.

| Replies | NVMe/TCP writes | NVMe/TCP reads | NBD writes | NBD reads |
|---|---|---|---|---|
| Sent when the loop is idle (kept); two sessions | 0.95 ± 0.03, 0.93 ± 0.02 | 0.93 ± 0.02, 0.97 ± 0.03 | 1 | 1 |
| Held until the next request, with 6 or more in progress | 0.93 ± 0.03 | 0.96 ± 0.03 | 0.95 ± 0.05 | 1.02 ± 0.03 |
| The same with 16 or more | 0.98 ± 0.04 | 0.90 ± 0.03 | 1.01 ± 0.03 | 0.99 ± 0.04 |
| Held until half of the requests are answered | 0.90 ± 0.04 | 1.10 ± 0.05 | 1.02 ± 0.04 | 1.13 ± 0.04 |
| Held until a third are | 1.05 ± 0.04 | 1.13 ± 0.03 | 1.01 ± 0.04 | 1.17 ± 0.04 |

So NVMe/TCP is 3% to 7% slower, and the goal is missed by that much. The cause is the socket type: a loopback send
also runs the receiver's TCP input. With NVMe/TCP, TCP sends take 53% of the daemon's time for reads and 58% for writes;
with NBD, TCP and Unix sends together take 49% and 44%. Parsing and dispatch cost about one point more than NBD's.

The last row gains on tmpfs, where the daemon's core is the limit, but it leaves the read gap as it is, since NBD gains as
much. It also idles a sixth of the queue on average, which should cost as much on a drive whose latency is the limit.
That was not measured, so it is not adopted. It would need a signal that the loop is saturated. Each variant was a change
of a few lines to the `set_pipeline_depth` hint, on 7f5afe6.

### The release

`bench/run --repeats 3 --seconds 1 frontends` at 4ffbcaf. The runs are not paired, and the ranges of the two protocols overlap in every row.

| | NBD, Unix socket | NVMe/TCP, loopback | Library |
|---|---|---|---|
| Depth-1 write p50, µs | 45 (43 to 46) | 52 (45 to 55) | 31 (29 to 37) |
| Depth-32 writes, thousand IOPS | 148 (136 to 180) | 172 (160 to 174) | 202 (150 to 231) |
| Depth-32 reads, thousand IOPS | 195 (157 to 207) | 166 (147 to 176) | 253 (242 to 282) |
