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

## Backlogs and spare time

An open loop of 300,000 writes/s on 4 targets delivered 93,000 to 124,000, although a closed loop reaches 435,000.
Thousands of writes waited in the store, each with a copy of its data and a scan of a long hash bucket. All figures
here are single runs on a machine that other jobs were loading.

| Change | Reason | Result |
|---|---|---|
| Background slices wait for a loop iteration without other work (`wait_for_spare_time`) | A fixed pause of 40 µs still put slices into the busy periods that set the tail | Not measured by itself |
| 2,048 buckets for waiting operations instead of 128; slices in proportion to the writes of the iteration; inline writes no longer wait for a poll | A slice of at most 40 µs cannot keep up with an iteration that receives 2 MiB | 124k and 162k IOPS: no clear gain |
| Commit at 128 KiB instead of when idle; a tail may overshoot by up to 64 MiB if the drive has room | The batch left the CPU's cache before its commit; a tail limit of 16 MiB is 8 such iterations | 150k: no clear gain |
| Inline reads may exceed 256 KiB per iteration by what the iteration wrote | The real cause: evacuation got 64 blocks per iteration, so a checkpoint took 28 iterations and always reached the throttle | 217k |

Together, `store_bench --drive-size 512M --fill 0.125 --segments 128 --skewed --queue-depth 512` went from 149k to 276k
IOPS. The first three guesses came from profiles. The cause showed only when each wait printed its reason and each
checkpoint phase printed the tail size. In the cluster run two of the four targets still used 2.5 times the CPU of the
others before the last change; that was not profiled again.

A wrong guess about 8 and 16 KiB writes: that the store handles them badly. It takes 2.2 µs per block for skewed writes
of 1, 2 and 4 blocks alike, and 1.6 µs for sequential writes of 128 KiB, which it never moves. The benchmark had measured
the growth of its sparse files, at 2.2 µs per page on tmpfs and more where the hypervisor has to supply the page. The
same holds for the deployment's shape: its drives grow to 400 MiB for 60 MiB of data, and the store's p99 was 121 µs
while they grew and 51 µs afterwards. Slower growth would not help, because moving a block costs as much as a new page.

## First writes on disk

`twinblock bench --no-prefill --distribution uniform` at 4 x 32 on ext4, three alternating runs of 1.5 s near `e150ad3`:

| | Thousand IOPS | Of `mirror_floor` |
|---|---|---|
| `mirror_floor` | 107, 104, 111 | |
| Sparse files, new zones zeroed (kept) | 57, 64, 63 | 0.53 to 0.62 |
| Sparse files, no zeroing | 66, 64, 67 | 0.60 to 0.62 |
| Files without holes (one run) | 99 | 0.92 |

So the gap is the file system's allocation, which `mirror_floor` pays before it starts. Zeroing doubles the bytes, and
not zeroing adds metadata writes to each commit; the two cost nearly the same under load, and zeroing wins at depth 1.
Block devices were zeroed too, for no reason, and no longer are.

An aged drive is bound by the disk's 81,000 random writes per second: 70% of the blocks move into scattered holes, which
allows about 33,000 mirrored writes per second. Nothing was changed there.

## Write amplification with 4 KiB sectors

The limit is 3 at 80% full. With 4,096-byte sectors and one write per commit the store takes 3.6, and no tuning of
this design reaches 3:

- A block and its version are more than one sector, so the commit writes two.
- The log can hold at most the 20% of the drive that data does not, and half of that is record headers. A block
  therefore stays in the log for at most 0.1 / 0.8 overwrites per block, and survives with a probability of at least
  e^-0.125 = 0.88. Each survivor is written once more.
- That is 2.88 before any metadata. The memory limit allows about one to four writes per map page and checkpoint,
  which adds 0.3 to 0.7.

Measured with `store_bench --drive-size 512M --fill 0.8` on such a disk: 3.61 at depth 1, 3.13 at depth 3 and 2.72 at
depth 4; with 512-byte sectors, 2.18 at depth 1.
A run of 15 s at depth 1 on a 128 MiB drive splits its 3.54 into 2.02 of log, 1.02 of moved blocks and 0.50 of metadata.
Without any metadata that is still above 3. Converting such a log zone to a slot zone does not help either: it frees no
zone, and the log needs whole zones.

The way below 3 is to write the block straight into a free slot, in parallel with a log record that holds only its
entry: 2 plus metadata, and no move. It needs two durable writes per commit, random instead of sequential ones, and slot
allocation outside the checkpoint, on which the crash safety of the allocator rests. Not built.

## The store's share of B1

A profile of B1 at `4375f55` had 24 µs of CPU per mirrored write. The two stores took 6.6 of them: `pwrite` 3.2, `pread` 1.3,
appending 1.1, map merges 0.8 and settles 0.3. Reclaim moves 0.14 blocks per write, each with a cold read and a cold write,
and is about a third of the total. No function of the store's own code takes over 0.3 µs.

`store_bench --drive-size 2G --fill 0.25 --segments 128 --aging-passes 5`, three runs, twelve cases at once on an idle VM:

| Variant | Moved per write, skewed; uniform | CPU per write, skewed, µs | The same, uniform |
|---|---|---|---|
| Unchanged | 0.12; 0.09 | 1.66-2.48 | 1.69-2.08 |
| Garbage up to half of the spare space | 0.11; 0.09 | 1.79-2.09 | 1.71-2.42 |
| Garbage up to three quarters of it | 0.09; 0.05 | 1.69-2.08 | 1.98-2.09 |
| A tail of 64 instead of 32 blocks per map page | 0.11; 0.08 | 1.57-2.15 | 1.77-2.07 |
| The last two together | 0.11; 0.08 | 2.16-2.48 | 1.84-2.10 |
| Overlay chunks of 512 bytes instead of 1 KiB | 0.12; 0.09 | 1.57-2.51 | 1.96-2.30 |

No difference in CPU exceeds the noise. Only more garbage reliably moves fewer blocks, and a preallocated drive now allows
it (`8678ec9`). The longer tail and the smaller chunks were dropped.

## Not done

- More garbage in a sparse file that is mostly empty. It would cut the 10% of blocks that are moved, but the file is already three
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
