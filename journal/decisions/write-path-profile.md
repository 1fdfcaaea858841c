# Where a write spends its time

The baseline is commit `a7bf712b8352` (tag `baseline`). Shortly before it, single runs of B1 gave 36k and 39k IOPS per
core with skewed traffic and 53k with uniform traffic, against 83k for `mirror_floor`. `docs/reference/performance.md` has the
roofline and the alternating comparison. The profiles below are single exploratory runs (`perf record -g`, 2 s).

| CPU per mirrored write, µs | B1 clients | B1 targets | B4 clients | B4 targets |
|---|---|---|---|---|
| `send`, with the receiver's TCP input | 5.5 | 2.8 | 26.2 | 23.8 |
| `recv` | 0.6 | 1.7 | 7.4 | 8.4 |
| io_uring | 0.2 | 0.2 | 1.5 | 1.4 |
| Drive reads and writes | | 2.5 | | 4.6 |
| Growing the sparse files | | 0.1 | | 5.3 |
| Twinblock's own code | 2.6 | 3.5 | 12.5 | 14.1 |
| Spinning | 3.2 | 1.5 | 21.7 | 21.7 |

## B4 is a cache miss benchmark

The same code costs four times as much in B4 as in B1. Nothing is batched, and each of 19,200 connections is used every
48 ms, so every structure is cold, in the kernel too: a round trip takes 12 µs on one warm connection, 17 µs on one of
4,800, and 34 µs across cores. What was found, and done:

| Finding | Change |
|---|---|
| 13% of the messages were settle messages that travelled alone | They wait 250 to 500 ms for a request, not 100 |
| A tree insertion per write for its timeout, and a hash map per connection | Neither for a short, lone request |
| Admission followed three pointers into the layout and compared a string | It uses fields of the attachment |
| The search for unsettled blocks ran 90 µs at a time, 42 times a second | It yields every 16 volumes |
| A checkpoint started with a 750 µs walk over all segments | It starts in constant time |
| Misses in the block map | Prefetched during the copy |

These were found with a profile and with a trace of the CPU time of each run queue item. They were not measured one by
one.

- Wrong guess: that 8 client threads could stand in for 1,200 nodes. They saturate at 200,000 writes/s; 14 run at 70%.
  With 15 the machine has one free core, and p99 was worse in two of three runs.
- Two shards per target saturate (p50 22 ms). Four divide ten drives as 3, 3, 2 and 2, so the busier ones run near 80%,
  and their queues set p99.
- About one pure ACK accompanies each round trip, because a connection's gap exceeds TCP's 40 ms delayed ACK timeout. One
  connection per target instead of per shard would avoid most, but needs a hand-off between shards. Not built.
- Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) took B4's p99 from 852 (770 to 1,442) to 655 (590 to
  721) µs, and did nothing for B1. That is a property of the host, where `transparent_hugepage=always` has the same aim,
  so the program does not set it. jemalloc with huge pages gave no result that stood out from the noise.

## Measurement mistakes

- The first touch of a page costs this VM a fault in the hypervisor. The first B4 run spent 29% of the targets' time in one
  copy for that reason.
- A sparse drive grows to three times its data before reclaim holds it steady, which takes 3 s of B1. The default warm-up
  was 1 s and is now 4 s.

## Open problems at commit d7077af

[deployment-latency.md](deployment-latency.md) continues from here, and corrects the section on cache misses.

- B4's p50 improved, but its p99 did not: 1,966 (737 to 3,539) µs against the baseline's 1,770 (1,081 to 2,425). The same
  code varies fivefold between runs with 30 of 32 cores polling, so the host's interference is probably part of it.
- B3 saturates between 300k and 400k IOPS on 17 loops, although 8 loops reach 435k in B1's closed loop. More targets mean
  fewer requests per send. No other division of the 18 cores was tried, and B3 was not profiled.
- B9's stall is 716 ms at B4's load and was 19 ms in one run at 5,000 writes/s, which points at the overload of the
  survivors and not at the failover itself.

## B1 again, at commit 620e119

| CPU per mirrored write, µs | Clients | Targets |
|---|---|---|
| `send` and `recv` | 4.0 | 3.7 |
| Log appends | | 2.2 |
| Reclaim: reads and writes of the drive | | 1.7 |
| Twinblock's own code, with no function above 0.3 | 2.5 | 3.9 |
| Spinning | 1.1 | 1.0 |

Successive runs of one binary differed by up to 45%, which hid every change below. Running the variants at the same time on
separate cores, for 6 to 8 s, brought that to about 10%.

| Change, each by itself | Result | Kept |
|---|---|---|
| Garbage may use all but a quarter of a preallocated drive, instead of as much as the live data | Blocks copied per block written: 0.16 to 0.14 skewed, 0.11 to 0.07 uniform. No clear gain in IOPS. | Yes: fewer drive writes |
| No `fallocate` for the zones of a preallocated drive | Removes 1.7 µs per write from B4's profile while the garbage grows | Yes |
| Coalescing sleep of half the peer's backlog, hold of 300 µs | 53.7k (52.1 to 61.3) against 59.2k (52.6 to 61.4) IOPS per core | No |
| Fixed sleep of 100 or 160 µs, hold of 400 or 600 µs | About 15% fewer segments; IOPS per core 2.5% higher, IOPS 3% lower | No |
| ThinLTO | About 4% of the own code's share, for 23 s per link | No |
| The CRC32 instruction for headers (12 ns against 27), and a vectorized data pattern | 46.8k against 46.1k | No |

The kept changes and those of [deployment-latency.md](deployment-latency.md#acknowledgements-reply-order-and-prefetching) together
gave 46.1k (43.4 to 48.1) against 42.7k (40.0 to 46.4) IOPS per core in four concurrent runs on a busy host, and 48.7k against
48.0k in three others.
