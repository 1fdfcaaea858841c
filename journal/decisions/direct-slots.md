# Data goes straight to a free slot

## Problem

Format 2 wrote each block into the log, and copied it into a slot when its zone was reclaimed. On a drive that is 80% full nearly every block was
copied, and each such checkpoint read all map pages. A prototype without the copy lowered the write amplification from 5.6 to 4.5.

## Result of this change alone

`store_at_scale`: modelled NVMe, 8 GiB, 80% full, aged by one pass of random writes. One run each, in virtual time.

| Write unit 4,096, unless stated | Before | Direct slots | With evacuation for large batches |
|---|---|---|---|
| Amplification at 10,000 writes/s; with a unit of 512 | 5.75; 3.30 | 4.58; not run | 4.56; 1.94 |
| p50; p99 at that rate, µs | 55; 1,146 | 52; 262 | 52; 270 |
| IOPS at depth 32; 128 | 41k; 38k | 66k; 63k | 60k; 52k |
| Longest write at depth 32; 128, ms | 144; 377 | 10; 171 | 8; 280 |
| Sequential 128 KiB writes per second, aged | 2,042 | 6,578 | 2,310 |

## Aged drives

Holes are scattered, so a batch takes about one device write per block. The prototype got 0.5 to 0.9 times format 2's IOPS from deep queues on
a virtual disk. The planned remedy had three parts.

| Part | Outcome |
|---|---|
| Reuse only zones with 90% holes while zones are free | Kept. Holes are also filled once they are 2/3 of all slots, which bounds a sparse file. |
| Large batches get free zones | Kept: they have half a log reserve (1.6% of the drive) that small batches leave free. |
| Evacuation renews those zones | Rejected. It makes the same scattered writes later, and adds a read and a sequential write. It is in `experiments/evacuation-for-large-batches`. |

On a busy virtual disk (`store_bench`, 512 MiB, 80% full, depth 32, two runs), format 2 had 18k to 21k IOPS, direct slots 12k to 13k, and the evacuation 8k to 9k.

## What the prototype had missed

- **The data of an unknown tail.** Format 2 kept an unreadable record and its data by keeping two zones. Now only that record says where its data is, and
  the first writes after opening would take exactly those slots. Predicting the allocator after a replay fails when a checkpoint was releasing space. So an
  earlier record lists the *write zones*, and opening keeps their holes. That ends one more record per zone of data.
- **Torn data** is kept by slot, no longer by zone.
- **A zone can become a slot zone after its checkpoint.** A replay leaves it a log zone, because the checkpoint lacks the second slots of its unaligned blocks.
- **Slots can take all free zones**, while the log needs whole ones. A checkpoint for a blocked write therefore evacuates slot zones until five are free.

Damaged blocks no longer hold log zones, so overwrites on a full drive with many of them now work, unless an earlier release wrote those blocks.

## Formatting

Formatting a sparse 4 TB file on tmpfs took 8 minutes, because the discard punched it in steps of 16 KiB. A step now extends to the next data.

## Aged drives, measured again

The 0.6 times format 2 above predates the sector log and deferred extents. Alternating with release 1.1.0 on a busy virtual disk, 512 MiB drives, 80% full:

| Thousand IOPS | 1.1.0 | Current |
|---|---|---|
| `store_bench`, depth 32 | 33, 35 | 40, 33 |
| `store_bench`, depth 128 | 43, 45 | 55, 43 |
| `bench/store/measure-disk`, aged | 25, 21, 22, 19 | 35, 30, 34, 23 |

fio got 72,000 to 80,000 scattered 4 KiB writes per second from that disk. 35,000 mirrored writes are 70,000 blocks, so the disk is the limit, and nothing was changed.
Twice the rate of 1.1.0 needs longer runs of holes, which only evacuation provides, at the cost shown above.
