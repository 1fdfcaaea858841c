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
