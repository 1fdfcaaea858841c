# IO submission

**Problem.** A mirrored write is two TCP round trips and two appends. Which io_uring features make those cheaper?

**Setup.** 32-core AMD EPYC VM, Linux 7.3, loopback TCP, tmpfs. Figures are medians with ranges of three alternating
runs on an otherwise idle machine, unless marked exploratory. The host had other tenants, and the ranges show it. The
variants are in `experiments/io-submission`.

## Sockets

Chosen: the ring reports readiness with a multishot poll, and `recv` and `send` are plain non-blocking system calls.
The kernel then never holds a buffer of a stream, so closing, pausing and handing a socket to another process need no
cancellation protocol, and one 256 KiB buffer per loop stays in the cache for 20,000 connections.

| Variant, each by itself | B1, thousand IOPS per core | B2 p50, µs |
|---|---|---|
| Chosen design | 37.5 (37.2 to 38.2) | 37.9 (37.9 to 41.0) |
| Multishot receive with provided buffers | 40.7 (36.5 to 42.7) | 32.8 (32.3 to 37.9) |
| Sends through the ring | 40.1 (38.1 to 48.4) | 36.9 (32.8 to 37.9) |
| Sends through the ring, zero-copy | 39.1 (36.4 to 45.0) | 35.8 (33.8 to 50.2) |
| tmpfs IO on io_uring's workers | 23.4 (21.8 to 23.9) | 100 (90 to 102) |

This comparison had a flaw: 1 s of warm-up left the sparse drives growing, and the first row always ran first. Rows
whose switch has no effect at depth 1 also spread from 29 to 42 µs. So it separates only the last row. An earlier
comparison of all three ring features together (multishot receive, ring sends, registered files) was a loss:

| | B1, thousand IOPS per core | B4 p99, µs |
|---|---|---|
| Chosen design | 47.2 (44.2 to 50.1) | 852 (770 to 1,442) |
| All three | 39.2 (36.1 to 46.1) | 967 (770 to 8,651) |

The arithmetic agrees. A system call costs 0.2 µs and a loopback message 6 to 12 µs, so removing every system call
could gain 3%, less than the ring's own request handling. Zero-copy send cannot help on loopback, which copies anyway;
it may on a real NIC with large IO, which could not be tested.

## Drives

tmpfs refuses non-blocking IO, so io_uring hands every request to a worker thread: 40% fewer IOPS per core and three
times the latency (last row above). The loop therefore does tmpfs IO itself, and polls after each 256 KiB of reads. Anything that
can hang still goes through the ring.

Wrong guess: that `fallocate` could stay on a worker. It holds the inode lock for a whole zone, and the loop's next commit
spun on that lock (`rwsem_spin_on_owner` in the profile). It now runs inline in steps of 16 KiB, larger under load.

On disk, `experiments/io-submission/measure-drive` times durable direct appends with `fio`, one variant at a time (ext4
on a virtual disk, five alternating runs). Medians; each ring variant also had runs with a p50 of 3 to 4 ms, probably
because its worker thread shared a core with another job.

| Variant | 8 KiB: IOPS | p50, µs | Submitter's CPU, µs | 128 KiB: IOPS | p50, µs | Submitter's CPU, µs |
|---|---|---|---|---|---|---|
| Ring (chosen) | 2,315 | 261 | 57 | 2,008 | 326 | 76 |
| Registered buffers | 2,318 | 276 | 52 | 2,236 | 313 | 69 |
| Registered file | 2,222 | 301 | 56 | 1,990 | 326 | 71 |
| Always on a worker thread | 1,623 | 358 | 39 | 1,445 | 457 | 59 |
| Blocking call on the same thread | 4,754 | 194 | 58 | 3,447 | 268 | 84 |
| Ring, two in flight | 5,755 | 210 | 30 | 3,206 | 440 | 56 |

Registered buffers and files are within the noise. A blocking call saves about 60 µs, but stops the shard's other
drives and connections for the whole write, and for good if the drive hangs. Two commits in flight gain the most, and
are not built because recovery tells a torn record from a damaged one by its successor.

Not built: mapping tmpfs files, which would save about 1.5 µs of page cache lookups per write. It helps no real drive,
`mirror_floor` pays the same cost, and a truncated file would raise SIGBUS.

Bug, found in review: the alignment was the logical sector size. On a device with 4 KiB physical sectors a torn
512-byte append could have damaged the acknowledged record beside it. It is now the physical size.

## Congestion control

The machine's default is BBR. In a profile of 1 MiB writes, its pacing timers took 350 of the 1,060 µs of send time per
MiB. With CUBIC, 1 MiB reads went from 589 (555 to 600) to 726 (642 to 807) IOPS per core, and writes from 306 (241 to
323) to 319 (237 to 372), on a busy machine. Small messages cost the same under all three algorithms
(`bench/kernel_costs.cpp`). Sockets now replace BBR and keep any other choice.

## Authentication

A handshake takes about 1 ms of CPU per side. Handshakes on one loop take turns, one record per poll, and started ones go
before new ones. The first version wrapped the socket in a second object to carry the peer's identity, which cost a
cache miss per message (0.4 µs per write in B4's profile). The handshake now returns the socket itself.

## Kernel 6.1

The 54 runtime tests of the time passed on Debian's 6.1.0-61 kernel in QEMU, with direct IO on ext4.
