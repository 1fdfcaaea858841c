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

## Release 1.2.0 against 1.1.0

`bench/run --quick B3 B4 B9`, then `bench/run --quick --seconds 1.5 frontends`, on an otherwise idle 32-core AMD EPYC VM, in a private network
namespace and on tmpfs. Release 1.2.0 is `cf112aa7`, and 1.1.0 with the current method is `94585790`. The runs alternated, 1.1.0 first, and all succeeded.

| Runs 1; 2; 3 | 1.2.0 | 1.1.0 |
|---|---|---|
| B3 unstriped, IOPS | 775,745; 485,025; 545,648 | 365,625; 216,913; 231,331 |
| Its queue depth | 22; 15; 15 | 9; 5; 5 |
| Its sends per write | 0.37; 0.53; 0.55 | 0.44; 0.80; 0.80 |
| B3 two thirds full, IOPS | 559,345; 494,281; 528,428 | 290,896; 229,060; 215,615 |
| Its queue depth | 15; 15; 15 | 9; 5; 5 |
| Its sends per write | 0.55; 0.55; 0.59 | 0.44; 0.80; 0.80 |
| B3 default striping, IOPS | 230,910; 254,610; 250,002 | 131,473; 108,503; 109,779 |
| Its queue depth | 5; 5; 5 | 2; 2; 2 |
| Its sends per write | 3.02; 3.04; 2.99 | 3.92; 3.96; 3.95 |
| B4 p50, µs | 79.9; 108.5; 63.5 | 311.3; 13,369; 409.6 |
| B4 p99, µs | 303.1; 426.0; 237.6 | 25,690; 42,992; 17,302 |
| B4 p99.9, µs | 15,467; 1,475; 524 | 41,943; 66,060; 24,117 |
| B4 maximum, µs | 47,451; 8,010; 3,084 | 83,387; 106,349; 47,230 |
| B4 p99 of the worst volume, µs | 6,029; 1,212; 459 | 54,526; 88,080; 35,652 |
| B4 p99 of the worst second, µs | 8,651; 606; 270 | 34,603; 46,137; 18,874 |
| B9 killed, ms | 101.3; 131.1; 94.4 | 610.3; 734.8; 623.6 |
| B9 frozen, ms | 986.4; 956.1; 920.3 | 1,349.0; 1,441.8; 1,148.7 |
| NBD, depth-1 write p50, µs | 63.5; 53.2; 67.6 | 69.6; 64.5; 67.6 |
| NVMe/TCP, the same | 92.2; 63.5; 58.4 | 77.8; 75.8; 75.8 |
| Library, the same | 53.2; 34.8; 32.3 | 45.1; 48.1; 42.0 |
| NBD, write IOPS at depth 32 | 78,461; 85,677; 83,910 | 50,153; 48,086; 50,808 |
| NVMe/TCP, the same | 41,275; 55,202; 55,780 | 41,146; 38,721; 30,648 |
| Library, the same | 101,673; 125,032; 120,369 | 72,407; 75,347; 77,212 |
| NBD, read IOPS at depth 32 | 76,237; 117,284; 120,507 | 102,810; 114,306; 91,139 |
| NVMe/TCP, the same | 102,930; 109,742; 113,922 | 99,055; 80,103; 92,645 |
| Library, the same | 160,009; 174,481; 166,058 | 132,301; 117,763; 124,429 |
| Time that the VM's CPUs waited for the host, s | 2.69; 2.48; 1.21 | 0.51; 15.02; 0.58 |

The host disturbed the second run of 1.1.0. The cause of the 47 ms maximum in B4's first run of 1.2.0 is unknown.
B9's 4 GiB ballast differs between the commits: that of 1.2.0 is excluded from `fork`, so the exit sentinel does not inherit it.

## The peers of release 1.2.0

Each round ran in this order. `first` is a7bf712b, and `old` is 1.1.0 with the current method.

