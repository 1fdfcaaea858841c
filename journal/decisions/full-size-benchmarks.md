# Benchmarks at full size

## Problem

B3 wrote volumes of 4 MiB, and B4 volumes of 1 MiB on drives that were 12% provisioned. All map pages fit in the cache, and reclaim moved almost
nothing. B9 killed a process of a few megabytes, although Linux frees a dead process's memory before it closes its sockets. None of the three
described the deployment, so tuning against them would have optimized the wrong code.

## Choices

| Question | Options | Choice |
|---|---|---|
| How 20 GiB spread over 1,200 volumes of 2 TB | Single blocks touch all 1.1 million segments. Stripe units of 128 KiB touch 164,000, with one map page each. Runs of 8 MiB touch about 29,000. These are calculated, not run. | Runs of 8 MiB. A target of the deployment has 20,000 segments, and a run covers all groups equally without a prime stride. |
| Where the NVMe model runs | A FUSE file adds two context switches, which exceed the 20 µs to be modelled. `null_blk` needs a kernel module. The prototype's virtual time cannot drive sockets. | A `Drive` that wraps a tmpfs file and delays completions. The shard copies the data itself, so the model overstates its CPU time for large IO. |
| How B9's target gets 4 GiB | Real data needs about 11 TiB. An option in the product would not exist in older releases. | A preloaded library, which works with every release |
| Sends per write | Counters in the product, or the kernel's | `TCPOrigDataSent`, which also counts older releases and peers |

Commit `c43babb4` has all of this, and applies to release 1.1.0 with `git cherry-pick -X theirs`. Every figure for 1.1.0 below is from that tree.

## What the new method showed

`bench/run --quick`, three alternating runs on an idle 32-core VM. `86ba251e` has the first versions of the recovery, metadata and resend rules.

| | 1.1.0 | `86ba251e` |
|---|---|---|
| B3 unstriped, thousand IOPS | 245 (229 to 309) | 302 (299 to 347) |
| B3 two thirds full | 284 (237 to 326) | 304 (220 to 318) |
| B3 default striping | 124 (120 to 130) | 119 (114 to 127) |
| B4 p50, ms | 1.4 (0.44 to 10.5) | 0.82 (0.66 to 2.3) |
| B4 p99, ms | 24 (13 to 39) | 27 (23 to 35) |
| B9 killed, ms | 681 (671 to 690) | 888 (791 to 904) |
| B9 frozen, ms | 1,294 (1,274 to 1,361) | 1,402 (1,277 to 1,454) |

- **B4's p99 is 24 ms at full size, not the 754 µs of small volumes.** All five shards of a target are busy, and a write takes 4.1 sends.
- The quick form has few depths, so a B3 run jumps between depth 5 (about 230,000) and depth 9 (about 310,000) when its p99 is near the limit. The
  difference in the first row is that, and no gain.
- With default striping only depth 2 meets the limit, at 4 sends per write against 0.44.
- The quick form takes three minutes, not the intended two.

## After drive format 3

A second series compared 1.1.0 with `a619c89f`, which adds version lists, the logged received set, fair shares and the request pipeline. B3 was 5% to 7% lower,
inside the ranges. B4's p99 was 46 ms (34 to 51) against 26 (23 to 44), and its p50 9.2 ms (4.6 to 19) against 0.75 (0.59 to 4.6). B4 runs near saturation, so a few
percent of CPU time could explain that. The host also took more time from each of those three runs. No profile has separated the two.

## After the work on speed

A third series of three alternating quick runs, on a 32-core AMD EPYC VM. `22d832b3` has its own record layer, two batches per pipeline, the log without
a watermark, deferred merges, the drive scheduler, usage counters and the faster failover. This series does not separate their gains. Each run is listed.

