# The library on patterns other than the main job

`library_benchmark` times each operation of the C API; `docs/library.md` has the table.

## Appends of 512 bytes

An exclusive partial write reads its block and then writes it: two round trips. But the attachment is the only writer,
so after a successful partial write it knows the block. It keeps the last four such blocks, and drops one before any
higher sequence is assigned to it. Every failed write that may still be in the network then has a lower version, so
the read's grant for T6 is not needed either. A miscompare against the cached block is confirmed by a read, since a
fenced attachment must not answer from memory.

An append takes 28 µs, like a full-block write. An unaligned write, which still reads, takes 62 µs. The simulator
takes this path about 1.5 times per seed (`client_cached_base`); the design's model does not include it.

Not built: merging queued partial writes to one block, which would shorten a burst of 32 appends (435 µs). If one of
the merged writes times out, the others must stop resending its bytes, and that did not seem worth the risk.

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

## Unexplained

On the idle VM, 1 MiB reads took 785 µs in the exclusive pass and 454 µs in the shared pass, although both use the same
code. The exclusive pass runs first, on a new cluster. The development machine shows no such difference.
