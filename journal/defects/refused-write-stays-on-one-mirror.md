# A write that a full drive refused stayed on its mirrors

**Found by** a tester, which is a model, on real processes, in three forms that have one cause. The other two are in
[refused-write-tears-after-a-power-loss.md](refused-write-tears-after-a-power-loss.md) and
[read-of-refused-write-spoils-a-salvage.md](read-of-refused-write-spoils-a-salvage.md).

**Symptom.** With no fault, a 16 MiB write got `ENOSPC`. With three copies or beside another writer, reads of its range then failed with `ENOSPC`, and
`volume verify` found different copies.

**Cause.** A node sent each write to all replicas at once, and could have more new blocks in flight than the repair reserve of the full drive holds. C6 and F8
handle only some of the states that this leaves.

**Fix.** Rule C7. A connection may have a window of blocks in flight to a drive, and must reserve the space of any other write before it sends it to any replica.

| Option | Result |
|---|---|
| Send to the fullest replica first | Rejected on paper. With two nearly full drives the second can still refuse, and the writes of many nodes exceed any reserve. |
| Let a free block count go stale by time | Rejected on paper. An idle node pays a round trip on every drive, or misses that another has filled it. The target sends a notice instead. |
| Credits that a node must return | Rejected on paper. A paused node would hold its share, and earlier nodes return none. A former window is kept free for 0.5 s instead. |
| Refuse a reservation that only other reservations prevent | Rejected on paper. They may belong to writes that another replica refuses, so valid writes would fail. It waits. |
| Forget the window with its connection | Failed a test: the first write after a reconnect took another round trip. It now shrinks to 16 blocks. |

A reservation passes the drive's queue (T8), and so could take the space of the same node's earlier writes. That is why it leaves the windows free.

**Cost.** Nothing is added to the round trips of a write within its window. Any other takes one more, without a commit, for each nearly full replica, and a map lookup there. The
first write to a replica that has joined waits for a probe. If a drive loses three quarters of its free space within 0.5 s, writes to new blocks wait once for up to that long.
The reserved byte of the reply header and two opcodes are new; earlier releases ignore the first and are not sent the others.

**What remains.** [recovery.md](../../docs/internals/recovery.md#full-drives) lists the writes that can still reach only some replicas. The nodes of odd simulator seeds, and a node of
1.1.0 in `test_full_drive_reads.py`, reserve nothing, so C6 and F8 keep their tests.

**Tests.** `RefusedWriteTest`, `test_refused_write_is_readable_beside_a_remaining_writer`. They fail with the reservations removed.