| | 1.1.0 | `22d832b3` |
|---|---|---|
| B3 unstriped, thousand IOPS | 347, 272, 258 | 539, 574, 630 |
| B3 two thirds full | 272, 203, 330 | 377, 568, 596 |
| B3 default striping | 117, 110, 121 | 231, 256, 254 |
| B4 p50, µs | 9,962, 4,456, 1,081 | 104, 96, 98 |
| B4 p99, µs | 35,652, 29,360, 26,214 | 410, 369, 410 |
| B4 p99.9, µs | 53,477, 46,137, 36,700 | 1,049, 1,032, 2,228 |
| B4 slowest write, ms | 110, 85, 71 | 7.6, 6.0, 9.1 |
| B9 killed, ms | 602, 611, 712 | 162, 136, 135 |
| B9 frozen, ms | 1,168, 1,227, 1,403 | 1,019, 928, 901 |

B4 is no longer saturated, but no run meets its goal. The [roofline](waiting-and-batching.md#distance-to-the-roofline) ran on another VM of this kind:
B3 is at about 0.6 of it, and B4's p99 at about 2.8 times its 147 µs. B4 has not been profiled at this commit.

## The former method's figures

Release 1.0.0 in plain text, with small volumes. The scenarios `unstriped` and `dedicated` no longer exist.

| | Measure | Result | Goal | Met |
|---|---|---|---|---|
| B3 | Best IOPS with p99 at most 300 µs on 18 cores, open loop | Skewed 250k in all runs; uniform 250k (250k to 350k) | 0.7x SPDK RAID-1 | **No**; see [SPDK](../../docs/reference/performance.md#spdk) |
| | The same, closed loop | 380k (331k to 387k) | 0.7x SPDK RAID-1 | In 2 of 3 runs; see [SPDK](../../docs/reference/performance.md#spdk) |
| B4 | 1,200 nodes, 100,000 replica writes/s per target | p50 89 µs (76 to 121), p99 721 µs (336 to 22,544), 4.0 cores per target | p99 under 300 µs, 4 cores | **No** |
| | The same at half the load | p50 57 µs (55 to 68), p99 203 µs (192 to 541) | | |
| B9 | Longest stall at B4's load, target killed | 197 ms (149 to 649), no errors | 0.5 s | In 2 of 3 runs |
| | The same, target frozen | 1.34 s (1.28 to 1.60), no errors | 2 s | Yes |

Each volume is striped over 8 groups, so every client talks to every target and few messages share a send. With
`groups_per_volume = 1` and two volumes per client (`bench/run unstriped`), the best rate with uniform traffic is 500k
(400k to 550k) in an open loop and 680k (673k to 827k) in a closed one. That setting limits a volume to the speed of one drive.

B4 runs 4 targets of 10 drives and 4 shards, and 1,200 volumes of 1 MiB, of which 2% are shared by 64 nodes. The nodes
share 14 cores, so the load generator's queues are part of the latency, and 30 of the 32 cores poll. `open_loop_floor`,
which has the same threads and connections and no storage logic, also misses the goal on this VM.

| µs | Twinblock | `open_loop_floor` |
|---|---|---|
| p50 | 89 (76 to 121) | 55 (52 to 63) |
| p99 | 721 (336 to 22,544) | 344 (311 to 589) |
| p99.9 | 9,831 (1,737 to 28,836) | |
| p99 of the worst volume | 15,335 (5,112 to 51,380) | |
| p99 at half the load | 203 (192 to 541) | 190 (163 to 442) |

The loops are about 55% busy and have nothing to batch, so one whose virtual core slows down twofold builds a queue of
milliseconds. A node with a core of its own and 6,700 writes/s, beside that load (`bench/run dedicated`), has a p50 of 74 µs
(58 to 76) and a p99 of 303 µs (197 to 467).

B4's drives are 12% provisioned. Placement balances the shards of a target only while its drives are not full. With full
drives, four shards divide ten drives as 3, 3, 2 and 2, so such a target should use `shards = 5`.

| At `5dab82e` | Plain text | Encrypted |
|---|---|---|
| B4: p99, ms | 10 (2.2 to 40) | **772** (377 to 1,107) |
| B4 at half the load: p99, µs | 172 (172 to 410) | 852 (639 to 2,753) |
