# Store layout

## Problem

A 4 KiB write must be durable after one device write and no read. Its metadata is 32 bytes, but RAM allows 2
bytes per block, so the map must be paged. The drive must run at 80% full with a write amplification of at most
3, and a sparse volume must not cost more than its blocks.

## What all options share

Writes go to a zoned log, and their addresses into an in-memory overlay. A checkpoint merges the overlay into
copy-on-write map pages of up to 128 extents, split by key range so that scattered blocks share a page. Each
page's highest version is in memory, so a write reads metadata only if it is not above that.

Reclaim finds live blocks by scanning the map, not through a reverse map. The checkpoint is then the only
writer of pages and allocation state, and a move can never race with a write.

## Options

1. **Destage.** Every checkpoint copies its whole tail. An overwritten block goes to the slot that it had.
2. **Compaction.** Blocks stay in the log. The emptiest zones are copied to free zones, again and again.
3. **Hole filling** (chosen). Blocks stay in the log. The survivors of the emptiest zones move once, into the
   holes of slot zones, and slot zones are never cleaned.

`experiments/store-designs/compare`, on an idle 32-core AMD EPYC VM: one shard, depth 32, drives of 2 GiB on
tmpfs (nine cases at once) and 512 MiB on ext4. Ranges are over six runs, alternating `af9a39e` and `ce81e9b`,
which differ only in a path that the benchmark does not reach. Latency at saturation is mostly queueing.

| Case | Design | IOPS, thousands | p99, µs | Write amplification |
|---|---|---|---|---|
| tmpfs, 25% full, uniform | Hole filling | 344-473 | 107-164 | 1.19 |
| | Destage | 145-213 | 311-442 | 2.02 |
| | Compaction | 308-431 | 125-176 | 1.25 |
| tmpfs, 80%, uniform | Hole filling | 145-180 | 360-451 | 2.04 |
| | Destage | 148-166 | 401-475 | 2.29 |
| | Compaction | 82-86 | 754-901 | 5.5 |
| tmpfs, 80%, skewed | Hole filling | 167-226 | 320-434 | 1.77 |
| | Destage | 204-247 | 360-524 | 1.72 |
| | Compaction | 106-115 | 1,409-1,540 | 4.1 |
| Disk, 80%, uniform | Hole filling | 44-67 | 1,475-2,687 | 2.02 |
| | Destage | 30-59 | 1,442-3,605 | 2.31 |
| | Compaction | Collapses on a drive this small; see below | | |
| Disk, 80%, skewed | Hole filling | 50-66 | 1,802-2,753 | 1.81 |
| | Destage | 23-60 | 1,999-7,078 | 1.79 |
| | Compaction | 25-41 | 1,868-3,080 | 4.5 |

The missing case is a matter of size, not of the medium. With uniform writes the compaction variant collapses on small
drives: write amplification was 175 on a disk of 128 MiB, and 81 and 267 on tmpfs drives of 128 and 512 MiB, at 1,100 to
3,700 IOPS. Writes waited for every checkpoint. The likely cause is that the fixed reserves leave too little garbage in
the zones that it can clean. With 1 GiB it finishes. Three alternating runs at `ce81e9b` of `--directory /var/tmp
--drive-size 1G --fill 0.8 --aging-passes 1 --seconds 2`, beside other jobs, so the times are rough:

| Disk, 1 GiB, 80%, uniform | IOPS, thousands | p99, µs | Write amplification | Heap, MiB | Restart, ms | Read, µs |
|---|---|---|---|---|---|---|
| Hole filling | 33-35 | 3,998-4,850 | 2.04-2.07 | 18 | 14-29 | 50-76 |
| Destage | 18-33 | 3,146-11,534 | 2.29-2.42 | 19-20 | 18-32 | 60-72 |
| Compaction | 14-24 | 4,456-9,962 | 5.70-5.80 | 18 | 15-20 | 68-107 |

The three share the map, so the rest hardly differs: 22 to 25 MiB of heap at 1.6 GiB stored (13 of them cache),
restart in 6 to 28 ms, and a read after a restart in 2.4 to 6.7 µs on tmpfs and 40 to 86 µs on disk.

Hole filling matches compaction on an empty drive, where it is more than twice as fast as destaging, and matches
destaging on a full one. Destaging is slightly ahead on tmpfs with skewed writes at 80%.

The compaction variant is not the best possible one. It pays for the shared reserves and for checkpoints that
free space only when they end. The ideal for uniform writes at 80% is 2.7 before headers and metadata, so it
could not have stayed under 3 by much.

Each design by itself, at `ce81e9b` and 80% full. These are single runs on a loaded machine, so the times are rough.
The first four rows are for a 6 GiB drive with a 1 MiB cache, and the last two for 10,000 writes/s in an open loop, all
on tmpfs.

| | Hole filling | Destage | Compaction |
|---|---|---|---|
| Heap growth from 1.6 to 4.8 GiB stored, MiB per TiB | 420 | 380 | 420 |
| Device reads per cold read | 1.95 | 1.95 | 1.95 |
| Restart, ms | 35 | 43 | 32 |
| Write amplification | 2.39 | 2.68 | 5.13 |
| p99 below saturation, uniform, µs | 66 | 76 | 172 |
| The same, skewed | 65 | 56 | 143 |

On disk, with 512 MiB drives and skewed writes, restart took 14, 28 and 14 ms, and a read 65, 86 and 72 µs.

## Memory

With a 1 MiB cache at 80% full, the heap was 12.8 MiB for 8 GiB stored and 21.0 MiB for 32 GiB: 350 MiB per TiB
(one run each; a projection beyond 32 GiB). Write amplification was 2.5 and 2.7, because the overlay then holds
only about one write per map page. A cold read took 1.98 device reads.

## Wrong guesses

- That moving survivors into holes would suffice after a sequential fill. There are no holes then, only thin
  garbage in log zones. Converting those zones to slot zones in place fixed it, and needed aligned records.
- That a full drive gains from the freedom to leave blocks in the log. At 80% it still moves 70% of them.

## Known costs

- With 4,096-byte sectors and one write per commit, the record header doubles the log. Write amplification at
  80% is then 3.7 (simulated disk, 128 MiB), against 2.2 with 512-byte sectors and 2.0 with batches of 32.
- Zones filled by small commits are unaligned and cannot be converted. Filling a drive that way copies them all
  while it goes from about 78% to full.
- Slot zones are not compacted. After a mass deletion of scattered blocks their space is reused, but is not
  returned to the file system.
