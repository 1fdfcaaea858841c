# The library on patterns other than the main job

`library_benchmark` times each operation of the C API; `docs/guide/library.md` has the table.

## Appends of 512 bytes

An exclusive partial write reads its block and then writes it: two round trips. But the attachment is the only writer,
so after a successful partial write it knows the block. It keeps the last four such blocks, and drops one before any
higher sequence is assigned to it. Every failed write that may still be in the network then has a lower version, so
the read's grant for T6 is not needed either. A miscompare against the cached block is confirmed by a read, since a
fenced attachment must not answer from memory.

An append takes 28 µs, like a full-block write. An unaligned write, which still reads, takes 62 µs. The simulator
takes this path about 1.5 times per seed (`client_cached_base`); the design's model does not include it.

## Bursts of appends

32 appends of 512 bytes at once took 489 µs, ten times as long as one write of the same 16 KiB, because each waited for
the previous write to its block. The holder of the local lock now also applies the partial writes that wait directly
behind it: 110 µs (94-114). The earlier worry was that a merged write keeps being resent after one of its parts has timed
out. That is harmless, since later writes of the block wait for the same lock. If the merged write fails, each part is
executed by itself, which is idempotent because the parts are disjoint. On a shared attachment another node could write in
between, so there the burst still takes 812 µs (667-955).

## Small writes beside a scan

This was the worst gap: 680 µs (606-772) for a 4 KiB write beside 1 MiB reads, against 29 µs alone. All eight replies
of 128 KiB were ahead of the write's reply on the same event loop. Two exploratory runs per window, on a busy machine:

| Chunks in flight | 4 KiB write beside the scan, exclusive, p50 in µs | 1 MiB read alone, p50 in µs |
|---|---|---|
| 16 | 575, 811 | 484-1,406 |
| 4 | 222, 230 | 442-584 |
| 2 | 122, 148 | 443-630 |
| 1 | 139, 235 | 1,246-1,862 |

Real drives need the deep window, so it shrinks only while the node has completed small IO in the last 10 ms: to 2 for
reads, and to 4 for writes. The value for writes is a guess, and the cost on a slow drive was not measured.

## Threads

With the library's own thread, a blocking 4 KiB write takes 36 µs, against 29 µs on the caller's thread. The waiting
thread spins for 200 µs before it sleeps, because a wake-up costs more than the IO.

## One busy volume beside another

No starvation was found. Beside 1 MiB writes at depth 16, a 4 KiB write takes 514 µs on the same node, where it waits for
the copies and sends of the one event loop, and 61 µs on another node; the p99 is under 2.2 ms in both cases. The window
stays per attachment: with one window per node, a stalled group would stop the large IO of every volume.

Commit 0d485ff, which polls for replies between flushes, made the write on the same node about four times slower. Two alternating
runs of `library_benchmark` at 4ffbcaf gave 1,990 and 2,404 µs, against 465 and 559 with `kMaxReplyPollCount = 0`; the busy
volume's rate was the same. The likely cause: each poll lets the busy volume start more chunks within one iteration of the
loop, and a blocking call returns only between iterations. Remeasuring the table of `docs/guide/library.md` found it.

## Large IO

Profiles of 1 MiB IO, 4 clients at depth 8, in percent of one thread:

| | Client idle | Client's own copies | Client's CRC | Target idle |
|---|---|---|---|---|
| Writes | 48 | 5 | 6 | About 1 |
| Reads | 22 | 16 | 4 | 26 |

Writes are limited by the targets. Reads could skip one copy by storing replies straight into the caller's buffer, for
about 5%, but a repair needs stable bytes (C2) and would have to read again. [large-reads.md](large-reads.md) has the later attempts.

## NBD and the command line

Single runs of 0.5 s with fio through NBD, p50 in µs at depth 1: 4 KiB write 76, first write 78, read 71, 512-byte append 83,
8 KiB write 86, 16 KiB write 84, 1 MiB write 725, 1 MiB read 897, 1 MiB discard 95. So NBD adds 40 to 50 µs to small IO.
Appends at depth 32 reach 116k IOPS. `volume create`, `list` and `show` and `cluster status` take 31 to 41 ms, and
`volume verify` of 256 MiB of data 291 ms. `volume update` takes 28 ms and `volume delete` 13 ms, for an empty
volume of 1 GiB or 1 TiB.

The release's run of `library_benchmark` found a regression that no other benchmark showed; see
[deployment-latency.md](deployment-latency.md#acknowledgements-reply-order-and-prefetching).
