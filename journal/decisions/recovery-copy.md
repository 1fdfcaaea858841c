# Comparing and throttling in the copy

## Problem

A rejoin must move bytes in proportion to what changed, a sparse 40 TB target must be compared quickly, and the
copy must keep foreground p99 under 2 ms.

## Digest

| Option | Outcome |
|---|---|
| A hash of the run list | Two stores split equal content differently, after partial settles or discards, so equal ranges would differ. Not built. |
| A hash per block | Canonical, but a 2 TB discard is 500 million blocks. Not built. |
| A hash tree in the store | No scan at a rejoin, but an update on every write, on the main path. Not built. |
| A sum of `H(state) * (P(end) - P(start))` over runs | Canonical, because adjacent terms cancel, and constant time per run. Chosen. |

The price is a scan of all metadata of the group on both sides, at each rejoin and merge.

Each digest also carries counts of runs and data blocks. They select between another level and the list, and
give the estimate of the remaining bytes. Streaming data without lists, for a range that is empty on the
destination, was dropped before it was built: live writes make every range non-empty within seconds, and a list
costs only 0.8% of its data. Measured overhead over the block data: 1.6% for a rebuild, and 17% for a rejoin with
1,000 scattered blocks changed among 262,144.

A merge after a restart of all replicas could compare only the unsettled blocks. It compares everything, because
that also repairs a rollback that is too recent for the manager to have noticed.

## Throttle signal

1. The target's own request latency. It omits the time that a request waits in its socket while the loop copies.
2. In addition, the share of pacing timers that ran late. This was a wrong guess: a stall of 3 ms delays 50
   requests but is one sample. In single exploratory runs the rate stayed far above the floor at a client p99 of
   1.4 to 3 ms.
3. In addition, the share of time by which the timer was later than the limit. Chosen.

The floor was first 32 MiB/s per drive. On a machine whose cores are oversubscribed the throttle sits at the
floor although the copy is not the cause, and a local cluster then rebuilt at 0.2 GB/s, so it was doubled.

## The benchmark

Thirty seconds at 1 GB/s or more need 30 GB on the dead target, and eight equal targets would need 240 GB of
memory. So the dead target holds one copy of every group. Single exploratory runs showed two mistakes:

- With one shard for all writes, p99 reached seconds even before the kill. It now has four.
- Its file was deleted at the moment of the kill, and the stall was 1.4 to 5 s. The likely cause is that the dying
  process freed the file before it closed its sockets; with the deletion a second later the stall is under 0.2 s.

## Latency limit and transfer size

`bench/rebuild/run --size-gib 6 --seconds 12`, three alternating runs each on an otherwise idle 32-core VM:

| Limit, commit | GB/s | p99 of the median second, µs | p99 of the worst second, µs |
|---|---|---|---|
| 400 µs, a25e68e | 1.15, 0.94, 1.24 | 1,737, 1,344, 1,212 | 1,966, 1,540, 1,376 |
| 800 µs, d79cfbd | 1.06, 1.23, 1.16 | 1,704, 1,278, 1,540 | 2,425, 1,704, 1,933 |

The higher limit gained no rate and exceeded 2 ms once, so it was reverted. The expectation was that the limit
sets the rate. The likely reason that it does not: a survivor's only event loop is saturated by about 200 MB/s in
each direction beside its foreground load, in iterations that are each shorter than the limit, and a shared write
waits for about four of them. A limit below 400 µs, and several shards per survivor, were not measured.

Transfers of 64 KiB instead of 128 KiB rest on one exploratory run each, with a p99 of about 1.5 ms against
2.9 ms, in which first-touch page faults also differed.

## The 30-second rebuild

The benchmark first sized its volume at 41% of the available memory, on the guess that two copies need little more
than twice their data. On a machine with 128 GiB the kernel killed two of its processes for lack of memory, and there
was no result. Sparse drives grow to about three times their live data under overwrites, which is the likely cause.

The drives are now on a private tmpfs with a size limit, and the surviving ones are only as large as that memory, so
they reclaim instead of growing. Source and destination must both fit: 128 GiB hold a volume of 40 GiB, which lasts
30 s only below 1.4 GB/s. The benchmark therefore sets `max_recovery_mib_per_second`. Repeating shorter rebuilds was
the alternative; it would not show a long copy beside reclaim on drives that fill up.

That choice found a stall. In a first run with 30 GiB, p99 was 360 to 620 µs until the drives were about 75% full, and
then 41 to 56 ms.

