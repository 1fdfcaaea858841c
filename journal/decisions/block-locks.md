# Block locks under contention

## Problem

A partial write on a shared attachment locks its block on every replica (L1). Sending all lock requests at once, with
the read, saves a round trip. 64 nodes that write sectors of one block must reach 5,000 writes/s, and none may starve.

## First version: one node got 24,646 writes, the others 1

The fast path queued on the owner and try-locked the other replica. A writer whose try-lock failed switched to asking
the owner first for 2 s. `twinblock bench --nodes 64 --block-size 512 --distribution single-block` showed a healthy
8,157 writes/s, all by one node, and a stall as long as the run.

One node always won the other replica right after its own unlock, and then waited in the owner's queue. Everyone ahead
of it failed the try-lock and started over. The winner never saw a failure, so it never left the fast path. The wrong
guess was that a client can detect contention by itself, from refusals and reply times. The unit tests and the
simulator missed it, since every write did complete.

## Now

- The fast path uses try-locks only, on the owner too (`kRequestTryLock`), so a queued writer holds nothing.
- After a refusal, or a grant that came from the queue (`kReplyQueued`), the writer asks the owner first for 500 ms.
- A try-lock is sent up to three times, because the previous holder's unlock may reach the replicas at different times.

All nodes now complete the same number of writes, within one. `NoWriterOfAContendedBlockStarves` guards this. On an
idle 32-core VM with tmpfs, in six 1.5 s runs at 63bb036 and b8454b7:

| 64 nodes on one block | Writes/s, median (range) | Fewest and most per node, worst run |
|---|---|---|
| 512 bytes | 5,770 (4,889-7,252) | 115 and 116 |
| 4 KiB | 47,100 (39,260-50,593) | 1,000 and 1,015 |

Full-block writes take no block lock; [shared-writes.md](shared-writes.md) says how they were made faster.

A review found another way to starve. A replica remembered an attachment's last 128 released lock ids and refused all lower
ones, including that of a writer that was still in the owner's queue. Ids are now consecutive per group, and the replica keeps
128 intervals.

## The grants of deleted volumes

A replica keeps the last 256 grants of each volume, 4 KiB, and dropped them only with its epoch. In a stable cluster that
creates and deletes shared volumes, they accumulated. Found by reading. Deletion now erases them
(`ErasesTheGrantsOfADeletedVolume`), so the number of a group's volumes bounds the table.

## Not built

A contended write holds the lock for six message delays: the grant, the try-lock and its reply, the write and its
reply, and the unlock. A write that also unlocks would make that four. But L4 uses the held lock to tell whether a
resent write is still valid, so this changes the protocol and needs its own model check.
