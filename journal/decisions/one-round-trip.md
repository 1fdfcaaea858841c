# A small commit can take one round trip

## Problem

An ordered commit waits for the drive twice. Writing data and record together makes an interrupted data write look like later damage, and
[the log's design](sector-log.md) lists the schemes that fail on that. Only the previous hash of each sector tells the two apart.

## Result of this change alone

| | Ordered | Unordered |
|---|---|---|
| `store_at_scale` at 10,000 writes/s: p50; p99, µs | 44 to 45; 106 to 131 | 29 to 30; 81 to 90 |
| The same: CPU per write, µs | 5.6 to 7.5 | 7.8 to 8.5 |
| Disk, two targets, depth 1: p50, µs | 238 (234 to 295) | 205 (180 to 344) |
| The same at depth 4 | 311 (287 to 369) | 279 (242 to 385) |

The disk rows are five alternating runs on a busy machine, where `mirror_floor` had 127 µs. That disk has a volatile cache and no FUA, so each of the two
writes still needs its own flush. One flush for both was not tried.

**Ordered commits stay the default.** B5 and the single store favour unordered ones, but B4 is limited by the shards' CPU time, and they add about 2 µs per write
and the system calls of a read. B4 on modelled NVMe was not measured, because no idle machine was free. A fifth of it on a saturated machine had a p99 of 28 ms to 1.6 s with either setting,
and was worse unordered in all three pairs. On tmpfs nothing changes. An idle B4 on modelled NVMe should decide again.

## What the first patch had missed

- **The previous content must be durable.** A new zone's content, a zone summary and a discard are not. A power loss would then leave a third content,
  and a torn block. The store syncs once for each list of write zones.
- **A successor proves the data.** The patch dropped a record before a partly written successor, whose sectors then made the next opening fail.
- **New zones of a sparse file were zeros**, which prove nothing. Each sector now starts with a hash of its offset.
- A read of a free slot must not fail the drive, so it does not use the retries of data reads.

## Checks

`SmallCommitFaultTest` takes a power loss at each drive write, damages up to three units, and loses power again during the opening. It ran with nine seeds.
Of five mutations of the writer and the reader it caught one, and with the direct tests two. The other three got tests of their own, which were not run against them.

The simulator draws both options. 20,000 seeds and 6,000 with `--destroy-data` ran at d0804d0c. One failed, with a late timeout in the node daemon
that `docs/known-issues.md` lists. Only about one seed in 250 opens a drive with interrupted data, so the unit tests carry most of that case.

`InterruptedCopyFetchesThePreviousContentOfAWriteTornAfterItsJoin` failed once the store synced and read after its first write. The test has a race: if the
syncing replica disproves the torn write first (R8), the block is rightly rolled back. Without any such read it fails for 8 of 100 sequences of jitter.
The reads now start after eight commits, when the mean batch size is known, which gives the test its former sequence. The race remains.
