# How release 1.0.0 was measured

The pages in `docs/` give each figure once. These are the commits, the disturbed runs and the comparisons behind them.

## Commits and hosts

B8, the peers, and three runs each of B1, B4 and B11 are from commit `013db2c`, which differs from the release only in how one
prefetch address is computed. The other runs are from `9a54483` and `4ffbcaf`, which also differ in reservation commands and in
the order of work beside large IO.

The scale test ran at `013db2c` on one machine. Its run on 17 machines, the control-plane test and the scale-out ran at `4ffbcaf`.

The peers ran on a busier host than B1 to B12, which is why Twinblock's depth-1 latency is 38 µs there and 28.7 µs in B2. The
roofline's unbatched figures without polling are from exploratory runs on a busy host; see
[deployment-latency.md](../decisions/deployment-latency.md).

## Against the first complete version

The runs of B1 to B12 alternated with runs of the tag `baseline` under the same scripts, except B8, B9 and three runs of B4.

| | `baseline` | Current |
|---|---|---|
| B1, skewed, IOPS per core | 44k (22k to 52k) | 59k (50k to 63k) |
| B1, uniform, IOPS per core | 50k (39k to 56k) | 60k (57k to 63k) |
| B2, exclusive, p50; p99, µs | 34.8 (29.2 to 106); 113 (94 to 885) | 28.7 (25.6 to 29.2); 64 (56 to 68) |
| B2, shared, one writer, p50, µs | 57.3 (54.3 to 108) | 28.7 (25.6 to 29.2) |
| B2, shared, two writers, p50, µs | 60.4 (55.3 to 75.8) | 54.3 (53.2 to 54.3) |
| B3, skewed, p99 at 150,000 writes/s, µs | 688 (573 to 10,748) | 176 (172 to 197) |
| B4, the three alternating runs, p50, µs | 127 (123 to 209) | 84 (76 to 94) |
| B4, the same, p99, µs | 1,147 (819 to 10,486) | 459 (336 to 7,471) |
| B5, new sparse drives, IOPS | 63k (60k to 64k) | 67k (66k to 69k) |
| B5, new drives without holes, IOPS | 104k (94k to 112k) | 101k (95k to 104k) |
| B5, aged, IOPS; p99, ms | 17k (12k to 19k); 201 (120 to 231) | 36k (35k to 44k); 13 (9 to 18) |
| B5, depth-1 p50, µs | 606 (573 to 655) | 270 (246 to 320) |
| B6, read IOPS per core | 69k (62k to 71k) | 88k (84k to 92k) |
| B6, shared by 8, IOPS per core | 29k in all runs | 30k (29k to 31k) |
| B7, 4 KiB writes, IOPS | 48k (47k to 48k) | 96k (86k to 100k) |
| B7, 512-byte writes, IOPS | 7.4k (7.3k to 7.7k); nodes starve | 12.1k (11.1k to 12.6k) |
| B8 | Cannot run: it lacks `max_recovery_mib_per_second` | See [recovery.md](../../docs/internals/recovery.md#measured-figures) |
| B9 | IO timeouts in all three of its own, earlier runs | No errors |
| B10, IOPS; p99, µs | 76k (51k to 84k); 1,434 (799 to 1,532) | 83k (73k to 84k); 782 (610 to 905) |
| B11, writes at 4 x 8, MiB/s | 2,637 (2,007 to 3,625) | 3,905 (3,300 to 4,251) |
| B11, reads at 8 x 4, MiB/s | 4,815 (3,970 to 5,657) | 9,179 (8,108 to 9,926) |
| B12, idle target, % of a core | 0.41 (0.41 to 0.46) | 0.43 (0.40 to 0.58) |

Two medians are worse than the baseline's, both within its range: B5 without holes, and B12. The host disturbed one run of the
baseline, which sets the far end of its ranges in B1, B2 and B3.

## Failover and rebuild

B9's plot has steps of 0.1 s. The three surviving targets take a third more load, and the rebuild. At this load p99 does not
stay under 2 ms: after the stall, the worst step has 22 ms in the plotted run, and 6 and 193 ms in the others. The run with
193 ms, which also had the longest stall, was saturated before the kill.

In B8, one run with default settings had two seconds with a p99 of about 3 ms after the rebuild had ended; the cause is unknown.
The worst second of copying is among the first five. At the start the targets connect to each other, and each TLS
handshake occupies both shards for about 2 ms. A rebuild of 30 s with default settings does not fit in memory and is
not measured.

## The library's 4 KiB calls

`library_benchmark` gave these medians in µs, in the runs of [library.md](../../docs/guide/library.md#latency). A write took about 60 µs
where several nodes wrote the same range.

| Operation | Exclusive | Shared |
|---|---|---|
| Write 4 KiB | 33 (31-35) | 31 (30-33) |
| Write 4 KiB, library's thread | 38 (34-41) | |
| Write 4 KiB, first to its block, right after attaching | 35 (34-35) | 31 (31-34) |
| Read 4 KiB | 31 (29-32) | 29 (27-29) |

## Scale

On 17 machines:

- The tunnels are near their limit at this load, and requests take up to 1.3 s before the first fault. The first two
  stalls are within that noise. A machine whose tunnel drops packets during a fault can stall for several seconds
  ([journal](../decisions/scale-test.md#the-release-on-separate-machines)).
- The clocks of the client machines differed by up to 30 ms, so the history was checked with `--clock-tolerance-ms 30`.

Three efficiencies of the [scale-out](../../docs/reference/scale.md#scale-out) miss the goal of 85%. At 64 machines and depth 512 the miss is smaller than the spread of the runs,
but against the best row the efficiency is 64%. The network sets the results at both depths:

- In every row Twinblock reaches about 95% of the floor or more. The floor's own efficiency at 64 machines is 79% at depth
  512 and 52% at depth 32.
- Each machine's traffic passes through one tunnel thread. At 64 machines and depth 512, it uses 85% of a core on the median
  machine and a whole core on the busiest, while on average 3.5 of a machine's 8 cores are busy.
- More connections mean fewer requests per packet. At depth 32, the target machines send 2.0 TCP segments per write in a
  cluster of 4 and 6.4 in one of 64; for the floor it is 1.9 and 6.5.
- Placement is not the cause: no target holds more than 1.012 times the mean.

At 13,400 writes per second and pair of machines, 8 million would take about 1,200 of the 4-core machines, if the rate held.
[performance.md](../../docs/reference/performance.md) projects the cores and network for the real deployment.

## The independent check

The first row is from after the release.

| Where | Interfaces | Commit | Requests | Longest stall | Violations |
|---|---|---|---|---|---|
| One machine: `tests/independent/run`, two seeds | C API, NBD, NVMe/TCP, QEMU | cb3766a, c38a011 | 1,174,439 | 9.77 s | 0 |
| A QEMU guest: `scripts/test-guest -k independent` | ublk, `nbd-device`, Linux's NVMe host | 013db2c | 7,325 | 1.48 s | 0 |
| Ten machines, as below | C API, NBD, NVMe/TCP | 013db2c | 329,122 | 9.75 s | 0 |

## Separate machines

Ten virtual machines ran commit 013db2c: three managers on etcd, five targets with `buffered_io = true`, and two client
machines with the independent recorder and `twinblock history record`. Each target had a preallocated and a sparse drive file
of 384 MiB. One run of four minutes had all of these faults:

- Partitions: of a target; of the first leader with a target and a client machine; one-way from a target to a client machine.
- A target paused for 5 s, and all clients of one machine paused for 30 s, three of them fenced meanwhile.
- Power loss, which drops unsynced writes: on one target, and four times on all, once with all managers and once with direct IO.
- A target's machine replaced by an empty one.

| Check | Result |
|---|---|
| `history check`, on a volume shared by both machines and two exclusive ones, with 100 ms of clock tolerance | 417,955 operations linearizable |
| `history check`, with 24 nodes of each machine on one block | 602,032 operations linearizable |
| The independent checker, after subtracting the measured clock offset of 11 ms, with 5 ms of tolerance | No violation |
| `volume verify`; reads of the working sets with all targets, and without one | Copies identical; every block readable |
| Power loss on all targets of a build without syncs | Fails, as it must: eight drives are detected as rolled back and two as damaged, no group serves, and reads time out |

The power loss keeps direct writes and tears no block, so only buffered IO tests the syncs; the simulator tears writes.
[scale.md](../../docs/reference/scale.md) has the runs at full size.

## Soak

`./scripts/test-soak --minutes 31` passes at commit 013db2c, on 8 cores and tmpfs: 130,000 IOPS, 390 faults, 9.0 million
checked operations, no IO error, and a longest stall of 2.8 s.

| Resident MiB after | 132 faults | 264 | 390 |
|---|---|---|---|
| Manager | 20.2 | 20.3 | 20.3 |
| Two targets | 29.2, 29.9 | 29.2, 29.9 | 29.5, 30.0 |
| Client | 19.3 | 19.3 | 19.3 |

Each process has between 8 and 40 open files, with no trend.

## Default encryption against release 1.0.0

`bench/run --seconds 2 encryption B4`, at commit `5dab82e` and alternating with release 1.0.0. The host was slower than for the
other measurements, so compare only within this table. Block data is encrypted with AES-128-GCM in TLS 1.3.

| | Release 1.0.0 | Current |
|---|---|---|
| Plain text: IOPS at 4 x 32 | 342k (255k to 363k) | 334k (320k to 339k) |
| Plain text: IOPS per core | 44k (35k to 47k) | 45k (42k to 46k) |
| Plain text: depth-1 p50, µs | 29.7 (29.7 to 34.8) | 30.7 (30.7 to 31.7) |
| Encrypted: IOPS at 4 x 32 | 220k (197k to 258k) | 230k (202k to 233k) |
| Encrypted: IOPS per core | 27k (25k to 32k) | 29k (25k to 29k) |
| Encrypted: depth-1 p50, µs | 54 (47 to 74) | 43 (40 to 53) |
| B4 with default settings: p99, ms | Plain text: 10 (2.2 to 40) | Encrypted: **772** (377 to 1,107) |
| The same at half the load: p99, µs | Plain text: 172 (172 to 410) | Encrypted: 852 (639 to 2,753) |