- Wrong guess: that the copy exhausts the log's room, so that writes wait for a whole checkpoint. Holding the copy back
  below two tails of room changed nothing (28 ms), and a trace showed that the room never fell below three.
- The cause: a checkpoint reserves slots for its evacuation and grows the file by just enough for itself, which is less
  than the margin that a data write needs. Writes waited until it had selected all of its zones. It now grows the file
  until half of the spare zones remain. `store_bench --copy-rate` reproduces the case on one core.

The first run on the limited tmpfs stalled for 4 s, most likely because the writes before the deletion of the dead
target's files filled it. The benchmark leaves 4 GiB for them.

Three alternating runs on an idle VM, `bench/rebuild/run --seconds 46`:

| Commit | Ceiling | Seconds | GB/s | p99 of the median second, µs | p99 of the worst second, µs |
|---|---|---|---|---|---|
| 8dad99e | None | 14.1, 14.3, 14.0 | 3.07, 3.01, 3.07 | 2,032, 1,344, 1,409 | 4,325, 1,540, 1,573 |
| 0d4324b | 195 MiB/s | 37.0, 34.2, 34.1 | 1.15, 1.24, 1.25 | 492, 623, 401 | 6,554, 1,638, 1,344 |

The rows differ in both code and ceiling, so they do not show what the changes gained. The first run of each was the
worst, also before the kill; the hypervisor supplying untouched memory is the likely cause, but that is not shown. In
the other two runs of 0d4324b the worst second was the one after the kill, and the later ones stayed under 1,200 µs.
Two shards per survivor instead of one took the old code from 1.15 to 3 GB/s.

The second of the kill has a p99 of 59 to 88 ms in all runs. It would need a stall under 12 ms, and the kernel alone
takes about 20 ms to close the sockets of the dead process.

## Spare time

At the deployment's load a failover leaves the survivors over 90% busy, and the floor of 64 MiB/s per drive took
another 16% of each shard: p99 reached 50 ms. A lower floor would slow every rebuild on a noisy machine, where the
latency signal is always above the limit. So the floor stays, and a request also waits for a loop iteration without
other work, for at most 8 ms. A unit test shows the rate on a saturated shard. The effect at the deployment's load is
not shown: the one run was overloaded by other jobs before the kill.

## The slow seconds

The 30-second rebuild exceeded 2 ms in a few seconds of most runs, with up to 5.8 ms. A temporary build logged every loop
iteration over 700 µs with its time in `pwrite`, `pread`, `fallocate` and TLS, every gap in a polling loop, every write that
waited for space, and every checkpoint. It skipped the final verification. Each figure below is a single run on an idle VM,
with a volume of 14 to 25 GiB, so small differences mean nothing.

Wrong guesses: checkpoints, map merges, the final epoch change and the number of epoch changes. No write waited for space
in any run, and a kill takes one epoch per group, all proposed within 1 ms. There were three other causes:

| Cause | Evidence | Change | Gain |
|---|---|---|---|
| The hypervisor takes back free memory after 2 s. Once the survivors had used up the pages of the deleted files, a step of `fallocate` took 1 to 3 ms. | Long iterations appeared only in the last seconds and before the kill, and were nearly all `fallocate` | Method: the benchmark allocates the files, as the others do | Worst second at an unlimited rate: 6,160 to 2,032 µs |
| All copies started at once, and each connected to its source. A handshake has several steps of 0.7 to 1.3 ms on the event loop. | 104 long iterations in the first second of copying, nearly all TLS | Product: copies to a drive start 500 ms apart | That second: 1,737, 1,868 and 2,032 µs before; 1,278 to 1,770 µs in six runs after, which also had a lower latency limit |
| Each of the 6 load generator threads was 45 to 65% busy. At times one ran slowly for 40 ms and saturated. | Seconds with a p99 of 3 to 10 ms had long iterations in the clients and almost none in the targets | Method: 11 threads | Worst second at 1.1 GB/s: 10,224 to 1,311 µs, with the same binary |

So two of the three were the benchmark's, and a sparse file on tmpfs in such a VM still has the first.

The first attempt allocated half of each surviving drive and the rest in the background. A copy at 3 GB/s overtook that,
so a run with default settings now uses a volume whose drives all fit. Allocation in the background uses page faults,
because `fallocate` holds the inode lock.

The latency limit, at an unlimited rate and with allocated files:

| Limit, µs | GB/s | p99 of the worst second after the first, µs |
|---|---|---|
| 400 | 2.55 | 1,442 |
| 250 | 2.59, 2.82 | 1,344, 1,704 |
| 200 (chosen) | 1.81 | 1,278 |
| 150 | 2.20 | 1,278 |

