# Paced checkpoints and deferred extents

## Problem

A checkpoint rewrote about one map page for each write of its tail, which took about 15 of the 50 µs per write in a profile of B4.
Under a deep queue it stopped writes for 187 ms on a modelled drive of 4 GiB, and for 860 ms in a prototype's benchmark with up to 48 GiB.

All figures below are single runs of `store_at_scale` on a loaded machine: modelled NVMe, virtual time, 80% full, a write unit of 4,096 bytes, and uniform writes.
The open loop has 10,000 writes/s. B4 was not measured with these changes alone.

## Pacing

The tail's slack exceeded the write count at which admission stops, so the gradual throttle never began. The stream was not paced, and a commit
could queue behind 128 page writes. The same commit made a merge cheaper, by updating the digest of a page that only gets overwrites.

| 4 GiB, before direct slots | Before | After |
|---|---|---|
| Open loop: p99; p99.9, µs | 1,146; 1,277 | 204; 1,900 |
| Longest write at depth 32; depth 128, ms | 38; 187 | 3.5; 13.7 |
| Depth 32: IOPS; CPU per write, µs | 43k; 15.5 | 57k; 8.2 |
| Sequential 128 KiB writes/s | 2,134 | 1,681 |

Smaller batches slowed evacuation, which probably explains the two losses. With direct slots and 8 GiB, p99.9 is 176 µs, sequential writes reach 7,518/s,
and the longest write of any phase takes 2.4 ms. On 4 GiB that are 92% full it takes 5.6 ms.

A slice is limited by estimated work, not by a clock. A trace of B4 before this change showed single steps of 230 µs, which were not traced. The freeze,
which encodes all received versions, is still one step.

## Deferred extents

| 8 GiB, with direct slots | Metadata bytes per data byte | CPU per write, µs | IOPS at depth 32 |
|---|---|---|---|
| Merge everything | 0.81 | 7.4 | 132k |
| **One extent per 40 blocks, a checkpoint per 96** | 0.29 | 5.4 | 160k |
| The same with a checkpoint per 160 | 0.37 | 6.5 | 160k |
| A prototype: 56 and 200, with another log | 0.32 | 7.0 | 125k |

The shorter tail was expected to shorten a restart. The projections to 4 TB were 11 to 18 s against 10 to 17 s, so the tail kept its length.
By the prototype's estimate, delta pages would save another 0.14, but would reopen every case of a damaged page.

- The extents are a sorted array, which only a checkpoint rebuilds. An overlay would take 1 KiB for each segment.
- Only blocks with data are deferred. Discards then free their space promptly, and no deferred extent is ever split.
- A version list takes its lowest version for the settled one. With a deferred extent above a page, that would free the page's version under an unsettled write.
  Each deferred extent therefore records whether a checkpoint has found it settled.
- Near the capacity, unmerged writes count as new blocks, so the limit shrinks. At 92% of a 4 GiB drive, metadata is back at 0.74.

## A wrong guess

`test_discard_of_an_empty_thin_volume_fits` began to fail soon after this change. A new wait for capacity was blamed, and changing it did not help.
The default layout of that volume had grown from 19 groups to 24, and each discard leaves an extent in each group.
