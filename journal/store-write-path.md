# Store write path and background work

Each section is one change. Unless it says "idle machine", a figure is a single exploratory run of `store_bench`
or `fio` on a 32-core VM that other builds were loading, so trust only large differences.

## Roofline

One replica write needs one copy into the commit buffer, its share of one `pwrite` (0.9 µs per block on tmpfs in
the profile of `twinblock bench`), one map insertion, and one insertion and removal in the unsettled set. The
store alone takes 1.6 to 1.8 µs per write at depth 32 on a drive that is 25% full, reclaim included, and 2.7 µs
at one write per commit. At 80% it takes 5 to 6 µs, because 70% of the blocks are copied once, with a system call
each way.

The disk (ext4, direct IO, `fio`): a durable 4.5 KiB append takes 158 µs in written space and 395 µs in
allocated but unwritten space. It does 81k random writes and 124k random reads per second without sync.

## Changes

| Change | Problem | Gain |
|---|---|---|
| Hash waiting operations by stripe unit, and let only the first waiter of a class test for space | One list made ordering quadratic. An open loop that fell behind once never recovered: the first benchmark ran for 10 minutes until it was killed. | Recovers from a backlog |
| Batches of 4 blocks on an inline drive, and pauses while a checkpoint is ahead | The first version detected an inline drive by "completes without suspending", which the real drive never does, so it copied 128 blocks at a time | 10 drives at 100k/s, skewed: p99 377 to 53 µs |
| Admit writes at the pace of the checkpoint | Longer slices did not help, because the drive polls after 256 KiB anyway. The tail reached its hard limit and writes stopped. | 80% full: maximum 67 ms to 0.5 ms |
| Align large records and convert their zones to slot zones; let evacuation grow the file; start it early | After a sequential fill, garbage is spread thinly over every zone. Copying a zone to a free one gains 10%, so the first reclaim took 11 checkpoints with writes stopped. | The stall fell from 11 checkpoints to 5-9 ms. Write amplification 2.40 to 2.10. |
| Separate slot zones for map pages and data | Data filled the holes of map zones, which never became free again | Stops a loss of about one log zone per checkpoint |
| Zero new zones on a disk, in bursts | Unwritten extents | Idle machine, depth-1 p50: 623-688 to 344-500 µs |
| Read evacuated blocks in source order on a disk | One random read per moved block | 80% full: 34k and 43k to 41k and 49k IOPS |
| Freeze by a generation number | Walking 700 segments stopped the shard for 750 µs | Constant time |
| Prefetch the map during the block copy | Serial cache misses with thousands of segments | Not separable from noise: 3.75 and 4.34 to 3.02 and 4.13 µs |
| Zone summaries | Replay read all data of the tail | A 230 MiB tail is recovered with under 50 MiB of reads |
| Count the overlay memory limit in the pacer | A tail limited by memory ran to twice the limit and stalled for 200 ms | RAM 750 to 350 MiB per TiB. Write amplification with a 1 MiB cache rose from 2.0 to 2.7. |

Together, on the disk of an idle machine (`bench/store/measure-disk`, three alternating runs of `9e89a04` and
`6ff9cf8`): mirrored writes on 80% full drives rose from 15-20k to 31-35k IOPS. First writes stayed at 51-66k,
against 99-129k for `mirror_floor`, whose log is written in advance.

## Not done

- More garbage on an empty drive. It would cut the 10% of blocks that are moved, but the file is already three
  times the live data, and growing it costs more per write than moving does.
- Two commits in flight. `fio` showed 1.55 times the throughput at 1.35 times the latency, and recovery could no
  longer tell a torn record from a damaged one by its successor.

## Bugs

| Bug | Found by | Regression test |
|---|---|---|
| A new drive on a full file system could not store its first record, so its group never activated | The cluster simulator | `NewStoreOnFullFileSystemAcceptsRecords` |
| After a restart on a full file system, the first zone that had lost its space hid all later zones that still had theirs, and even a deletion got "no space" | The overload property test | `DeletionWorksAfterRestartOnFullFileSystem` |
| Data loss: after a restart, the first zone of the tail could have no unmerged block and was converted to slots while replay still needed its records. A second crash during that checkpoint left a drive that refused to open. | The cluster simulator, in 1 of 3.5 million seeds | `TailZoneIsNotConvertedBeforeItsCheckpointIsDurable` |
| A drive whose reads all failed would have had its blocks recorded as damaged | Reading the code | `UnreadableDriveFailsInsteadOfLosingBlocks` |

The crash property test (450 further cases) and the fuzzer (190,000 inputs) found nothing.