The evidence for 200 is weak. It gives up rate, of which there is twice the requirement, for some margin below 2 ms.
The aim of 600 µs is out of reach while handshakes run on the event loop.

About 150 long iterations remain in the first second of copying, mostly TLS. The likely source is the repair of blocks that
the failover left unsettled, which starts at the same time on connections of its own. Spacing those would delay R3.
Moving the handshake's cryptography to another thread would remove all of them; not built.

### The second of the kill

One traced kill: the manager saw the connection close after 51 ms, had proposed all epochs at 53 ms and activated them at
59 ms, and the replicas served at 66 ms. The longest stall was 100 ms. Every write of this benchmark involves the dead
target, so a p99 under 2 ms needs a stall under 12 ms, which even immediate detection would not give. With 11 client
threads the backlog clears sooner: the stall was 66 to 84 ms, against 80 to 133 ms with 6.

### Busy targets

One of 4 targets killed at B4's shape, with the limit at 250 µs; p99 per second in ms:

| Writes/s | Before the kill | First second of copying | Later seconds |
|---|---|---|---|
| 100,000 | 0.8 to 2.2 | 9.2 | 0.5 to 1.5 |
| 200,000 (B4) | 0.9 to 37 | 33 | 2.4 to 63, also in the last seconds |

At half of the load the slow second is again mostly handshakes: these groups hold a few MiB, so each copy ends at once and
the next starts. At the full load the survivors' busiest shards are 84 to 97% busy, and p99 is above 2 ms before the kill
too. No setting of the throttle changes either.

## The release code

Commit 013db2c on a 32-core AMD EPYC VM that ran nothing else, with the default `--memory-gib`. 112 GiB of memory were
allocated and freed once beforehand. Each of three rounds ran B1, B11 and B4, then `bench/rebuild/run` (limited), then
`bench/rebuild/run --min-seconds 0 --seconds 24` (default). All six rebuilds completed, and none was discarded. The
baseline commit cannot run this benchmark.

| Rate | Round | GB | Seconds | GB/s | MB/s per drive | p99 before the kill, µs | Median second, µs | Worst second, µs | Second of the kill, µs | Longest stall, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Limited | 1 | 36.0 | 32.5 | 1.11 | 79 | 1,180 | 467 | 1,311 | 61,866 | 74.03 |
| Limited | 2 | 36.0 | 31.8 | 1.13 | 81 | 360 | 385 | 1,278 | 51,380 | 65.83 |
| Limited | 3 | 36.0 | 31.5 | 1.15 | 82 | 242 | 303 | 918 | 49,283 | 63.99 |
| Default | 1 | 28.9 | 9.0 | 3.21 | 229 | 311 | 983 | 1,245 | 56,623 | 72.66 |
| Default | 2 | 28.8 | 11.9 | 2.42 | 173 | 1,311 | 1,278 | 1,638 | 52,429 | 66.38 |
| Default | 3 | 28.9 | 9.6 | 3.00 | 214 | 475 | 950 | 1,180 | 48,234 | 60.57 |

No second of copying exceeded 2 ms. The second of the kill did in every run, by a factor of 24 to 31.

The virtual cores waited for the host for 16.6, 25.85 and 0.94 s in total in the three rounds, of about 400 s each. Round 3
had the lowest median and worst second at both settings. The default run of round 2 had 3,015 and 2,884 µs in two seconds
after the rebuild had ended, and 1,147 to 1,475 µs before the kill. Contention on the host is a possible cause, but the
wait was not recorded per second.

The first second of copying was the worst in only three of the six runs; in the others it was the second, third or fifth.

These runs replace single runs with `--memory-gib 76`: 1.10 GB/s for 23.7 s with a worst second of 1,311 µs, and
2.82 GB/s for 7.7 s with 1,770 µs.

## Bugs

| Bug | Found by | Regression test |
|---|---|---|
| Wrong data: salvage trusted the history of a rejoined replica for a block whose suspect, acknowledged version an older resent write had replaced | Code review | `SalvageDoesNotTrustAResentWriteThatReplacedASuspectBlock` |
| Wrong data: salvage restored a fenced client's write from a replica that the manager had rejoined but that crashed before it marked its suspect blocks | Code review | `SalvageDoesNotRestoreADroppedWriteOfAReplicaThatMissedItsRejoin` |
| The scrub ended silently when a full file system refused its position record | Code review | None |