```
== round 1 02:01:52 21.13
B3 current  unstriped.best_iops 746787  unstriped.p99_us 217.1  unstriped.depth 15  full.best_iops 666646  full.p99_us 249.9  full.depth 15  default.best_iops 355883  default.p99_us 217.1  default.depth 5
B3 old  unstriped.best_iops 245257  unstriped.p99_us 213.0  unstriped.depth 5  full.best_iops 296333  full.p99_us 278.5  full.depth 9  default.best_iops 225334  default.p99_us 278.5  default.depth 5
spdk plain best (iops, median job p99, worst job p99, depth) (960752, 260, 306, 28) [(589333, 82, 86, 5), (742400, 115, 130, 9), (835218, 172, 189, 15), (848977, 249, 277, 22), (960752, 260, 306, 28), (970409, 323, 353, 36)]
spdk tls best (iops, median job p99, worst job p99, depth) (115589, 163, 197, 2) [(95295, 101, 103, 1), (115589, 163, 197, 2), (121020, 372, 431, 5), (123022, 620, 651, 9)]
first {'best_iops': 177208, 'iops': 177208, 'p99_us': 188.4, 'depth': 2}
vitastor (iops, p99) by depth: 1 [36451,285] 4 [92464,610] 32 [195078,3523] 128 [287526,9372]
== round 2 02:05:13 9.27
B3 current  unstriped.best_iops 766559  unstriped.p99_us 225.3  unstriped.depth 15  full.best_iops 634626  full.p99_us 270.3  full.depth 15  default.best_iops 429630  default.p99_us 286.7  default.depth 9
B3 old  unstriped.best_iops 291064  unstriped.p99_us 294.9  unstriped.depth 9  full.best_iops 295230  full.p99_us 294.9  full.depth 9  default.best_iops 178375  default.p99_us 180.2  default.depth 2
spdk plain best (iops, median job p99, worst job p99, depth) (853944, 247, 273, 22) [(567315, 91, 92, 5), (702834, 123, 144, 9), (776375, 178, 219, 15), (853944, 247, 273, 22), (864598, 312, 337, 28), (890283, 389, 419, 36)]
spdk tls best (iops, median job p99, worst job p99, depth) (107321, 176, 193, 2) [(88248, 110, 115, 1), (107321, 176, 193, 2), (104112, 430, 468, 5), (104179, 774, 874, 9)]
first {'best_iops': 164239, 'iops': 164239, 'p99_us': 204.8, 'depth': 2}
vitastor (iops, p99) by depth: 1 [33344,317] 4 [88837,610] 32 [192644,3457] 128 [293065,8094]
== round 3 02:08:39 10.27
B3 current  unstriped.best_iops 750366  unstriped.p99_us 213.0  unstriped.depth 15  full.best_iops 593701  full.p99_us 278.5  full.depth 15  default.best_iops 353064  default.p99_us 213.0  default.depth 5
B3 old  unstriped.best_iops 321150  unstriped.p99_us 286.7  unstriped.depth 9  full.best_iops 251807  full.p99_us 225.3  full.depth 5  default.best_iops 147180  default.p99_us 204.8  default.depth 2
spdk plain best (iops, median job p99, worst job p99, depth) (854033, 300, 324, 28) [(586719, 88, 94, 5), (718331, 121, 132, 9), (815939, 184, 193, 15), (834918, 257, 332, 22), (854033, 300, 324, 28), (870329, 384, 414, 36)]
spdk tls best (iops, median job p99, worst job p99, depth) (108869, 182, 198, 2) [(94351, 103, 108, 1), (108869, 182, 198, 2), (115192, 387, 456, 5), (119584, 667, 741, 9)]
first {'best_iops': 187213, 'iops': 187213, 'p99_us': 180.2, 'depth': 2}
vitastor (iops, p99) by depth: 1 [36688,301] 4 [93909,602] 32 [201073,3523] 128 [306908,8356]
```

Release 1.0.0, in plain text, had reached 1.47x (1.28 to 1.57) unstriped and 0.80x striped. That SPDK had 10 client cores and 4 targets of 2, and made only 409k.
